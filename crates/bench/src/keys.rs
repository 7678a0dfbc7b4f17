//! Which keys are asked for: Zipf ranks, scattered over the ids, with a hot set that drifts.
//!
//! The hot set is a function of the seed and the wall clock, so that generators on several
//! machines agree on it without talking.

use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result};
use rand::Rng;
use rand_distr::Zipf;

use crate::data::Data;
use crate::job::{Query, Read, weighted};
use crate::random::{Shuffle, below, hash};

const HOT_KEYS: u64 = 1000;
const DRIFT_SECONDS: u64 = 10;
/// One hot key in this many is replaced at each drift.
const DRIFT_ONE_IN: u64 = 10;

/// How many times the hot set has drifted.
#[derive(Clone, Copy)]
pub struct Season(u64);

impl Season {
    pub fn now() -> Season {
        Season::at(unix_micros() as u64 / 1_000_000)
    }

    pub fn at(seconds: u64) -> Season {
        Season(seconds / DRIFT_SECONDS)
    }
}

pub fn unix_micros() -> i64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_micros() as i64
}

/// The popularity of the indexes `0..len`.
struct Ranking {
    seed: u64,
    len: u64,
    zipf: Zipf<f64>,
    scatter: Shuffle,
}

impl Ranking {
    fn new(seed: u64, len: u64, exponent: f64) -> Result<Ranking> {
        let zipf = Zipf::new(len as f64, exponent).context("--zipf must not be negative")?;
        Ok(Ranking { seed, len, zipf, scatter: Shuffle::new(seed, len) })
    }

    fn draw(&self, rng: &mut impl Rng) -> u64 {
        (rng.sample(self.zipf) as u64).clamp(1, self.len) - 1
    }

    /// A hot rank borrows a key from the colder half, and takes another every tenth season.
    fn at(&self, rank: u64, season: Season) -> u64 {
        if rank >= HOT_KEYS.min(self.len / 10) {
            return self.scatter.apply(rank % self.len);
        }
        let tenure = (season.0 + rank) / DRIFT_ONE_IN;
        self.scatter.apply(self.len - 1 - below(hash(hash(self.seed, rank), tenure), self.len / 2))
    }
}

pub struct Keys {
    threads: Ranking,
    users: Ranking,
    boards: Ranking,
}

impl Keys {
    pub fn new(data: &Data, exponent: f64) -> Result<Keys> {
        let ranking = |salt, len| Ranking::new(hash(!data.seed, salt), len, exponent);
        Ok(Keys {
            threads: ranking(0, data.threads)?,
            users: ranking(1, data.active)?,
            boards: ranking(2, data.boards)?,
        })
    }

    fn ranking(&self, query: Query) -> Option<&Ranking> {
        match query {
            Query::VoteCount | Query::CommentPage => Some(&self.threads),
            Query::Feed => Some(&self.users),
            Query::TopThreads => Some(&self.boards),
            Query::FrontPage => None,
        }
    }

    /// The query's key of this rank, where 0 is the hottest.
    pub fn ranked(&self, data: &Data, query: Query, rank: u64, season: Season) -> i64 {
        let index = self.ranking(query).map_or(0, |ranking| ranking.at(rank, season));
        query.key(data, index)
    }

    pub fn draw(&self, data: &Data, query: Query, rng: &mut impl Rng) -> i64 {
        self.draw_in(Season::now(), data, query, rng)
    }

    pub fn draw_in(&self, season: Season, data: &Data, query: Query, rng: &mut impl Rng) -> i64 {
        let rank = self.ranking(query).map_or(0, |ranking| ranking.draw(rng));
        self.ranked(data, query, rank, season)
    }

    pub fn read(&self, data: &Data, rng: &mut impl Rng) -> Read {
        let query = weighted(rng, &Query::MIX);
        Read { query, key: self.draw(data, query, rng) }
    }
}

impl Query {
    /// How many keys the load reads.
    pub fn keys(self, data: &Data) -> u64 {
        [data.threads, data.threads, data.active, data.boards, 1][self as usize]
    }

    /// One of the `0..keys` keys.
    pub fn key(self, data: &Data, index: u64) -> i64 {
        if self == Query::Feed { data.active_user(index) } else { index as i64 + 1 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_season_replaces_a_tenth_of_the_hot_keys() {
        let ranking = Ranking::new(1, 5_000_000, 1.15).unwrap();
        for season in 0..12 {
            let moved = |rank: &u64| {
                ranking.at(*rank, Season(season)) != ranking.at(*rank, Season(season + 1))
            };
            assert_eq!((0..3000).filter(moved).count(), 100);
        }
    }
}
