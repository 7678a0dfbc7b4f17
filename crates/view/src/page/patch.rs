//! Bringing a page's decorations to another epoch, without running its program.
//!
//! A feed shows fifty counts and names, and one of them has nearly always changed. Only those keys are read again, and
//! only their fields are written anew. A patch is a value and no delta, so it does no harm to take one twice.
//!
//! Invariant: a patched reply has the bytes that a fill would make, if no key has changed but for the given slots.

use std::ops::Range;

use bytes::BytesMut;
use futures::FutureExt;
use smallvec::SmallVec;
use tributary_schema::{Cache, Scan};
use tributary_shard::{Asker, Haul, KeyRange, Wanted};
use tributary_value::row::{self, Field};
use tributary_value::{SqlResult, panics};

use super::sheet::{Sheet, Slot};
use crate::circuit::dataflow::{Sources, first_entry};
use crate::render::{ROW_HEADER, Writer, end_row};
use crate::request::Request;

/// How a decoration shows in a reply, if each output that reads it reads no other column.
struct Pattern {
    decoration: usize,
    /// Among the fields of a row.
    columns: Range<usize>,
    is_required: bool,
}

/// Those of one plan.
#[derive(Default)]
pub struct Patterns {
    all: Vec<Pattern>,
    /// For each output, the position of the pattern that it reads.
    of_outputs: Vec<Option<usize>>,
}

impl Patterns {
    pub fn of(Cache { plan, query, .. }: &Cache) -> Self {
        let (mut all, mut of_outputs) = (Vec::new(), vec![None; plan.outputs.len()]);
        // What a sliding read finishes its rows with is in no field of its own.
        if plan.outputs.len() > query.columns.len() {
            return Self::default();
        }
        let mut columns = 0..plan.body.width();
        for (decoration, scan) in plan.decorations.iter().enumerate() {
            columns = columns.end..columns.end + scan.width();
            let read = |output: &usize| plan.outputs[*output].columns().into_iter();
            let readers = (0..plan.outputs.len())
                .filter(|output| read(output).any(|column| columns.contains(&column)));
            if readers.clone().all(|output| read(&output).all(|it| columns.contains(&it))) {
                readers.for_each(|output| of_outputs[output] = Some(all.len()));
                let is_required = plan.required().contains(&decoration);
                all.push(Pattern { decoration, columns: columns.clone(), is_required });
            }
        }
        Self { all, of_outputs }
    }

    pub fn position_of(&self, decoration: usize) -> Option<usize> {
        self.all.iter().position(|it| it.decoration == decoration)
    }

    pub fn decorations(&self) -> impl ExactSizeIterator<Item = usize> {
        self.all.iter().map(|it| it.decoration)
    }
}

/// For each pattern and each kind: where its new row lies, if it has been read again. No row is an empty one.
type Patches = SmallVec<[Option<(u32, u32)>; 128]>;

/// Appends a sheet's reply, with the slots at the `doubted` positions read from the `sources`. `None` if only a fill
/// can tell what the reply is. The caller then takes back what was appended.
pub fn patch(
    request: &Request,
    (sheet, doubted): (Sheet, &[u32]),
    (sources, haul): (&impl Sources, &mut Haul),
    out: &mut BytesMut,
) -> Option<()> {
    let (plan, patterns) = (&request.cache.definition.plan, &request.cache.patterns);
    let mut slots = (0..).zip(sheet.slots());
    let find = |at: &u32| slots.find(|(position, _)| position == at).map(|(_, slot)| slot);
    let doubted: SmallVec<[Slot; 16]> = doubted.iter().map(find).collect::<Option<_>>()?;
    let mut patches = Patches::from_elem(None, sheet.kinds.len());
    haul.found.bytes.clear();
    for slots in doubted.chunk_by(|a, b| a.pattern == b.pattern) {
        let (pattern, first) = (&patterns.all[slots[0].pattern], slots[0].pattern * sheet.rows);
        read(&plan.decorations[pattern.decoration], slots, sources, haul)?;
        if pattern.is_required && haul.found.entries.len() < slots.len() {
            return None;
        }
        slots.iter().for_each(|slot| patches[first + slot.kind] = Some((0, 0)));
        for entry in &haul.found.entries {
            patches[first + entry.asker.number as usize] = Some((entry.row, entry.end));
        }
    }
    panics::contain(|| write(request, sheet, (&patches, &haul.found.bytes), out)).ok()
}

/// Gives the haul the first entry of each slot's key, with its kind as the asker.
fn read(scan: &Scan, slots: &[Slot], sources: &impl Sources, haul: &mut Haul) -> Option<()> {
    haul.start(Wanted::OfEach(1));
    for Slot { kind, key, .. } in slots {
        let asker = Asker { number: *kind as u32, group: *kind as u32 };
        let name = |_: &[u8], out: &mut Vec<u8>| {
            out.extend_from_slice(key);
            SqlResult::Ok(true)
        };
        haul.ask((scan.source.id, asker), name).ok()?;
    }
    sources.lend(&scan.source, haul).ok()?;
    if !haul.is_complete() {
        let (askers, ranges): (Vec<_>, Vec<KeyRange>) =
            haul.lacking().map(|it| (it.0, first_entry(&scan.source, it.1.to_range().key))).unzip();
        let windows = sources.lookup(&scan.source, &ranges).now_or_never()?.ok()?;
        askers.into_iter().zip(windows).for_each(|(asker, it)| haul.add(asker, &it.entries));
    }
    Some(())
}

fn write(
    request: &Request,
    Sheet { rows, kinds, reply, .. }: Sheet,
    (patches, bytes): (&Patches, &[u8]),
    out: &mut BytesMut,
) -> SqlResult<()> {
    let (patterns, mut writer) = (&request.cache.patterns, Writer::new(request, out));
    let number_at = |at: usize| i32::from_be_bytes(*reply[at..].first_chunk().expect("a length"));
    let (mut copied, mut next) = (0, 0);
    for row in 0..rows {
        let patch_of = |pattern: usize| {
            let kind = u16::from_le_bytes(kinds[pattern * rows + row]);
            let (start, end) = patches[pattern * rows + usize::from(kind)]?;
            Some((&patterns.all[pattern], &bytes[start as usize..end as usize]))
        };
        let mut field = next + ROW_HEADER;
        next += 1 + number_at(next + 1) as usize;
        if (0..patterns.all.len()).all(|pattern| patch_of(pattern).is_none()) {
            continue;
        }
        out.extend_from_slice(&reply[copied..field]);
        let start = out.len() - ROW_HEADER;
        for (output, pattern) in patterns.of_outputs.iter().enumerate() {
            let old = field..field + 4 + number_at(field).max(0) as usize;
            field = old.end;
            let Some((Pattern { columns, .. }, new)) = pattern.and_then(patch_of) else {
                out.extend_from_slice(&reply[old]);
                continue;
            };
            let fields: SmallVec<[Field; 4]> = row::fields(new).collect::<SqlResult<_>>()?;
            let field = |column: usize| {
                let own = columns.contains(&column).then(|| fields.get(column - columns.start));
                own?.copied().filter(|field| !field.is_null())
            };
            writer.write_output(output, field, &mut None, out)?;
        }
        end_row(start, out);
        copied = next;
    }
    out.extend_from_slice(&reply[copied..]);
    Ok(())
}
