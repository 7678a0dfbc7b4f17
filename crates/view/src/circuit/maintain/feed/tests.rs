//! The feed against a list of every change, under random readers, late pulls and losses.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering::SeqCst;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tributary_shard::KeyChanges;

use super::*;
use crate::circuit::maintain::routes::raise;

const SOURCE: SourceId = SourceId(1);
const KEYS: u64 = 3;
const LONGEST: usize = 4;

fn changed(changes: &mut Changes, hash: KeyHash, epoch: Epoch) {
    changes.add(
        hash,
        epoch,
        KeyChanges { source: SOURCE, key: Default::default(), changes: Vec::new() },
    );
}

struct Reader {
    hash: KeyHash,
    exact_at: Epoch,
    /// A member of the key's crowd has none.
    cursors: Option<Cursors>,
}

/// Each epoch is a step, and changes a key once at most.
struct World {
    feed: Feed,
    now: Epoch,
    readers: Vec<Reader>,
    pulls: Vec<Delivery>,
    all: BTreeSet<(KeyHash, Epoch)>,
    lost: BTreeSet<(KeyHash, Epoch)>,
}

impl World {
    fn step(&mut self, dice: &mut StdRng) {
        let (start, mut changes) = (self.now, Changes::default());
        self.now.0 += 1;
        let hash = KeyHash(dice.random_range(0..KEYS));
        self.all.insert((hash, self.now));
        match dice.random_range(0..20) {
            0 => _ = (changes.lost_keys.insert((SOURCE, hash)), self.lost.insert((hash, self.now))),
            1..4 => {
                changes.late_keys.insert((SOURCE, hash));
                let (names, mut pulled) = (changes.late_keys.clone(), Changes::default());
                changed(&mut pulled, hash, self.now);
                self.pulls.push(Delivery {
                    run: Run::CURRENT,
                    through: self.now,
                    names,
                    changes: pulled,
                });
            }
            _ => changed(&mut changes, hash, self.now),
        }
        let news = News::new(Run::CURRENT, self.now, &changes);
        for reader in &mut self.readers {
            if let Some(cursors) = &mut reader.cursors {
                assert_eq!(
                    self.feed.follow(cursors, &news, reader.hash, start),
                    reader.hash == hash
                );
            }
        }
        raise(self.feed.hear(&news));
    }

    fn end_pull(&mut self, dice: &mut StdRng) {
        let mut pull = self.pulls.swap_remove(dice.random_range(0..self.pulls.len()));
        if dice.random_ratio(1, 5) {
            self.lost.extend(pull.names.iter().map(|(_, hash)| (*hash, pull.through)));
            pull.changes = Changes { lost_keys: pull.names.clone(), ..Changes::default() };
        }
        self.feed.deliver(&pull);
    }

    fn add(&mut self, hash: KeyHash, is_member: bool) {
        if is_member {
            self.feed.join_crowd(hash);
        }
        self.readers.push(Reader {
            hash,
            exact_at: self.now,
            cursors: (!is_member).then(Cursors::default),
        });
    }

    /// Checks what a reader would be given. Unless it has to wait, it then leaves.
    fn catch_up(&mut self, at: usize) -> Standing {
        let Reader { hash, exact_at, ref cursors } = self.readers[at];
        let after = (hash, Epoch(exact_at.0 + 1))..=(hash, Epoch(u64::MAX));
        let missed = Vec::from_iter(self.all.range(after.clone()).map(|it| it.1));
        let member = vec![((Run::CURRENT, hash), exact_at)];
        let places = cursors.as_ref().map_or(member, |it| it.iter().collect());
        let standing = self.feed.standing(places.iter().copied(), |_| true);
        let is_late = |it: &Delivery| it.through > exact_at && it.names.contains(&(SOURCE, hash));
        if cursors.is_none() {
            assert_eq!(
                self.feed.signal(hash).unwrap().load(SeqCst) > exact_at.0,
                !missed.is_empty()
            );
        }
        let is_outrun = cursors.is_none() && missed.len() > LONGEST && standing == Standing::Gone;
        let expected = match () {
            () if is_outrun || self.lost.range(after).next().is_some() => Standing::Gone,
            () if self.pulls.iter().any(is_late) => Standing::NotYet,
            () => Standing::Known,
        };
        assert_eq!(standing, expected);
        if standing == Standing::Known {
            let read = self.feed.read(places.into_iter()).into_sorted();
            assert_eq!(Vec::from_iter(read.iter().map(|(_, (epoch, _))| *epoch)), missed);
        }
        if standing != Standing::NotYet {
            self.remove(at);
        }
        standing
    }

    fn remove(&mut self, at: usize) {
        match self.readers.swap_remove(at) {
            Reader { cursors: Some(cursors), .. } => self.feed.release(cursors),
            Reader { hash, .. } => self.feed.leave_crowd(hash),
        }
    }
}

#[test]
fn every_reader_gets_each_change_once_or_is_told_why_not() {
    let mut seen = BTreeSet::new();
    for seed in 0..300 {
        let (readers, pulls, all, lost) = Default::default();
        let mut world =
            World { feed: Feed::new(LONGEST), now: Epoch(0), readers, pulls, all, lost };
        let dice = &mut StdRng::seed_from_u64(seed);
        for _ in 0..300 {
            match dice.random_range(0..10) {
                0 | 1 => world.add(KeyHash(dice.random_range(0..KEYS)), dice.random()),
                2 if !world.pulls.is_empty() => world.end_pull(dice),
                3 | 4 if !world.readers.is_empty() => {
                    seen.insert(world.catch_up(dice.random_range(0..world.readers.len())));
                }
                _ => world.step(dice),
            }
        }
        (0..world.readers.len()).for_each(|_| world.remove(0));
        assert_eq!(
            (world.feed.bytes(), world.feed.holes, world.feed.logs.len()),
            (0, 0, 0),
            "seed {seed}"
        );
    }
    assert_eq!(seen.len(), 3);
}

#[test]
fn what_newcomers_have_missed_costs_no_other_reader() {
    let (mut feed, hash) = (Feed::new(LONGEST), KeyHash(7));
    let (mut parked, mut newcomer, mut known) = <(Cursors, Cursors, Changes)>::default();
    changed(&mut known, hash, Epoch(5));
    let lost = Changes { lost_keys: [(SOURCE, hash)].into_iter().collect(), ..Changes::default() };
    for (cursors, run, changes) in
        [(&mut parked, Run::CURRENT, &known), (&mut newcomer, feed.new_run(), &lost)]
    {
        let news = News::new(run, Epoch(5), changes);
        assert!(feed.follow(cursors, &news, hash, Epoch(4)));
        feed.hear(&news);
    }
    assert_eq!(feed.standing(parked.iter(), |_| true), Standing::Known);
    assert_eq!(feed.standing(newcomer.iter(), |_| true), Standing::Gone);
    assert_eq!(feed.standing(newcomer.iter(), |source| source != SOURCE), Standing::Known);
}

#[test]
fn a_change_is_held_once_however_many_are_behind_it() {
    let (mut feed, hash, mut changes) = (Feed::new(LONGEST), KeyHash(7), Changes::default());
    changes.add(
        hash,
        Epoch(1),
        KeyChanges { source: SOURCE, key: vec![0; 1 << 20].into(), changes: Vec::new() },
    );
    let news = News::new(Run::CURRENT, Epoch(1), &changes);
    (0..100).for_each(|_| _ = feed.follow(&mut Cursors::default(), &news, hash, Epoch(0)));
    feed.hear(&news);
    assert!((1 << 20..2 << 20).contains(&feed.bytes()));
}
