//! Every answer that every forum query ever had in each world, and which of them a reply fits.

use std::collections::BTreeMap;

use super::writes::{Version, Writes};
use crate::model::{Edit, Query, Row, Shape, World, world_of};

/// A query's answers in one world, each with the version at which it began to hold.
type Runs = Vec<(Version, Vec<Row>)>;

pub struct Answers {
    worlds: Vec<BTreeMap<Query, Runs>>,
}

impl Answers {
    pub fn replay(writes: &Writes, shapes: &[Shape]) -> Self {
        let worlds = std::thread::scope(|scope| {
            let start = |(world, edits)| scope.spawn(move || replay(world, edits, shapes));
            let threads: Vec<_> =
                writes.edits.iter().map(Vec::as_slice).enumerate().map(start).collect();
            threads.into_iter().map(|thread| thread.join().expect("replay is total")).collect()
        });
        Self { worlds }
    }

    /// One world's share of a reply, or `None` if the query does not read that world.
    pub fn share<'a>(&'a self, world: usize, query: Query, rows: &'a [Row]) -> Option<Share<'a>> {
        let runs = self.worlds[world].get(&query.representative())?;
        let is_ours = |row: &&Row| {
            query.owner().is_some() || row.first().map_or(0, |&id| world_of(id)) == world
        };
        let is_full = rows.len() == query.shape.limit();
        Some(Share {
            shape: query.shape,
            runs,
            rows: rows.iter().filter(is_ours).collect(),
            boundary: rows.last().filter(|_| is_full).map(|row| query.shape.rank(row)),
        })
    }
}

fn replay(index: usize, writes: &[&[Edit]], shapes: &[Shape]) -> BTreeMap<Query, Runs> {
    let mut world = World::new(index);
    let mut answers: BTreeMap<Query, Runs> = shapes
        .iter()
        .flat_map(|shape| shape.queries())
        .filter(|query| query.owner().is_none_or(|owner| owner == index))
        .map(|query| (query, vec![(0, query.answer(&world))]))
        .collect();
    for (version, edits) in (1..).zip(writes) {
        world.apply(edits);
        for (query, runs) in &mut answers {
            if edits.iter().any(|edit| query.shape.reads(edit.record().table)) {
                let answer = query.answer(&world);
                if runs.last().is_none_or(|(_, last)| *last != answer) {
                    runs.push((version, answer));
                }
            }
        }
    }
    answers
}

pub struct Share<'a> {
    shape: Shape,
    runs: &'a Runs,
    rows: Vec<&'a Row>,
    /// The rank of the reply's last row, if the `LIMIT` may have cut rows off.
    boundary: Option<(i64, i64)>,
}

impl Share<'_> {
    /// The newest version up to `most` that explains the share.
    pub fn newest(&self, most: Version) -> Option<Version> {
        let run = (0..=self.run_of(most)).rev().find(|&run| self.fits(run))?;
        Some(self.runs.get(run + 1).map_or(most, |(next, _)| most.min(next - 1)))
    }

    /// The oldest version from `least` on that explains the share.
    pub fn oldest(&self, least: Version) -> Option<Version> {
        let run = (self.run_of(least)..self.runs.len()).find(|&run| self.fits(run))?;
        Some(least.max(self.runs[run].0))
    }

    pub fn expected(&self, version: Version) -> &[Row] {
        &self.runs[self.run_of(version)].1
    }

    fn run_of(&self, version: Version) -> usize {
        self.runs.partition_point(|(first, _)| *first <= version) - 1
    }

    /// The reply must hold the world's first rows, and may lack only those that the limit cut off.
    fn fits(&self, run: usize) -> bool {
        let answer = &self.runs[run].1;
        let Some((shown, hidden)) = answer.split_at_checked(self.rows.len()) else { return false };
        let is_cut_off = |row: &Row| self.boundary.is_some_and(|end| self.shape.rank(row) >= end);
        shown.iter().eq(self.rows.iter().copied()) && hidden.first().is_none_or(is_cut_off)
    }
}
