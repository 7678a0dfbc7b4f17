//! Pages against the general engine, on every query of the dataflow's tests, with random writes and evictions.

use futures::executor::block_on;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tributary_query::MemoryTables;
use tributary_schema::Catalog;
use tributary_value::{Row, SqlResult, wire};

use super::*;
use crate::cache::published::{CacheHandle, Published};
use crate::circuit::dataflow::Sources;
use crate::circuit::dataflow::tests::{
    Model, argument, for_each_query_and_seed, is_ordered, write,
};
use crate::keep::costs::Price;
use crate::program::Machine;
use crate::render::{ROW_HEADER, end_row, render_table};
use crate::request::At;

const EPOCHS: usize = 40;
const NOW: Tick = Tick(0);

/// How many reads a page has answered as it was, with a patch, and not at all.
type Ways = [usize; 3];

#[test]
fn a_page_shows_what_the_engine_does_at_every_epoch_that_it_answers_for() {
    let mut ways = Ways::default();
    for_each_query_and_seed(|catalog, seed| run(catalog, seed, &mut ways));
    assert!(ways.iter().all(|reads| *reads > 500), "{ways:?}");
}

fn run(catalog: &Catalog, seed: u64, ways: &mut Ways) {
    let definition = catalog.caches.values().next().unwrap();
    // The frames are silent about its sources until it is published.
    let (published, rng) = (seed as usize % 3 * 4, &mut StdRng::seed_from_u64(seed));
    let cache: CacheHandle = Arc::new(Published::new(definition.clone(), Epoch(published as u64)));
    // The smaller has so few stamps that it forgets most, and room for only some pages.
    let budget = [8 << 10, 1 << 20][seed as usize % 2];
    let (pages, policy) = (Pages::new(budget), Policy::new(budget));
    let arguments = |_| definition.query.params.iter().map(|it| argument(*it, rng)).collect();
    let keys: Vec<Row> = (0..4).map(arguments).collect();
    let (mut tables, mut models, mut answers) = (MemoryTables::default(), Vec::new(), Vec::new());
    for newest in 0..published + EPOCHS {
        for _ in 0..if newest == 0 { seed * 30 } else { rng.random_range(0..3) } {
            write(catalog, &mut tables, rng);
        }
        models.push(models.last().unwrap_or(&Model::default()).after(catalog, &tables));
        let select = |args: &Row| tables.select(catalog, &definition.query.rel, args);
        answers.push(Vec::from_iter(keys.iter().map(select)));
        let changed = if newest > published { models[newest].changed() } else { &[] };
        pages.stamps.hear_of(changed, Epoch(newest as u64));
        let room = if rng.random_ratio(1, 10) { 0 } else { budget / 8 };
        pages.fit(room, 2, (&policy, NOW), || rng.random());
        for _ in (0..6).filter(|_| newest >= published) {
            let (which, at) =
                (rng.random_range(0..4), newest.saturating_sub(rng.random_range(0..3)));
            let formats = Formats::of([rng.random_ratio(1, 4); 64]).unwrap();
            let at = At::Exactly(Epoch(at.max(published) as u64));
            let (request, mut out) =
                (Request { cache: &cache, args: &keys[which], formats, at }, BytesMut::new());
            let Ok(served) = read((&pages, &policy), &request, &models, ways, &mut out) else {
                continue;
            };
            assert_eq!(At::Exactly(served.epoch), at);
            for answer in &answers[served.since.0 as usize..=served.epoch.0 as usize] {
                let expected =
                    answer[which].as_ref().unwrap().iter().map(|it| message(&request, it));
                let mut rows = [messages(&out), expected.collect()];
                rows.iter_mut()
                    .filter(|_| !is_ordered(&definition.query.rel))
                    .for_each(|it| it.sort());
                assert_eq!(rows[0], rows[1], "seed {seed}, {at:?}, {served:?}: {}", definition.sql);
            }
        }
        assert_eq!(cache.shelves.totals()[1], pages.bytes());
    }
}

impl Past for &[Model] {
    fn spares(&self, window: Window, earlier: Epoch, later: Epoch) -> bool {
        let models = &self[earlier.0 as usize + 1..=later.0 as usize];
        !models.iter().flat_map(|it| it.changed_places(window.hash)).any(|it| window.has(it))
    }
}

/// As a node does.
fn read(
    (pages, policy): (&Pages, &Policy),
    request: &Request,
    models: &[Model],
    ways: &mut Ways,
    out: &mut BytesMut,
) -> SqlResult<Served> {
    let (At::Latest(epoch) | At::Exactly(epoch)) = request.at;
    let (key, mut machine) = (Key::new(request.cache, request.args), Machine::take());
    let (model, found) =
        (&models[epoch.0 as usize], pages.read((request, &key), (epoch, NOW), &models, out));
    let reads = matches!(found, Found::Absent).then(|| policy.record(key.hash));
    match found {
        Found::Exact(served) => {
            ways[0] += 1;
            return Ok(served);
        }
        Found::Doubted(doubted) => {
            let (sheet, since) = (doubted.sheet(), doubted.since);
            if patch(request, (sheet, &doubted.slots), (model, machine.haul()), out).is_some() {
                let rows = sheet.rows as u64;
                pages.mend(key.hash, doubted, out);
                ways[1] += 1;
                return Ok(Served { epoch, since, rows });
            }
            out.clear();
        }
        Found::Stale | Found::Absent => {}
    }
    ways[2] += 1;
    let Published { program, definition, .. } = &**request.cache;
    let table = block_on(program.run(&mut machine, (&definition.plan, request.args), model))?;
    render_table(request, &table, out)?;
    let served = Served { epoch, since: epoch, rows: table.rows as u64 };
    let made = Made {
        served,
        table: &table,
        reply: out,
        saving: Saving::of_program(Price(1.0)),
        holds: Vec::new(),
    };
    pages.keep((request, &key), made, (policy, NOW), reads);
    Ok(served)
}

fn message(request: &Request, row: &Row) -> Vec<u8> {
    let (columns, mut out) =
        (&request.cache.definition.query.columns, BytesMut::zeroed(ROW_HEADER));
    (out[0], out[ROW_HEADER - 1]) = (b'D', columns.len() as u8);
    for (at, (value, column)) in row.iter().zip(columns).enumerate() {
        wire::write_field(&mut out, value, column.ty, request.formats.of_column(at));
    }
    end_row(0, &mut out);
    out.to_vec()
}

fn messages(mut reply: &[u8]) -> Vec<Vec<u8>> {
    let next = || {
        let length = u32::from_be_bytes(*reply.get(1..)?.first_chunk()?);
        reply.split_off(..=length as usize).map(<[u8]>::to_vec)
    };
    std::iter::from_fn(next).collect()
}
