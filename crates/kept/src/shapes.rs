//! What is known of each *shape*: a query apart from its values, in sessions of one role and settings.
//!
//! Invariant: a verdict is used only while the watchlist says of its relations what it said before the
//! query was studied. A later study makes another shape, which shares no result with the first.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::{Mutex, RwLock};
use tokio::time::Instant;
use tributary_schema::{Watched, Watching, Watchlist};

use crate::recipe::Recipe;
use crate::rest::{LONGEST_REST, Rest};

/// A shape is judged by what this many fills have saved.
const TRIAL_FILLS: u32 = 100;
/// Or sooner, once they have added this much more than that to the queries.
const OVERDRAFT: Duration = Duration::from_millis(500);
/// Before a shape is studied again whose study failed or never ended, or whose relations were never put on the watchlist.
const RETRY: Duration = Duration::from_secs(5);

pub enum Verdict {
    /// With the types of the statement's parameters, those that stand for literals included.
    Keep(Box<Recipe>, Vec<u32>),
    /// Until these relations are all watched.
    Await(Vec<u32>),
    Refuse(String),
    /// It runs no code of the database's own, but one of its relations cannot be watched.
    Unwatched(String),
    /// PostgreSQL cannot read it with stand-ins for its literals.
    NeedsLiterals,
    /// It is being studied, or that has failed.
    Unknown,
}

impl Verdict {
    /// Why no result is kept under it.
    pub fn objection(&self) -> &str {
        match self {
            Verdict::Refuse(why) | Verdict::Unwatched(why) => why,
            Verdict::Await(_) => "its tables are not watched yet",
            _ => "PostgreSQL has yet to say what it reads",
        }
    }
}

pub struct Shape {
    /// No other on this node has had it.
    pub number: u64,
    pub verdict: Verdict,
    /// The part of the watchlist that it rests on.
    basis: Watchlist,
    /// The last version of the catalog that was seen to have that.
    checked: AtomicU64,
    made: Instant,
    /// In nanoseconds of PostgreSQL's time, since the trial began.
    saved: AtomicU64,
    /// The same since the follower was last told.
    unreported: AtomicU64,
    trial: Mutex<Trial>,
}

#[derive(Default)]
struct Trial {
    fills: u32,
    /// What they took beyond their queries.
    added: Duration,
    /// It is not filled meanwhile.
    rest: Rest,
}

fn is_settled(watched: &Watched) -> bool {
    !matches!(watched.state, Watching::Asked | Watching::Admitted(_))
}

impl Shape {
    /// `list` is from before the study. A query is kept only if all its relations were watched by then.
    fn new(number: u64, mut verdict: Verdict, list: &Watchlist) -> Shape {
        let mut basis = Watchlist::default();
        if let Verdict::Keep(recipe, _) = &verdict {
            let settled = |oid: &u32| {
                Some((*oid, list.relations.get(oid).filter(|it| is_settled(it))?.clone()))
            };
            basis.relations = recipe.relations.iter().filter_map(settled).collect();
            basis.meanings = list.meanings.clone();
            let refusal = |it: &Watched| match &it.state {
                Watching::Refused(why) => Some(why.clone()),
                Watching::Resting => {
                    Some("one of its tables changes too often to be worth watching".into())
                }
                _ => None,
            };
            if let Some(why) = basis.relations.values().find_map(refusal) {
                // Only for these would a change end the verdict.
                let is_whole = basis.relations.len() == recipe.relations.len();
                verdict = if is_whole { Verdict::Unwatched(why) } else { Verdict::Refuse(why) };
            } else if basis.relations.len() < recipe.relations.len() || list.meanings.is_empty() {
                verdict = Verdict::Await(recipe.relations.clone());
            } else if !recipe.is_keyed {
                verdict = Verdict::Refuse("the key of one of its tables is being changed".into());
            }
        }
        let (checked, saved, unreported, trial) = Default::default();
        Shape { number, verdict, basis, checked, made: Instant::now(), saved, unreported, trial }
    }

    /// `list` is that of this `version` of the catalog.
    fn stands(&self, version: u64, list: &Watchlist) -> bool {
        let is_younger = |age| self.made.elapsed() < age;
        let is_as_it_was = || {
            self.basis.meanings == list.meanings
                && self.basis.relations.iter().all(|(oid, it)| list.relations.get(oid) == Some(it))
        };
        match &self.verdict {
            Verdict::Unknown => is_younger(RETRY),
            Verdict::Await(_) if list.meanings.is_empty() => is_younger(RETRY),
            Verdict::Await(oids) => oids.iter().any(|oid| match list.relations.get(oid) {
                Some(watched) => !is_settled(watched),
                None => is_younger(RETRY),
            }),
            _ if self.basis.meanings.is_empty() => is_younger(LONGEST_REST),
            _ if self.checked.load(Relaxed) == version => true,
            _ => is_as_it_was().then(|| self.checked.store(version, Relaxed)).is_some(),
        }
    }

    pub fn is_resting(&self) -> bool {
        self.trial.lock().rest.is_on()
    }

    pub(crate) fn note_hit(&self, saved: Duration) {
        for total in [&self.saved, &self.unreported] {
            total.fetch_add(saved.as_nanos() as u64, Relaxed);
        }
    }

    /// `added` is how much longer it took than the query alone, whether or not its result was kept.
    pub fn note_fill(&self, added: Duration) {
        let mut trial = self.trial.lock();
        (trial.fills, trial.added) = (trial.fills + 1, trial.added + added);
        let saved = Duration::from_nanos(self.saved.load(Relaxed));
        if trial.fills == TRIAL_FILLS || trial.added > saved + OVERDRAFT {
            self.saved.store(0, Relaxed);
            let rest = if saved > trial.added { Rest::default() } else { trial.rest.again() };
            *trial = Trial { rest, ..Trial::default() };
        }
    }

    /// For a fill in which a statement of ours has failed.
    pub fn note_failure(&self) {
        let rest = &mut self.trial.lock().rest;
        *rest = rest.again();
    }

    fn bytes(&self) -> usize {
        1024 + if let Verdict::Keep(recipe, _) = &self.verdict { 2 * recipe.scout.len() } else { 0 }
    }
}

/// When the young generation is full it replaces the old one, so only unused shapes are forgotten.
pub struct Shapes {
    generations: RwLock<[Generation; 2]>,
    room_of_each: usize,
    numbers: AtomicU64,
}

#[derive(Default)]
struct Generation {
    shapes: HashMap<Box<[u8]>, Arc<Shape>>,
    bytes: usize,
}

impl Shapes {
    pub(crate) fn new(room: usize) -> Shapes {
        Shapes { generations: RwLock::default(), room_of_each: room / 2, numbers: 0.into() }
    }

    pub(crate) fn bytes(&self) -> usize {
        self.generations.read().iter().map(|it| it.bytes).sum()
    }

    /// `None` if it has to be studied. `list` is that of this `version` of the catalog.
    pub fn get(&self, name: &[u8], version: u64, list: &Watchlist) -> Option<Arc<Shape>> {
        let find = |age: usize| Some((age, self.generations.read()[age].shapes.get(name)?.clone()));
        let (age, shape) = find(0).or_else(|| find(1)).filter(|it| it.1.stands(version, list))?;
        if age > 0 {
            self.keep(name, shape.clone());
        }
        Some(shape)
    }

    pub(crate) fn insert(&self, name: &[u8], verdict: Verdict, list: &Watchlist) -> Arc<Shape> {
        let shape = Arc::new(Shape::new(self.numbers.fetch_add(1, Relaxed), verdict, list));
        self.keep(name, shape.clone());
        shape
    }

    /// Returns the numbers of those that stand, and what they have saved for each relation since the last review.
    pub(crate) fn review(
        &self,
        version: u64,
        list: &Watchlist,
    ) -> (BTreeSet<u64>, BTreeMap<u32, Duration>) {
        let (mut standing, mut savings) = (BTreeSet::new(), BTreeMap::new());
        for shape in self.generations.read().iter().flat_map(|it| it.shapes.values()) {
            standing.extend(shape.stands(version, list).then_some(shape.number));
            let saved = Duration::from_nanos(shape.unreported.swap(0, Relaxed));
            for oid in shape.basis.relations.keys().filter(|_| !saved.is_zero()) {
                *savings.entry(*oid).or_default() += saved;
            }
        }
        (standing, savings)
    }

    fn keep(&self, name: &[u8], shape: Arc<Shape>) {
        let [young, old] = &mut *self.generations.write();
        if young.bytes > self.room_of_each {
            *old = std::mem::take(young);
        }
        young.bytes += name.len() + shape.bytes();
        young.bytes -=
            young.shapes.insert(name.into(), shape).map_or(0, |it| name.len() + it.bytes());
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::rest::REST;

    #[tokio::test(start_paused = true)]
    async fn a_shape_that_does_not_pay_rests_for_longer_each_time() {
        let shape = Shape::new(0, Verdict::Unknown, &Watchlist::default());
        let trial = || (0..TRIAL_FILLS).for_each(|_| shape.note_fill(Duration::from_millis(1)));
        for length in [REST, 2 * REST] {
            trial();
            tokio::time::advance(length - REST / 2).await;
            assert!(shape.is_resting());
            tokio::time::advance(REST).await;
            assert!(!shape.is_resting());
        }
        shape.note_hit(Duration::from_millis(101));
        trial();
        assert!(!shape.is_resting());
    }
}
