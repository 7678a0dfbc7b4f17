//! The leaves: the entries of one source key.
//!
//! A scan keeps no rows, since a change carries the row that leaves as well as the one that
//! arrives. Only a tally's changes are amounts, so its scan keeps the totals to add them to.
//!
//! Invariant: a windowed scan yields exactly the entries up to its ranking's cutoff, and ignores
//! changes beyond it.

use std::cell::Cell;
use std::collections::BTreeMap;

use tributary_schema::{Blob, Entries, Entry, Scan, Source};
use tributary_shard::{Asker, Haul, KeyRange, Wanted};
use tributary_value::{Expr, Scope, SqlError, SqlResult, Value, key, meter};

use super::rows::{Rows, consolidate, evaluate};
use super::{Cutoff, Env, Opened, Sources, State};

/// A tally's rows, by place.
pub type Totals = BTreeMap<Blob, Blob>;

/// The most entries of one key that one upquery asks for.
const PAGE: usize = 4096;

/// The encoded key of a scan for `row`. None if a part is null, since null equals nothing.
pub fn key_of(scan: &Scan, row: &[Value], env: &[Value]) -> SqlResult<Option<Blob>> {
    // Nearly every key is short enough to need no allocation of its own.
    thread_local!(static BUFFER: Cell<Vec<u8>> = const { Cell::new(Vec::new()) });
    let mut key = BUFFER.take();
    key.clear();
    for part in &scan.key {
        let value = evaluate(part, row, env)?;
        if value.is_null() {
            return Ok(None);
        }
        meter::make(value.weight())?;
        key::write_all(&mut key, [&*value]);
    }
    let blob = Blob::copy(&key);
    key.shrink_to(256);
    BUFFER.set(key);
    Ok(Some(blob))
}

/// The places of an instance, whatever the cutoff. None if it can have no entries.
pub fn range_of(scan: &Scan, env: &[Value]) -> SqlResult<Option<KeyRange>> {
    let Some(key) = key_of(scan, &[], env)? else { return Ok(None) };
    let mut range = KeyRange::all(key);
    let Some(first) = scan.source.definition.order.first() else { return Ok(Some(range)) };
    let encode = |bound: &Option<Expr>| {
        let parts = match bound.as_ref()? {
            Expr::Array(parts) => &parts[..],
            only => std::slice::from_ref(only),
        };
        // A bound that cannot be evaluated is left to the filter, which may never get to it.
        let value = |it: &Expr| it.eval(&[], &Scope::new(env)).ok().filter(|it| !it.is_null());
        let mut place = Vec::new();
        for (value, by) in parts.iter().map_while(value).zip(&scan.source.definition.order) {
            meter::make(value.weight()).ok()?;
            key::write(&mut place, &value, by.direction);
        }
        Some(place)
    };
    let (start, end) = match first.direction.descending {
        true => (encode(&scan.greatest), encode(&scan.least)),
        false => (encode(&scan.least), encode(&scan.greatest)),
    };
    range.after = start.and_then(just_before);
    range.through = end.and_then(just_after);
    Ok(Some(range))
}

/// Less than every place that starts with `prefix`, and not by much.
fn just_before(mut prefix: Vec<u8>) -> Option<Blob> {
    let last = prefix.iter().rposition(|byte| *byte > 0)?;
    prefix[last] -= 1;
    prefix[last + 1..].fill(u8::MAX);
    Some(prefix.into())
}

/// Greater than every place that starts with `prefix`.
fn just_after(mut prefix: Vec<u8>) -> Option<Blob> {
    let last = prefix.iter().rposition(|byte| *byte < u8::MAX)?;
    prefix[last] += 1;
    prefix.truncate(last + 1);
    Some(prefix.into())
}

fn is_within(place: &Blob, through: &Option<Blob>) -> bool {
    through.as_ref().is_none_or(|through| place <= through)
}

/// One instance while it is being read.
struct Cursor {
    entries: Entries,
    /// What is still to be read.
    rest: Option<KeyRange>,
}

impl Cursor {
    /// What it may have up to `cutoff` and has not read.
    fn request(&self, cutoff: &Option<Blob>, limit: usize) -> Option<KeyRange> {
        let rest = self.rest.as_ref()?;
        let through = rest.through.iter().chain(cutoff).min().cloned();
        let is_past = rest.after.as_ref().zip(through.as_ref()).is_some_and(|(a, t)| a >= t);
        (!is_past).then(|| KeyRange {
            key: rest.key.clone(),
            after: rest.after.clone(),
            through,
            limit,
        })
    }
}

pub(super) async fn open(
    scan: &Scan,
    envs: &[Env],
    cutoff: &mut Cutoff,
    sources: &impl Sources,
) -> SqlResult<Vec<Opened>> {
    if scan.windowed && (cutoff.is_chosen || cutoff.apart.is_some()) {
        let ranges = envs.iter().map(|env| range_of(scan, env)).collect::<SqlResult<_>>()?;
        let all = read(scan, ranges, cutoff, sources).await?;
        return Ok(all.into_iter().map(|entries| instance(scan, entries)).collect());
    }
    let mut haul = Haul::default();
    haul.start(wanted(scan, cutoff.wanted, cutoff.ration));
    for (number, env) in (0..).zip(envs) {
        let asker = (scan.source.id, Asker { number, group: 0 });
        range_of(scan, env)?.inspect(|range| haul.ask_for(asker, range));
    }
    borrow(&scan.source, &mut haul, sources)?;
    complete(scan, &mut haul, cutoff, sources).await?;
    haul.finish();
    let (bytes, entries) = (&haul.found.bytes, &haul.found.entries);
    match entries.get(cutoff.wanted.saturating_sub(1)) {
        last if scan.windowed => cutoff.through = last.map(|it| Blob::copy(it.place(bytes))),
        _ => check_ration(cutoff, entries.len())?,
    }
    let mut all = vec![Entries::new(); envs.len()];
    for entry in entries {
        meter::make(size_of::<Entry>())?;
        let (place, row) = (Blob::copy(entry.place(bytes)), Blob::copy(entry.row(bytes)));
        all[entry.asker.number as usize].push(Entry { place, row });
    }
    Ok(all.into_iter().map(|entries| instance(scan, entries)).collect())
}

/// Those of its `window`, or else enough to tell whether there are more than its `ration`.
pub fn wanted(scan: &Scan, window: usize, ration: Option<usize>) -> Wanted {
    match scan.windowed {
        true => Wanted::OfGroup(window),
        false => Wanted::OfEach(ration.map_or(usize::MAX, |most| most.saturating_add(1))),
    }
}

/// Gives a haul what can be lent.
#[inline]
pub fn borrow(source: &Source, haul: &mut Haul, sources: &impl Sources) -> SqlResult<()> {
    let before = haul.found.bytes.len();
    if !haul.is_complete() {
        sources.lend(source, haul)?;
    }
    meter::make(haul.found.bytes.len() - before)
}

/// Looks up the keys that a haul lacks. Their first entries alone include all that they have among the first of every key.
pub async fn complete(
    scan: &Scan,
    haul: &mut Haul,
    cutoff: &mut Cutoff,
    sources: &impl Sources,
) -> SqlResult<()> {
    let lacking = Vec::from_iter(haul.lacking().map(|(asker, it)| (asker, it.to_range())));
    // One lookup can read a short window for each of several groups.
    let are_apart = scan.windowed
        && cutoff.wanted <= PAGE
        && lacking.iter().any(|(asker, _)| asker.group != lacking[0].0.group);
    for keys in lacking.chunk_by(|a, b| !scan.windowed || are_apart || a.0.group == b.0.group) {
        let ranges = keys.iter().map(|(_, range)| Some(range.clone())).collect();
        if are_apart {
            cutoff.apart = Some(Vec::new());
        }
        for ((asker, _), entries) in keys.iter().zip(read(scan, ranges, cutoff, sources).await?) {
            meter::make(entries.iter().map(|it| it.place.len() + it.row.len()).sum())?;
            haul.add(*asker, &entries);
        }
    }
    Ok(())
}

/// Fails, and says that the cutoff is crowded, if there are more entries than its ration.
fn check_ration(cutoff: &mut Cutoff, entries: usize) -> SqlResult<()> {
    if cutoff.ration.is_some_and(|ration| entries > ration) {
        cutoff.is_crowded = true;
        return Err(SqlError::internal("a scan has used up its ration"));
    }
    Ok(())
}

/// The entries of each instance.
async fn read(
    scan: &Scan,
    ranges: Vec<Option<KeyRange>>,
    cutoff: &mut Cutoff,
    sources: &impl Sources,
) -> SqlResult<Vec<Entries>> {
    let mut cursors: Vec<_> =
        ranges.into_iter().map(|rest| Cursor { entries: Entries::new(), rest }).collect();
    if !scan.windowed {
        read_all(scan, &mut cursors, cutoff, sources).await?;
    } else if let Some(apart) = &mut cutoff.apart {
        read_more(scan, &mut cursors, &None, cutoff.wanted, sources).await?;
        apart.extend(cursors.iter().map(|cursor| cursor.rest.as_ref()?.after.clone()));
    } else if cutoff.is_chosen {
        read_more(scan, &mut cursors, &cutoff.through, cutoff.most(), sources).await?;
        cutoff.is_crowded |= cursors.iter().any(|c| c.request(&cutoff.through, 1).is_some());
    } else {
        cutoff.through = merge(scan, &mut cursors, cutoff.wanted, sources).await?;
    }
    Ok(cursors.into_iter().map(|cursor| cursor.entries).collect())
}

async fn read_all(
    scan: &Scan,
    cursors: &mut [Cursor],
    cutoff: &mut Cutoff,
    sources: &impl Sources,
) -> SqlResult<()> {
    let ration = cutoff.ration.unwrap_or(usize::MAX);
    while read_more(scan, cursors, &None, PAGE.min(ration.saturating_add(1)), sources).await? {
        check_ration(cutoff, cursors.iter().map(|it| it.entries.len()).sum())?;
    }
    Ok(())
}

/// Reads the first `wanted` entries of all the cursors together, and returns the last one's place
/// unless there are fewer. Each key is first asked for about its share, and again only if it may
/// have more entries that rank.
async fn merge(
    scan: &Scan,
    cursors: &mut [Cursor],
    wanted: usize,
    sources: &impl Sources,
) -> SqlResult<Option<Blob>> {
    let most = wanted.min(PAGE);
    let mut limit = (most * 2 / cursors.len() + 2).min(most);
    let mut cutoff = None;
    while read_more(scan, cursors, &cutoff, limit, sources).await? {
        let mut places: Vec<&Blob> =
            cursors.iter().flat_map(|c| &c.entries).map(|e| &e.place).collect();
        if places.len() >= wanted {
            cutoff = Some((*places.select_nth_unstable(wanted - 1).1).clone());
        }
        // Once there is a cutoff, few keys have more within it, so one more round takes it all.
        limit = if cutoff.is_some() { most } else { (limit * 4).min(most) };
    }
    for cursor in cursors {
        let within = cursor.entries.partition_point(|entry| is_within(&entry.place, &cutoff));
        cursor.entries.truncate(within);
    }
    Ok(cutoff)
}

/// One round of upqueries. Returns whether there was anything to ask.
async fn read_more(
    scan: &Scan,
    cursors: &mut [Cursor],
    cutoff: &Option<Blob>,
    limit: usize,
    sources: &impl Sources,
) -> SqlResult<bool> {
    let (mut ranges, mut asked) =
        (Vec::with_capacity(cursors.len()), Vec::with_capacity(cursors.len()));
    for cursor in cursors {
        if let Some(range) = cursor.request(cutoff, limit) {
            ranges.push(range);
            asked.push(cursor);
        }
    }
    if ranges.is_empty() {
        return Ok(false);
    }
    for (cursor, window) in asked.into_iter().zip(sources.lookup(&scan.source, &ranges).await?) {
        match cursor.entries.is_empty() {
            true => cursor.entries = window.entries,
            false => cursor.entries.extend(window.entries),
        }
        match (&mut cursor.rest, window.boundary) {
            (Some(rest), Some(boundary)) => rest.after = Some(boundary),
            (rest, _) => *rest = None,
        }
    }
    Ok(true)
}

fn instance(scan: &Scan, entries: Entries) -> Opened {
    let state = match scan.source.definition.tally {
        Some(_) => State::Tally(entries.iter().map(|e| (e.place.clone(), e.row.clone())).collect()),
        None => State::None,
    };
    Opened { state, rows: entries.into_iter().map(|entry| (entry.row, 1)).collect() }
}

pub(super) fn step(
    scan: &Scan,
    state: &mut State,
    env: &[Value],
    cutoff: &Cutoff,
    sources: &impl Sources,
) -> SqlResult<Rows> {
    let mut delta = Rows::new();
    let Some(range) = range_of(scan, env)? else { return Ok(delta) };
    let holds = |place: &Blob| {
        range.after.as_ref().is_none_or(|after| place > after)
            && is_within(place, &range.through)
            && (!scan.windowed || is_within(place, &cutoff.through))
    };
    for change in sources.changes(scan.source.id, &range.key) {
        let place = Blob::from(&change.place);
        if !holds(&place) {
            continue;
        }
        let (old, new) = match state {
            State::Tally(totals) => {
                let old = totals.remove(&place);
                let new = scan.source.definition.apply(old.as_deref(), change).map(Blob::from);
                totals.extend(new.clone().map(|row| (Blob::copy(&place), row)));
                (old, new)
            }
            // A row that is kept must not keep alive the whole frame that it came in.
            _ => (change.old.as_ref().map(Blob::from), change.new.as_deref().map(Blob::copy)),
        };
        delta.extend(old.map(|row| (row, -1)).into_iter().chain(new.map(|row| (row, 1))));
    }
    consolidate(&mut delta);
    Ok(delta)
}
