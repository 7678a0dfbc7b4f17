//! The format of a backup.
//!
//! ```text
//! MAGIC  format  Manifest  Rows*  End      each one of the [`crate::records`]
//! ```
//!
//! Invariant: a reader that reaches the end has found every row to fit the definitions.

use std::collections::BTreeSet;
use std::io::{Read, Write};
use std::panic::{AssertUnwindSafe, catch_unwind};

use anyhow::{Context, Result, anyhow, bail, ensure};
use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tributary_schema::{TableId, Tagged};

use crate::format::Definitions;
use crate::format::earlier::{Contents, first};
use crate::records::{Chain, Records};

const MAGIC: &[u8; 17] = b"tributary backup\n";
/// See [`crate::format`]. The first format went by the version of the program that wrote it.
const FORMAT: &str = "5";
const FOURTH_FORMAT: &str = "4";
/// The same, except that it has no enforced foreign keys.
const THIRD_FORMAT: &str = "3";
const SECOND_FORMAT: &str = "2";
const FIRST_FORMAT: &str = "0.1.0";
const NONSENSE: &str = "the backup is damaged, although its checksums are right";

/// All of a backup but its rows.
#[derive(Clone, Serialize, Deserialize)]
pub struct Manifest {
    /// Drawn at random.
    pub id: u64,
    pub cluster: u64,
    pub epoch: u64,
    pub(crate) definitions: Definitions,
}

impl Manifest {
    pub fn tables(&self) -> usize {
        self.definitions.visible_tables().len()
    }

    pub fn caches(&self) -> usize {
        self.definitions.cache_count()
    }

    /// A sentence for each cache that this version cannot make.
    pub fn omissions(&self) -> Vec<String> {
        self.definitions.catalog().1
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Totals {
    /// Not counting the claims that stand behind a `UNIQUE`.
    pub rows: u64,
    pub bytes: u64,
}

/// Some rows of one table, in the encoding of [`crate::format::rows`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Rows {
    pub table: TableId,
    pub rows: Vec<Bytes>,
}

impl Totals {
    pub(crate) fn add(&mut self, Rows { table, rows }: &Rows, counted: &BTreeSet<TableId>) {
        if counted.contains(table) {
            self.rows += rows.len() as u64;
        }
        self.bytes += rows.iter().map(|row| row.len() as u64).sum::<u64>();
    }
}

#[derive(Serialize, Deserialize)]
enum Record {
    Rows(Rows),
    End(Totals),
}

pub struct Writer<W> {
    chain: Chain<W>,
    counted: BTreeSet<TableId>,
    pub totals: Totals,
}

impl<W: Write> Writer<W> {
    pub fn start(mut out: W, manifest: &Manifest) -> Result<Self> {
        out.write_all(MAGIC)?;
        let counted = manifest.definitions.visible_tables();
        let mut writer = Writer { chain: Chain::new(out), counted, totals: Totals::default() };
        writer.chain.write(&FORMAT)?;
        writer.chain.write(&Tagged(manifest))?;
        Ok(writer)
    }

    pub fn add(&mut self, rows: Rows) -> Result<()> {
        self.totals.add(&rows, &self.counted);
        self.chain.write(&Record::Rows(rows))
    }

    pub fn finish(mut self) -> Result<Totals> {
        self.chain.write(&Record::End(self.totals))?;
        self.chain.out.flush()?;
        Ok(self.totals)
    }
}

impl<R: Read> Records<R> {
    fn earlier<T: DeserializeOwned>(
        &mut self,
        convert: impl FnOnce(T) -> Result<Definitions>,
    ) -> Result<Manifest> {
        let (id, cluster, epoch, contents) = self.next()?;
        Ok(Manifest { id, cluster, epoch, definitions: trusting(|| convert(contents))? })
    }
}

/// For work that takes for granted that the definitions fit each other, as the planner does.
fn trusting<T>(work: impl FnOnce() -> Result<T>) -> Result<T> {
    catch_unwind(AssertUnwindSafe(work)).map_err(|_| anyhow!(NONSENSE))?
}

pub struct Reader<R> {
    records: Records<R>,
    pub manifest: Manifest,
    pub counted: BTreeSet<TableId>,
    totals: Totals,
}

impl<R: Read> Reader<R> {
    pub fn open(input: R) -> Result<Self> {
        let mut records = Records::open(input, MAGIC)?.context("this is not a Tributary backup")?;
        let manifest: Manifest = match &*records.next::<String>()? {
            FORMAT => records.next::<Tagged<_>>()?.0,
            FOURTH_FORMAT | THIRD_FORMAT => {
                records.earlier(|(contents, enums)| Contents::converted(contents, enums))?
            }
            SECOND_FORMAT => records.earlier(|it: Contents| it.converted(Vec::new()))?,
            FIRST_FORMAT => {
                records.earlier(|it: first::Contents| Contents::from(it).converted(Vec::new()))?
            }
            other => bail!("the backup is in format {other}, which needs a later Tributary"),
        };
        manifest.definitions.validate().context(NONSENSE)?;
        let counted = manifest.definitions.visible_tables();
        Ok(Reader { manifest, records, counted, totals: Totals::default() })
    }

    /// `None` proves that the backup was whole. Do not call it again then.
    pub fn next(&mut self) -> Result<Option<Rows>> {
        match self.records.next()? {
            Record::Rows(rows) => {
                self.manifest
                    .definitions
                    .validate_rows(rows.table, &rows.rows)
                    .context(NONSENSE)?;
                self.totals.add(&rows, &self.counted);
                Ok(Some(rows))
            }
            Record::End(totals) => {
                let is_last = self.records.input.read(&mut [0])? == 0;
                ensure!(is_last && totals == self.totals, "the backup is damaged at its end");
                Ok(None)
            }
        }
    }
}

/// Reads a whole backup, and fails unless every byte of it is as it was written, and makes sense.
pub fn check(input: impl Read) -> Result<(Manifest, Totals)> {
    let mut reader = Reader::open(input)?;
    trusting(|| Ok(reader.manifest.definitions.catalog()))?;
    while reader.next()?.is_some() {}
    Ok((reader.manifest, reader.totals))
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tributary_schema::{Catalog, Column, Table};
    use tributary_value::{Type, Value};

    use super::*;
    use crate::format::rows::encode;

    /// Of a catalog with one table, of a key and another column.
    fn manifest(tamper: fn(&mut Catalog, &mut Table)) -> Manifest {
        let mut catalog = Catalog { last_id: 1, ..Catalog::default() };
        let columns = vec![Column::required("id", Type::Text), Column::required("n", Type::Int4)];
        let mut table = Table { columns, key: vec![0], ..Table::empty(TableId(1), "t") };
        tamper(&mut catalog, &mut table);
        catalog.tables.insert(table.id, Arc::new(table));
        let definitions = Definitions::of(&catalog, &Default::default());
        Manifest { id: 1, cluster: 2, epoch: 3, definitions }
    }

    #[test]
    fn nonsense_is_found_although_its_checksums_are_right() {
        let is_whole = |tamper, table, row: &[u8]| {
            let mut bytes = Vec::new();
            let mut writer = Writer::start(&mut bytes, &manifest(tamper)).unwrap();
            writer.add(Rows { table: TableId(table), rows: vec![row.to_vec().into()] }).unwrap();
            writer.finish().unwrap();
            check(&bytes[..]).is_ok()
        };
        let (key, good) = (Value::text("a"), encode(&[Value::text("a"), Value::Int(1)]));
        assert!(is_whole(|_, _| {}, 1, &good));
        assert!(!is_whole(|_, _| {}, 2, &good));
        for row in [encode(&[key.clone(), key]), encode(&[Value::Null]), Vec::new(), vec![15]] {
            assert!(!is_whole(|_, _| {}, 1, &row), "{row:?}");
        }
        assert!(!is_whole(|catalog, _| catalog.last_id = 0, 1, &good));
        assert!(!is_whole(|_, table| table.key = vec![2], 1, &good));
        assert!(!is_whole(|_, table| table.key.clear(), 1, &good));
        assert!(!is_whole(|_, table| table.columns[1].missing = Value::Bool(true), 1, &good));
    }

    /// The first was accepted by an earlier release, and still has an exact plan. The second has none.
    #[test]
    fn no_cache_that_would_now_be_refused_costs_the_backup() {
        let mut manifest = manifest(|_, _| {});
        let mut catalog = manifest.definitions.tables();
        let bind = |sql, catalog: &Catalog| match tributary_sql::bind(
            &tributary_sql::parse(sql).unwrap()[0],
            catalog,
            &[],
        ) {
            Ok(tributary_sql::Statement::Select { query, .. }) => query,
            _ => panic!("{sql}"),
        };
        for (name, sql) in [
            (
                "exact",
                "SELECT b.id FROM t a LEFT JOIN t b ON b.n = a.n AND to_timestamp(b.n) > now()",
            ),
            ("none", "SELECT relname FROM pg_class"),
        ] {
            let create =
                |sql| tributary_plan::create_cache(&catalog, name, "", bind(sql, &catalog));
            assert!(create(sql).is_err());
            catalog = create("SELECT id FROM t").unwrap();
            let (id, query) = (catalog.cache_named(name).unwrap().id, bind(sql, &catalog));
            Arc::make_mut(catalog.caches.get_mut(&id).unwrap()).query = query;
        }
        manifest.definitions = Definitions::of(&catalog, &Default::default());
        let mut bytes = Vec::new();
        Writer::start(&mut bytes, &manifest).unwrap().finish().unwrap();
        let (catalog, omissions) = check(&bytes[..]).unwrap().0.definitions.catalog();
        assert!(catalog.cache_named("exact").unwrap().clock.sliding.is_none());
        assert!(matches!(&omissions[..], [only] if only.contains("the cache none")));
    }

    /// A backup of two equally long records of rows, and where each of those starts.
    fn sample() -> (Vec<u8>, [usize; 3]) {
        let manifest = manifest(|_, _| {});
        let mut bytes = Vec::new();
        let mut writer = Writer::start(&mut bytes, &manifest).unwrap();
        let mut starts = [writer.chain.out.len(); 3];
        for (at, row) in ["one", "two"].into_iter().enumerate() {
            let rows = vec![encode(&[Value::text(row)]).into()];
            writer.add(Rows { table: TableId(1), rows }).unwrap();
            starts[at + 1] = writer.chain.out.len();
        }
        writer.finish().unwrap();
        (bytes, starts)
    }

    #[test]
    fn any_flipped_bit_and_any_truncation_is_found() {
        let (bytes, _) = sample();
        assert_eq!(check(&bytes[..]).unwrap().1.bytes, 8);
        for at in 0..bytes.len() {
            assert!(check(&bytes[..at]).is_err(), "cut at {at}");
            for bit in 0..8 {
                let mut damaged = bytes.clone();
                damaged[at] ^= 1 << bit;
                assert!(check(&damaged[..]).is_err(), "bit {bit} of byte {at}");
            }
        }
    }

    #[test]
    fn records_that_are_lost_repeated_moved_or_added_are_found() {
        let (bytes, [a, b, c]) = sample();
        let (head, one, two, end) = (&bytes[..a], &bytes[a..b], &bytes[b..c], &bytes[c..]);
        for parts in [
            &[head, one, end][..],
            &[head, one, one, end],
            &[head, two, one, end],
            &[head, one, two, end, end],
        ] {
            assert!(check(&parts.concat()[..]).is_err());
        }
    }
}
