//! Hits against an inventory that parks, publishes, trims and evicts: in every gap between a hit's loads,
//! and on real threads as fast as it can.
//!
//! The result has two numbers, one of its body and one of a decoration. One write at each odd epoch sets
//! both to that epoch, so every answer can be checked against its label.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Barrier};

use bytes::BytesMut;
use tributary_epoch::Epoch;
use tributary_schema::{CacheId, Catalog};
use tributary_sql::{Statement, apply_ddl, bind, parse};
use tributary_value::{Expr, Value, row};

use super::feed::Feed;
use super::inventory::{Inventory, Slot};
use super::job::Update;
use super::routes::Routes;
use crate::cache::published::{CacheHandle, Published};
use crate::circuit::dataflow::Listing;
use crate::circuit::maintain::inbox::Candidate;
use crate::circuit::resident::Residents;
use crate::circuit::resident::history::Step;
use crate::circuit::resident::resting::Resting;
use crate::keep::costs::Saving;
use crate::key::Key;
use crate::request::{At, Formats, Request};

const SQL: &str = "CREATE TABLE u (id bigint PRIMARY KEY, n bigint);
    CREATE TABLE t (id bigint PRIMARY KEY, u bigint, n bigint);
    SELECT t.n, u.n FROM t LEFT JOIN u ON u.id = t.u WHERE t.id = $1";
const ARGS: [Value; 1] = [Value::Int(1)];
const WRITES: u64 = 300_000;
/// How many times the writer [goes on](Writer::go_on) for each.
const MOVES: u64 = 6;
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
    slot: Slot,
    moves: u64,
    /// Whether it evicts the whole cache at every other write, and frees the result later.
    kills: bool,
}

impl Writer {
    /// With the result as of epoch 1.
    fn new(cache: CacheHandle) -> Self {
        let residents = Arc::new(Residents::new(1 << 20, Epoch(2)));
        let inventory = Inventory::new(
            residents.clone(),
            Routes::new(0, Feed::new(crate::Thresholds::default().longest_log)),
        );
        let slot = Key::new(&cache, &ARGS).hash;
        let mut writer = Self { cache, residents, inventory, slot, moves: 0, kills: false };
        writer.admit(1);
        writer
    }

    fn fields(&self, n: u64) -> Vec<Value> {
        let outputs = &self.cache.definition.plan.outputs;
        let field = |at| if outputs.contains(&Expr::Column(at)) { n as i64 } else { 1 };
        (0..self.cache.width).map(field).map(Value::Int).collect()
    }

    fn listing(&self, n: u64) -> Arc<Listing> {
        Arc::new(Listing {
            rows: 1,
            fields: row::encode(&self.fields(n)).into(),
            slots: Box::default(),
        })
    }

    fn admit(&mut self, n: u64) {
        let epoch = self.residents.done();
        let candidate = Candidate {
            cache: self.cache.clone(),
            key: Key::new(&self.cache, &ARGS),
            epoch,
            began: epoch,
            state: Resting::Packed(Box::default(), 0),
            keys: Box::default(),
            listing: self.listing(n),
            saving: Saving::of_hop(0),
            flight: None,
        };
        self.inventory.add(candidate, 0, Step { start: epoch, end: epoch }, false);
        self.residents.insert(self.inventory[self.slot].resident.clone());
    }

    fn update(&mut self, slot: Slot, n: u64, end: u64) {
        let (step, listing) =
            (Step { start: Epoch(n - 1), end: Epoch(end) }, Some(self.listing(n)));
        let (state, reroutes) = (Resting::Packed(Box::default(), 0), Vec::new());
        let update = Update { state, reroutes, listing, afresh: None };
        self.inventory.update(slot, step, update, step.end);
    }

    /// Does the next thing that a reader could see. Each write `n` takes the steps to that epoch and
    /// to the one after it, in the maintainer's order.
    fn go_on(&mut self) {
        let (n, slot) = (2 * (self.moves / MOVES) + 3, self.slot);
        let is_killed = self.kills && n % 4 == 1;
        let (is_put_off, is_lost) = (!n.is_multiple_of(3), is_killed || n.is_multiple_of(23));
        let step = Step { start: Epoch(n - 1), end: Epoch(n) };
        match self.moves % MOVES {
            0 if is_killed => _ = self.inventory.kill(|_| true),
            0 if is_put_off => self.inventory.park(slot, step.start),
            0 => self.update(slot, n, n),
            1 => self.residents.set_done(step.end),
            2 => self.inventory.forget_before(step.end),
            3 if is_lost => _ = self.inventory.remove(slot),
            3 if self.inventory.catch_up(slot, step.end) => self.update(slot, n, n + 1),
            3 => {}
            4 => self.residents.set_done(Epoch(n + 1)),
            _ if is_lost => self.admit(n),
            _ => self.inventory[slot].resident.parking.unmark(),
        }
        self.moves += 1;
    }
}

/// Checks one read, and returns its epoch if it was a hit.
fn read(cache: &CacheHandle, residents: &Residents, floor: Epoch) -> Option<Epoch> {
    let (key, formats) = (Key::new(cache, &ARGS), Formats::of([true, true]).unwrap());
    let (request, mut out) =
        (Request { cache, args: &ARGS, formats, at: At::Latest(floor) }, BytesMut::new());
    let served = residents.read(&request, &key, floor, &mut out)?;
    let shown = [11, 23].map(|at| u64::from_be_bytes(out[at..at + 8].try_into().unwrap()));
    assert_eq!(shown, [(served.epoch.0 - 1) | 1; 2], "at {:?}", served.epoch);
    assert!(served.epoch >= floor);
    Some(served.epoch)
}

/// The writer starts only once every reader has had a hit, so no outcome depends on who gets a core.
fn read_until(is_over: &AtomicBool, start: &Barrier, cache: &CacheHandle, residents: &Residents) {
    let first = read(cache, residents, Epoch(1));
    start.wait();
    let (mut floor, mut hits) = (first.expect("nothing has been written yet"), 1_u64);
    while !is_over.load(Relaxed) {
        let at = if hits % 4 == 0 { floor } else { residents.done() };
        let Some(epoch) = read(cache, residents, at) else { continue };
        (floor, hits) = (epoch, hits + 1);
    }
}

thread_local! {
    /// A writer, and how many moves it makes in each of the next gaps of this thread's hit.
    static OVERTAKER: RefCell<Option<(Writer, VecDeque<u64>)>> = const { RefCell::new(None) };
}

pub fn overtake() {
    OVERTAKER.with_borrow_mut(|overtaker| {
        let Some((writer, moves)) = overtaker else { return };
        (0..moves.pop_front().unwrap_or(0)).for_each(|_| writer.go_on());
    });
}

/// Every way for the writer to go on in two of a hit's gaps, by up to two writes each time.
#[test]
fn a_hit_is_exact_at_its_label_wherever_maintenance_overtakes_it() {
    const GAPS: usize = 8;
    let (cache, mut hits) = (cache(), 0);
    let gaps = (0..GAPS).flat_map(|first| (first + 1..GAPS).map(move |second| (first, second)));
    let lengths = || (0..=2 * MOVES).flat_map(|one| (1..=2 * MOVES).map(move |other| (one, other)));
    for ((first, second), (one, other)) in gaps.flat_map(|it| lengths().map(move |by| (it, by))) {
        for (start, kills) in (0..3 * MOVES).flat_map(|start| [(start, false), (start, true)]) {
            let (mut writer, mut moves) = (Writer::new(cache.clone()), VecDeque::from([0; GAPS]));
            (moves[first], moves[second], writer.kills) = (one, other, kills);
            (0..start).for_each(|_| writer.go_on());
            let residents = writer.residents.clone();
            OVERTAKER.set(Some((writer, moves)));
            hits += u32::from(read(&cache, &residents, residents.done()).is_some());
        }
    }
    OVERTAKER.set(None);
    assert!(hits > 0);
}

#[test]
fn a_key_is_not_given_the_result_of_another_with_its_hash() {
    let mut writer = Writer::new(cache());
    let slot = writer.slot;
    writer.inventory.park(slot, Epoch(2));
    let (id, own) = (writer.cache.definition.id, Key::new(&writer.cache, &ARGS));
    assert!(writer.residents.find(&own).is_some());
    for mut twin in [Key::of(id, &[Value::Int(2)]), Key::of(CacheId(id.0 + 1), &ARGS)] {
        twin.hash = own.hash;
        assert_ne!(twin, own, "they would share a fill");
        assert!(writer.residents.find(&twin).is_none() && !writer.residents.contains(&twin));
    }
}

#[test]
fn a_source_is_heard_while_a_result_that_reads_it_lives() {
    for kills in [false, true] {
        let Writer { cache, mut inventory, slot, .. } = Writer::new(cache());
        assert!(cache.definition.sources.iter().all(|source| inventory.uses(*source)));
        if kills {
            _ = inventory.kill(|_| true)
        } else {
            _ = inventory.remove(slot)
        }
        assert!(!cache.definition.sources.iter().any(|source| inventory.uses(*source)));
    }
}

#[test]
fn a_hit_that_maintenance_overtakes_is_still_exact_at_its_label() {
    let mut writer = Writer::new(cache());
    let (cache, residents) = (writer.cache.clone(), writer.residents.clone());
    let (is_over, start) = (AtomicBool::new(false), Barrier::new(READERS + 1));
    std::thread::scope(|scope| {
        for _ in 0..READERS {
            scope.spawn(|| read_until(&is_over, &start, &cache, &residents));
        }
        start.wait();
        let written = scope.spawn(|| (MOVES..WRITES * MOVES).for_each(|_| writer.go_on()));
        let written = written.join();
        is_over.store(true, Relaxed);
        written.unwrap();
    });
}
