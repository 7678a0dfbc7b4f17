//! What an engine asks for: Quillhouse's traffic, or a part of it that a scenario needs.

use rand::Rng;
use rand::seq::IndexedRandom;

use crate::job::{Query, Read, WRITE_SHARE, Write, weighted};
use crate::model::Model;

pub struct Mix {
    pub write_share: f64,
    pub reads: Reads,
    /// If there are any, every write is a vote on one of these threads.
    pub voted_on: Vec<i64>,
    /// Whether a refused read is tried again. A write always is.
    pub patient: bool,
    /// Whether each refusal that is tried again is noted, with its key and time.
    pub notes_refusals: bool,
    /// Whether write-to-visible is measured, which adds reads and writes of its own.
    pub probed: bool,
    /// Requests go to so many of the first nodes. The rest are for the probes, and for connections that are lost.
    pub near: usize,
}

pub enum Reads {
    Zipf,
    /// Every key of a query is as likely as any other, so most are cold.
    Uniform,
    Among(Vec<Read>),
}

impl Mix {
    pub const QUILLHOUSE: Mix = Mix {
        write_share: WRITE_SHARE,
        reads: Reads::Zipf,
        voted_on: Vec::new(),
        patient: true,
        notes_refusals: false,
        probed: true,
        near: usize::MAX,
    };

    pub const fn reading(reads: Reads) -> Mix {
        Mix {
            near: usize::MAX,
            write_share: 0.0,
            reads,
            voted_on: Vec::new(),
            patient: true,
            notes_refusals: false,
            probed: false,
        }
    }

    /// `None` if the next request is a write.
    pub(super) fn read(
        &self,
        Model { data, keys, .. }: &Model,
        rng: &mut impl Rng,
    ) -> Option<Read> {
        if rng.random_bool(self.write_share) {
            return None;
        }
        match &self.reads {
            Reads::Zipf => Some(keys.read(data, rng)),
            Reads::Among(reads) => reads.choose(rng).copied(),
            Reads::Uniform => {
                let query = weighted(rng, &Query::MIX);
                Some(Read { query, key: query.key(data, rng.random_range(0..query.keys(data))) })
            }
        }
    }

    pub(super) fn write(&self, model: &Model, rng: &mut impl Rng) -> Write {
        let Some(&thread) = self.voted_on.choose(rng) else { return model.choose(rng) };
        let vote = Write::Vote { thread, user: model.new_id() };
        model.claim(&vote);
        vote
    }
}
