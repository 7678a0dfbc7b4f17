//! The clients of `--traps`.
//!
//! Invariant: no fault begins until each kind of trap has gone through once, so whether a short
//! run has done enough does not depend on luck.

mod bags;
mod caches;
mod constraints;
mod searches;

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::{Client, Load, upstream};
use crate::history::Route;
use crate::model::traps::{Bag, CARTS, TEAMS, Trap};
use crate::model::{Query, Shape};

const WARMING: Duration = Duration::from_secs(120);

/// Held by a client until it has first done what it is for.
pub(super) type Untried = Option<Arc<()>>;

impl Load {
    pub(super) fn set_traps(&self, tasks: &mut JoinSet<()>, mut client: impl FnMut() -> Client) {
        let (untried, nodes) = (|| Some(self.untried.clone()), self.targets().len());
        for trap in &self.extras.traps {
            match trap {
                Trap::Migrate => {
                    tasks.spawn(bags::mover(client(), untried()));
                    for _ in 0..3 {
                        tasks.spawn(bags::poster(client(), Bag::Letters, untried()));
                    }
                }
                Trap::Truncate => {
                    tasks.spawn(bags::recounter(client(), untried()));
                    for _ in 0..2 {
                        tasks.spawn(bags::poster(client(), Bag::Postings, untried()));
                    }
                }
                Trap::Rename => {
                    tasks.spawn(caches::renamer(client(), untried()));
                    for stumbles in [true, false, false] {
                        tasks.spawn(caches::shopper(client(), stumbles, untried()));
                    }
                }
                Trap::Search => {
                    for slot in 0..nodes {
                        tasks.spawn(searches::searcher(client(), slot, untried()));
                    }
                }
                Trap::Sum => {
                    for payer in 0..TEAMS * caches::PAYERS_PER_TEAM {
                        tasks.spawn(caches::payer(client(), payer % TEAMS, untried()));
                    }
                    for share in 0..caches::COLLECTORS {
                        tasks.spawn(caches::collector(client(), share, untried()));
                    }
                }
                Trap::Constrain => {
                    tasks.spawn(constraints::mason(client(), untried()));
                    tasks.spawn(constraints::upserter(client()));
                }
                Trap::Large => {
                    tasks.spawn(caches::bulk_writer(client(), untried()));
                    for _ in 0..nodes {
                        tasks.spawn(upstream::bulk_reader(client()));
                    }
                }
            }
        }
    }

    pub async fn await_traps(&self) -> Result<()> {
        let poll = async {
            while Arc::strong_count(&self.untried) > 1 {
                sleep(Duration::from_millis(50)).await;
            }
        };
        timeout(WARMING, poll).await.context("each trap to go through once, with no fault")
    }

    pub fn has_trap(&self, trap: Trap) -> bool {
        self.extras.traps.contains(&trap)
    }

    /// What shows the state of the traps' tables, without a cache.
    pub fn trap_queries(&self) -> Vec<Query> {
        let whole = |bag| [Shape::Bag(bag), Shape::Contents(bag)].map(Shape::queries).concat();
        let queries = |trap: &Trap| match trap {
            Trap::Migrate => whole(Bag::Letters),
            Trap::Truncate => whole(Bag::Postings),
            Trap::Rename => vec![Shape::Cart.of(0)],
            Trap::Sum => vec![Shape::Owed.of(0)],
            Trap::Large => vec![Query { shape: Shape::Bulk, key: None }],
            Trap::Search | Trap::Constrain => Vec::new(),
        };
        self.extras.traps.iter().flat_map(queries).collect()
    }

    /// The final reads of one node. The nodes share out the cached keys, which are very many.
    pub(super) fn final_trap_reads(&self, node: usize) -> Vec<(Query, Route)> {
        let targets = self.targets();
        let slot = targets.iter().position(|target| target.node == node).unwrap_or(0);
        let all = [(Trap::Rename, Shape::Cart, CARTS), (Trap::Sum, Shape::Owed, self.debtors)];
        let share = |(_, shape, keys): (Trap, Shape, i64)| {
            (slot as i64..keys)
                .step_by(targets.len())
                .map(move |key| (shape.of(key), Route::Cached))
        };
        let cached = all.into_iter().filter(|(trap, ..)| self.has_trap(*trap)).flat_map(share);
        cached.chain(self.trap_queries().into_iter().map(|it| (it, Route::Uncached))).collect()
    }
}
