//! What a report or a frame says of the keys that changed.
//!
//! Every node hears of every change, and wants only some. So a *digest* is read where it lies:
//!
//! ```text
//! digest = a column for each source, the bodies, the sweeps
//! column = notices, sorted by hash
//! notice = a key's hash, the span that changed it, where its body is
//! ```
//!
//! A [`Body`] has one key's changes. Without one they must be pulled from the span's shard. That shard's
//! leader makes the bodies, relays pass its digest on as bytes, and the sequencer [merges](Digest::merge) the
//! columns of an epoch. Only whoever wants a body opens it. A [`Sweep`] stands for the keys of a large write.
//!
//! Invariant: a notice has a body only if all that its span did to keys of that hash is in bodies. So no
//! reader takes a change both from a body and from a pull.

mod body;
mod roster;
mod rows;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tributary_schema::{ChangeList, KeyHash, SourceId};

pub use self::body::Body;
use self::body::Writer;
pub use self::roster::Roster;
use self::rows::{NO_BODY, Row, Unpacker};

/// All the keys that some spans changed. A report's has one span, whose number is 0.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Digest {
    /// In order of source, each with where its rows end.
    columns: Vec<(SourceId, u32)>,
    /// Those rows, [packed](rows).
    notices: Bytes,
    bodies: Bytes,
    /// In order of source, and then of span.
    sweeps: Vec<Sweep>,
    /// Made by the first to read them, which for a report is the sequencer.
    #[serde(skip)]
    rows: OnceLock<Arc<[Row]>>,
}

impl PartialEq for Digest {
    fn eq(&self, other: &Digest) -> bool {
        (&self.columns, &self.notices, &self.bodies, &self.sweeps)
            == (&other.columns, &other.notices, &other.bodies, &other.sweeps)
    }
}

/// Says that a span changed more keys of a source than get notices.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Sweep {
    pub source: SourceId,
    /// Its position among the frame's.
    pub span: usize,
    /// Without one, any key may have changed.
    pub roster: Option<Roster>,
}

impl Sweep {
    /// Whether a key with this hash may be among them.
    pub fn may_name(&self, hash: KeyHash) -> bool {
        self.roster.as_ref().is_none_or(|roster| roster.contains(hash))
    }
}

/// Says that a span changed a key.
#[derive(Clone, Copy)]
pub struct Notice<'a> {
    pub source: SourceId,
    pub hash: KeyHash,
    /// Its position among the frame's.
    pub span: usize,
    pub body: Option<Body<'a>>,
}

/// Notices of one source: by hash, then by span, and then in the order in which they apply.
#[derive(Clone, Copy)]
pub struct Column<'a> {
    pub source: SourceId,
    rows: &'a [Row],
    bodies: &'a [u8],
}

impl<'a> Column<'a> {
    /// How many notices it has.
    pub fn len(self) -> usize {
        self.rows.len()
    }

    pub fn is_empty(self) -> bool {
        self.rows.is_empty()
    }

    /// The notices of the keys with this hash.
    pub fn of(self, hash: KeyHash) -> Column<'a> {
        self.between(hash, hash)
    }

    /// Those of the keys with these shard hashes.
    pub fn within(self, hashes: &RangeInclusive<u32>) -> Column<'a> {
        let first = |hash: &u32| u64::from(*hash) << 32;
        self.between(
            KeyHash(first(hashes.start())),
            KeyHash(first(hashes.end()) | u64::from(u32::MAX)),
        )
    }

    fn between(self, first: KeyHash, last: KeyHash) -> Column<'a> {
        let rest = &self.rows[self.rows.partition_point(|row| row.hash < first)..];
        let is_within = |row: &Row| row.hash <= last;
        // Most searches find nothing, and need no second one.
        let count =
            rest.first().filter(|it| is_within(it)).map(|_| rest.partition_point(is_within));
        Column { rows: &rest[..count.unwrap_or(0)], ..self }
    }

    /// In order. It opens no body.
    #[inline]
    pub fn iter(self) -> impl ExactSizeIterator<Item = Notice<'a>> + Clone {
        let Column { source, rows, bodies } = self;
        rows.iter().copied().map(move |Row { hash, span, body }| {
            let body = (body != NO_BODY).then(|| Body::new(source, bodies, body));
            Notice { source, hash, span: span as usize, body }
        })
    }
}

impl Digest {
    /// A report's. The `riders` get bodies, the `bare` keys only notices, and the `swept` sources sweeps.
    pub fn new(
        riders: &ChangeList,
        bare: impl IntoIterator<Item = (SourceId, KeyHash)>,
        swept: impl IntoIterator<Item = (SourceId, Option<Roster>)>,
    ) -> Digest {
        let (mut draft, mut writer) = (Draft::default(), Writer::new(riders.change_count()));
        for rider in riders.iter() {
            let (hash, body) = (KeyHash::of(rider.source, rider.key), offset(writer.add(rider)));
            draft.columns.entry(rider.source).or_default().push(Row { hash, span: 0, body });
        }
        for (source, hash) in bare {
            draft.columns.entry(source).or_default().push(Row { hash, span: 0, body: NO_BODY });
        }
        let sweeps = swept.into_iter().map(|(source, roster)| Sweep { source, span: 0, roster });
        Draft { bodies: writer.finish(), sweeps: sweeps.collect(), ..draft }.finish()
    }

    /// One digest for those of some reports, each with the number of its span. They come in order of span,
    /// and then in the order in which they apply.
    pub fn merge<'a>(parts: impl IntoIterator<Item = (usize, &'a Digest)>) -> Digest {
        let mut draft = Draft::default();
        for (span, part) in parts {
            let start = draft.bodies.len();
            let moved = |Row { hash, body, .. }| {
                let body = if body == NO_BODY { body } else { offset(start + body as usize) };
                Row { hash, span: offset(span), body }
            };
            for Column { source, rows, .. } in part.columns() {
                let column = draft.columns.entry(source).or_default();
                column.extend(rows.iter().copied().map(moved));
            }
            draft.bodies.extend_from_slice(&part.bodies);
            draft.sweeps.extend(part.sweeps.iter().map(|it| Sweep { span, ..it.clone() }));
        }
        draft.finish()
    }

    /// One report's digest for several that apply in any order. It has one sweep of each source, so that a key is
    /// searched for once.
    pub(crate) fn unite<'a>(parts: impl IntoIterator<Item = &'a Digest>) -> Digest {
        let all = Digest::merge(parts.into_iter().map(|part| (0, part)));
        let sweeps = all.sweeps.chunk_by(|a, b| a.source == b.source).map(|same| {
            let rosters: Option<Vec<_>> =
                same.iter().map(|it| Some(it.roster.as_ref()?.hashes())).collect();
            Sweep { roster: rosters.map(|it| Roster::new(it.concat())), ..same[0].clone() }
        });
        Digest { sweeps: sweeps.collect(), ..all }
    }

    /// Those that have notices, in order of source.
    pub fn columns(&self) -> impl Iterator<Item = Column<'_>> {
        (0..self.columns.len()).map(|at| self.column_at(at))
    }

    /// It is empty if the source has no notices. It may still have [sweeps](Self::sweeps_of).
    pub fn column(&self, source: SourceId) -> Column<'_> {
        match self.columns.binary_search_by_key(&source, |(source, _)| *source) {
            Ok(at) => self.column_at(at),
            Err(_) => Column { source, rows: &[], bodies: &[] },
        }
    }

    fn rows(&self) -> &[Row] {
        self.rows.get_or_init(|| {
            let (mut packed, mut columns) = (Unpacker::new(&self.notices), &self.columns[..]);
            let row = |at: usize| {
                // No column is empty.
                columns = &columns[usize::from(at == columns[0].1 as usize)..];
                let hash_at = |body| Body::new(columns[0].0, &self.bodies, body).hash();
                packed.next(hash_at).expect("rows are as they were packed")
            };
            (0..self.notices()).map(row).collect()
        })
    }

    fn column_at(&self, at: usize) -> Column<'_> {
        let start = at.checked_sub(1).map_or(0, |before| self.columns[before].1);
        let (source, end) = self.columns[at];
        let rows = &self.rows()[start as usize..end as usize];
        Column { source, rows, bodies: &self.bodies }
    }

    /// In order of source, and then of span.
    pub fn sweeps(&self) -> &[Sweep] {
        &self.sweeps
    }

    /// In order of span.
    pub fn sweeps_of(&self, source: SourceId) -> &[Sweep] {
        run_of(&self.sweeps, source, |sweep| sweep.source)
    }

    /// The sweeps that have no roster, so that only their shards can say which keys changed.
    pub fn unlisted(&self) -> impl Iterator<Item = &Sweep> {
        self.sweeps.iter().filter(|sweep| sweep.roster.is_none())
    }

    /// The sources that it says anything of, some more than once.
    pub fn sources(&self) -> impl Iterator<Item = SourceId> {
        let swept = self.sweeps.iter().map(|sweep| sweep.source);
        self.columns.iter().map(|(source, _)| *source).chain(swept)
    }

    /// The source and the hash of each notice, and the source of each sweep.
    pub fn names(&self) -> impl Iterator<Item = (SourceId, Option<KeyHash>)> {
        let noticed = self.columns().flat_map(Column::iter).map(|it| (it.source, Some(it.hash)));
        noticed.chain(self.sweeps.iter().map(|sweep| (sweep.source, None)))
    }

    /// How many notices it has.
    pub(crate) fn notices(&self) -> usize {
        self.columns.last().map_or(0, |(_, end)| *end as usize)
    }

    /// Whether a key may have changed.
    pub fn may_name(&self, source: SourceId, hash: KeyHash) -> bool {
        !self.column(source).of(hash).is_empty()
            || self.sweeps_of(source).iter().any(|sweep| sweep.may_name(hash))
    }

    /// Says less in far fewer bytes: any key of a swept source may have changed.
    pub(crate) fn without_rosters(&self) -> Digest {
        let fields = |it: Column| (it.source, it.rows.to_vec());
        let sweeps = self.sweeps.iter().map(|it| Sweep { roster: None, ..*it }).collect();
        let (columns, bodies) = (self.columns().map(fields).collect(), self.bodies.to_vec());
        Draft { columns, bodies, sweeps }.finish()
    }

    /// Roughly how much memory it takes.
    pub(crate) fn weight(&self) -> usize {
        let notices = self.notices() * size_of::<Row>() + self.notices.len();
        notices + self.bodies.len() + size_of_val(&self.sweeps[..]) + self.listed_weight()
    }

    /// How much of that is rosters.
    pub(crate) fn listed_weight(&self) -> usize {
        self.sweeps.iter().flat_map(|it| &it.roster).map(|it| size_of_val(it.hashes())).sum()
    }
}

/// A digest in the making. Each column is in order of span.
#[derive(Default)]
struct Draft {
    columns: BTreeMap<SourceId, Vec<Row>>,
    bodies: Vec<u8>,
    sweeps: Vec<Sweep>,
}

impl Draft {
    fn finish(self) -> Digest {
        let Draft { columns: drafts, bodies, mut sweeps } = self;
        sweeps.sort_by_key(|sweep| (sweep.source, sweep.span));
        let mut rows = Vec::with_capacity(drafts.values().map(Vec::len).sum());
        let mut columns = Vec::with_capacity(drafts.len());
        for (source, mut column) in drafts {
            column.sort_by_key(|it| it.hash);
            drop_partial_bodies(&mut column, run_of(&sweeps, source, |sweep| sweep.source));
            rows.extend(column);
            columns.push((source, offset(rows.len())));
        }
        let [notices, bodies] = [rows::pack(&rows), bodies].map(|it| it.into_boxed_slice().into());
        Digest { columns, notices, bodies, sweeps, rows: Arc::<[Row]>::from(rows).into() }
    }
}

/// Keeps the invariant. A pull brings all that a span did to a key, so it replaces that span's bodies.
fn drop_partial_bodies(column: &mut [Row], sweeps: &[Sweep]) {
    for run in column.chunk_by_mut(|a, b| (a.hash, a.span) == (b.hash, b.span)) {
        let sweeps = run_of(sweeps, run[0].span as usize, |sweep| sweep.span);
        let is_swept = sweeps.iter().any(|sweep| sweep.may_name(run[0].hash));
        if is_swept || run.iter().any(|it| it.body == NO_BODY) {
            run.iter_mut().for_each(|it| it.body = NO_BODY);
        }
    }
}

/// Those of some sweeps, which are sorted by `key`, that have the one that is `wanted`.
fn run_of<K: Ord>(sweeps: &[Sweep], wanted: K, key: impl Fn(&Sweep) -> K) -> &[Sweep] {
    let rest = &sweeps[sweeps.partition_point(|it| key(it) < wanted)..];
    &rest[..rest.partition_point(|it| key(it) == wanted)]
}

fn offset(position: usize) -> u32 {
    position.try_into().expect("no message or entry holds 4 GiB")
}
