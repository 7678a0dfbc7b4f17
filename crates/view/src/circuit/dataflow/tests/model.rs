//! Sources computed the slow way, from whole tables, as their definitions describe them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tributary_query::MemoryTables;
use tributary_schema::*;
use tributary_shard::{Haul, KeyRange, Run, Sought};
use tributary_value::{Expr, Row, Scope, SqlResult, Value, key, row};

use crate::circuit::dataflow::Sources;

type Places = BTreeMap<Bytes, Bytes>;

/// Every source at one moment, and how each differs from the moment before.
#[derive(Default)]
pub struct Model {
    entries: BTreeMap<(SourceId, Bytes), Places>,
    changes: BTreeMap<(SourceId, Bytes), Vec<Change>>,
    changed: Vec<KeyHash>,
    loans: AtomicUsize,
}

impl Model {
    pub fn after(&self, catalog: &Catalog, tables: &MemoryTables) -> Model {
        let mut next = Model::default();
        for source in catalog.sources.values() {
            for (key, place, row) in entries(catalog, tables, &source.definition) {
                let places = next.entries.entry((source.id, key)).or_default();
                assert!(
                    places.insert(place, row::encode(&row).into()).is_none(),
                    "places are unique"
                );
            }
        }
        for key in self.entries.keys().chain(next.entries.keys()) {
            let [old, new] =
                [self, &next].map(|model| model.entries.get(key).cloned().unwrap_or_default());
            let places: std::collections::BTreeSet<_> = old.keys().chain(new.keys()).collect();
            let change = |place: &Bytes| Change {
                place: place.clone(),
                old: old.get(place).cloned(),
                new: new.get(place).cloned(),
            };
            let changes: Vec<_> =
                places.into_iter().map(change).filter(|c| c.old != c.new).collect();
            if !changes.is_empty() {
                next.changes.insert(key.clone(), changes);
            }
        }
        next.changed = next.changes.keys().map(|(source, key)| KeyHash::of(*source, key)).collect();
        next.changed.sort_unstable();
        next
    }

    pub fn changed_places(&self, hash: KeyHash) -> impl Iterator<Item = &[u8]> {
        let own = self.changes.iter().filter(move |((it, key), _)| KeyHash::of(*it, key) == hash);
        own.flat_map(|(_, changes)| changes).map(|change| &*change.place)
    }

    fn within(&self, source: &Source, range: &KeyRange) -> impl Iterator<Item = (&Bytes, &Bytes)> {
        let places = self.entries.get(&(source.id, range.key.clone().into())).into_iter().flatten();
        places
            .filter(|(place, _)| range.after.as_ref().is_none_or(|after| place[..] > after[..]))
            .filter(|(place, _)| range.through.as_ref().is_none_or(|last| place[..] <= last[..]))
    }
}

impl Sources for Model {
    async fn lookup(&self, source: &Arc<Source>, ranges: &[KeyRange]) -> SqlResult<Vec<Window>> {
        let window = |range: &KeyRange| {
            let entries: Entries = self
                .within(source, range)
                .take(range.limit)
                .map(|(place, row)| Entry { place: place.into(), row: row.into() })
                .collect();
            let last = entries.last().filter(|_| entries.len() == range.limit);
            Window { boundary: last.map(|last| last.place.clone()), entries }
        };
        Ok(ranges.iter().map(window).collect())
    }

    /// It lends as a mirror does, and then as a replica does. What is not exact starts with a false entry.
    fn lend(&self, source: &Source, haul: &mut Haul) -> SqlResult<()> {
        let rng = &mut StdRng::seed_from_u64(self.loans.fetch_add(1, Relaxed) as u64);
        let [of_mirror, of_replica] =
            [(); 2].map(|()| [0.0, 0.5, 1.0, 1.0][rng.random_range(0..4)]);
        let mut blocks = BTreeMap::new();
        for (_, Sought { key, .. }) in haul.lacking().filter(|_| haul.may_borrow()) {
            let (is_sound, mut packed) = (rng.random_ratio(15, 16), Vec::new());
            let all = Vec::from_iter(self.within(source, &KeyRange::all(Blob::copy(key))));
            let kept = if rng.random_ratio(1, 4) { rng.random_range(1..6) } else { usize::MAX };
            let boundary = all.get(kept - 1).map(|(place, _)| place.to_vec());
            let entries = all.iter().take(kept).flat_map(|(place, row)| [&place[..], row]);
            let falsehood = [&[1][..], b"false"].into_iter().filter(|_| !is_sound);
            falsehood.chain(entries).for_each(|part| varint::put(&mut packed, part));
            blocks.extend(
                rng.random_bool(of_mirror).then(|| (key.to_vec(), (packed, boundary, is_sound))),
            );
        }
        haul.borrow(|sought| {
            let (entries, boundary, is_sound) = blocks.get(sought.key)?;
            Some(Run { entries, boundary: boundary.as_deref(), is_sound: |_| *is_sound })
        });
        haul.visit(|sought, take| {
            let (is_exact, range) = (rng.random_bool(of_replica), sought.to_range());
            _ = match is_exact {
                true => self.within(source, &range).try_for_each(|(place, row)| take(place, row)),
                false => take(&[], b"false"),
            };
            Some(is_exact)
        });
        Ok(())
    }

    /// As if a shard were lost in half of the steps.
    async fn attempt<T>(&self, work: impl Future<Output = SqlResult<T>> + Send) -> Option<T> {
        work.await.ok().filter(|_| self.changed().len().is_multiple_of(2))
    }

    fn changes(&self, source: SourceId, key: &[u8]) -> impl Iterator<Item = &Change> {
        self.changes.get(&(source, Bytes::copy_from_slice(key))).into_iter().flatten()
    }

    fn changed(&self) -> &[KeyHash] {
        &self.changed
    }
}

/// An input's rows, each with its primary key, and their width.
fn rows(catalog: &Catalog, tables: &MemoryTables, input: Input) -> (Vec<(Row, Row)>, usize) {
    match input {
        Input::Table { table, width } => {
            let rows = tables.select(catalog, &Rel::Table { table, width }, &[]).unwrap();
            let key =
                |row: &Row| catalog.tables[&table].key.iter().map(|c| row[*c].clone()).collect();
            (rows.into_iter().map(|row| (key(&row), row)).collect(), width)
        }
        Input::Tally(source) => {
            let tally = &catalog.sources[&source].definition;
            let groups = tally.columns.len();
            let rows = entries(catalog, tables, tally)
                .into_iter()
                .map(|(.., row)| (row[..groups].to_vec(), row));
            (rows.collect(), groups + 1 + tally.tally.as_ref().unwrap().len())
        }
    }
}

fn entries(
    catalog: &Catalog,
    tables: &MemoryTables,
    definition: &Definition,
) -> Vec<(Bytes, Bytes, Row)> {
    let mut extended = rows(catalog, tables, definition.base).0;
    for attachment in &definition.attachments {
        let (others, width) = rows(catalog, tables, attachment.input);
        extended.retain_mut(|(key, row)| {
            let other = others.iter().find(|(other, _)| *other == key[..attachment.key_length]);
            row.extend(other.map_or(vec![Value::Null; width], |(_, other)| other.clone()));
            other.is_some() || !attachment.required
        });
    }
    let mut entries: Vec<(Bytes, Bytes, Row)> = Vec::new();
    for (_, input) in extended {
        let eval = |expr: &Expr| expr.eval(&input, &Scope::default()).unwrap();
        let key: Row = definition.key.iter().map(eval).collect();
        if definition.filter.as_ref().is_some_and(|f| eval(f) != Value::Bool(true))
            || key.contains(&Value::Null)
        {
            continue;
        }
        let (key, mut place) = (Bytes::from(key::encode(&key)), Vec::new());
        definition
            .order
            .iter()
            .for_each(|by| key::write(&mut place, &eval(&by.expr), by.direction));
        let mut row: Row = definition.columns.iter().map(eval).collect();
        if let Some(sums) = &definition.tally {
            let held = entries.iter().position(|entry| entry.0 == key && entry.1 == place);
            let held = held.map(|held| entries.remove(held).2);
            for amount in
                [1].into_iter().chain(sums.iter().map(|sum| eval(sum).as_int().unwrap_or(0)))
            {
                row.push(Value::Int(
                    amount + held.as_ref().map_or(0, |held| held[row.len()].as_int().unwrap()),
                ));
            }
        }
        entries.push((key, place.into(), row));
    }
    entries
}
