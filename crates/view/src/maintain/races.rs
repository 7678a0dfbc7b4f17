//! Hits on real threads, against an inventory that parks, publishes, trims and evicts as fast as it can.
//!
//! The result has two numbers, one in its page and one in a cell. One write at each odd epoch sets
//! both to that epoch, so every answer can be checked against its label.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use bytes::BytesMut;
use tributary_epoch::Epoch;
use tributary_schema::{CacheId, Catalog, KeyHash};
use tributary_sql::{Statement, apply_ddl, bind, parse};
use tributary_value::{Expr, Value, key, row};

use super::changes::Backlog;
use super::inventory::{Inventory, Slot};
use super::job::Update;
use super::routes::Routes;
use super::{Candidate, Resting};
use crate::dataflow::Page;
use crate::history::Step;
use crate::policy::Saving;
use crate::resident::{Key, Residents};
use crate::{At, CacheHandle, Formats, Published, Request};

const SQL: &str = "CREATE TABLE u (id bigint PRIMARY KEY, n bigint);
    CREATE TABLE t (id bigint PRIMARY KEY, u bigint, n bigint);
    SELECT t.n, u.n FROM t LEFT JOIN u ON u.id = t.u WHERE t.id = $1";
const ARGS: [Value; 1] = [Value::Int(1)];
const CELL: KeyHash = KeyHash(7);
const WRITES: u64 = 300_000;
const READERS: usize = 4;

fn cache() -> CacheHandle {
    let mut catalog = Catalog::default();
    for parsed in parse(SQL).unwrap() {
        catalog = match bind(&parsed, &catalog, &[]).unwrap() {
            Statement::Ddl(ddl) => apply_ddl(&catalog, &ddl).unwrap().catalog,
            Statement::Select { query, .. } => {
                tributary_plan::create_cache(&catalog, "c", parsed.text(), query).unwrap()
            }
            other => panic!("unexpected {other:?}"),
        };
    }
    let definition = catalog.caches.values().next().unwrap().clone();
    Arc::new(Published::new(definition, Epoch(0)))
}

struct Writer {
    cache: CacheHandle,
    residents: Arc<Residents>,
    inventory: Inventory,
}

impl Writer {
    fn new() -> Self {
        let residents = Arc::new(Residents::new(1 << 20, Epoch(2)));
        let inventory = Inventory::new(residents.clone(), Routes::new(0));
        Self { cache: cache(), residents, inventory }
    }

    fn fields(&self, n: u64) -> Vec<Value> {
        let outputs = &self.cache.definition.plan.outputs;
        let field = |at| if outputs.contains(&Expr::Column(at)) { n as i64 } else { 1 };
        (0..self.cache.width).map(field).map(Value::Int).collect()
    }

    fn page(&self, n: u64) -> Arc<Page> {
        Arc::new(Page {
            computed: Box::default(),
            rows: 1,
            fields: row::encode(&self.fields(n)).into(),
            slots: [CELL].into(),
        })
    }

    fn admit(&mut self, n: u64) -> Slot {
        let epoch = self.residents.done();
        let candidate = Candidate {
            cache: self.cache.clone(),
            key: Key::new(&self.cache, &ARGS),
            epoch,
            state: Resting::Packed(Box::default()),
            keys: Box::default(),
            page: self.page(n),
            saving: Saving::of_hop(0),
            flight: None,
        };
        let slot = self.inventory.add(candidate, 0, Step { start: epoch, end: epoch });
        self.residents.insert(self.inventory.results()[slot].resident.clone());
        slot
    }

    fn update(&mut self, slot: Slot, n: u64, end: u64) {
        let (step, page) = (Step { start: Epoch(n - 1), end: Epoch(end) }, Some(self.page(n)));
        let (state, reroutes) = (Resting::Packed(Box::default()), Vec::new());
        self.inventory.update(slot, step, Update { state, reroutes, page, stands_alone: false });
    }

    /// The steps to epoch `n` and to the one after it, in the maintainer's order.
    fn write(&mut self, mut slot: Slot, n: u64) -> Slot {
        let (is_put_off, is_lost) = (!n.is_multiple_of(3), n.is_multiple_of(23));
        let step = Step { start: Epoch(n - 1), end: Epoch(n) };
        match is_put_off {
            true => self.inventory.park(slot, step.start, Backlog::default()),
            false => self.update(slot, n, n),
        }
        let (mut key, body) = (Vec::new(), self.cache.definition.plan.body.width());
        key::write_all(&mut key, &ARGS);
        let row = row::encode(&self.fields(n)[body..]).into();
        let entry = tributary_schema::Entry { place: Default::default(), row };
        let source = self.cache.definition.plan.decorations[0].source.id;
        self.inventory.set_cell((source, CELL), &key, step, Some(entry));
        self.residents.set_done(step.end);
        self.inventory.forget_before(step.end);

        let resident = self.inventory.results()[slot].resident.clone();
        if is_lost {
            self.inventory.remove(slot);
        } else if self.inventory.unpark(slot).is_some() {
            self.update(slot, n, n + 1);
        }
        self.residents.set_done(Epoch(n + 1));
        resident.parking.unmark();
        if is_lost {
            slot = self.admit(n);
        }
        slot
    }
}

/// Returns how many reads were hits.
fn read_until(is_over: &AtomicBool, cache: &CacheHandle, residents: &Residents) -> u64 {
    let (key, formats) = (Key::new(cache, &ARGS), Formats::of([true, true]).unwrap());
    let (mut out, mut floor, mut hits) = (BytesMut::new(), Epoch(1), 0);
    while !is_over.load(Relaxed) {
        out.clear();
        let at = if hits % 4 == 0 { At::Earliest(floor) } else { At::Latest(floor) };
        let request = Request { cache, args: &ARGS, formats, at };
        let Some(served) = residents.read(&request, &key, floor, &mut out) else { continue };
        let shown = [11, 23].map(|at| u64::from_be_bytes(out[at..at + 8].try_into().unwrap()));
        assert_eq!(shown, [(served.epoch.0 - 1) | 1; 2], "at {:?}", served.epoch);
        assert!(served.epoch >= floor);
        (floor, hits) = (served.epoch, hits + 1);
    }
    hits
}

#[test]
fn a_key_is_not_given_the_result_of_another_with_its_hash() {
    let mut writer = Writer::new();
    let slot = writer.admit(1);
    writer.inventory.park(slot, Epoch(2), Backlog::default());
    let (id, own) = (writer.cache.definition.id, Key::new(&writer.cache, &ARGS));
    assert!(writer.residents.parked(&own).is_some());
    for mut twin in [Key::of(id, &[Value::Int(2)]), Key::of(CacheId(id.0 + 1), &ARGS)] {
        twin.hash = own.hash;
        assert_ne!(twin, own, "they would share a fill");
        assert!(writer.residents.parked(&twin).is_none() && !writer.residents.contains(&twin));
    }
}

/// Whether or not its cache still has a handle.
#[test]
fn a_source_is_heard_while_any_version_of_a_page_may_be_read() {
    let mut writer = Writer::new();
    let slot = writer.admit(1);
    let sources = writer.cache.definition.sources.clone();
    writer.update(slot, 3, 3);
    writer.inventory.remove(slot);
    assert!(sources.iter().all(|source| writer.inventory.uses(*source)));
    writer.residents.set_done(Epoch(3));
    writer.inventory.forget_before(Epoch(3));
    assert!(!sources.iter().any(|source| writer.inventory.uses(*source)));
}

#[test]
fn a_hit_that_maintenance_overtakes_is_still_exact_at_its_label() {
    let mut writer = Writer::new();
    let (cache, residents) = (writer.cache.clone(), writer.residents.clone());
    let is_over = AtomicBool::new(false);
    std::thread::scope(|scope| {
        let read = || scope.spawn(|| read_until(&is_over, &cache, &residents));
        let readers: Vec<_> = std::iter::repeat_with(read).take(READERS).collect();
        let written = scope.spawn(|| {
            let first = writer.admit(1);
            (1..WRITES).fold(first, |slot, write| writer.write(slot, 2 * write + 1));
        });
        let written = written.join();
        is_over.store(true, Relaxed);
        written.unwrap();
        assert!(readers.into_iter().map(|reader| reader.join().unwrap()).sum::<u64>() > 0);
    });
}
