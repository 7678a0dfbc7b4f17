//! Lets the commits that queue for one hot row go as a single write.
//!
//! A write that spans shards holds its locks until an epoch decides it, so a hot row admits only
//! one in every few epochs. While this node has such a write under way, the commits that would meet
//! its locks wait here instead, and then leave together, one's ops after another's.
//!
//! Invariant: a commit shares a convoy's success or doubt, but never its failure. If a convoy of
//! several has certainly had no effect, each of them goes alone.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout_at};
use tributary_schema::Catalog;
use tributary_shard::{Op, Verb, WriteError, Written};

use crate::Engine;
use crate::write::Size;

/// Past this, a commit goes alone.
const MAX_WAITING: usize = 256;
/// A convoy has the earliest deadline of its members, so one with less time than this goes alone.
const MIN_TIME: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Convoys(Mutex<Lines>);

#[derive(Default)]
struct Lines {
    /// The line that has a write under way on each shard hash.
    by_hash: BTreeMap<u32, u64>,
    /// A line is named by the ticket of the commit that started it.
    waiting: BTreeMap<u64, Vec<Member>>,
    last_ticket: u64,
}

struct Member {
    ticket: u64,
    ops: Vec<Op>,
    hashes: BTreeSet<u32>,
    deadline: Instant,
    /// Dropping it tells the member to go alone.
    reply: oneshot::Sender<Written>,
}

impl Lines {
    /// Gives up the hashes of the last convoy, and takes those of the next, which may be empty.
    fn next_convoy(&mut self, line: u64, held: &mut Vec<u32>) -> Vec<Member> {
        for hash in held.drain(..) {
            self.by_hash.remove(&hash);
        }
        let mut members = self.waiting.remove(&line).unwrap_or_default();
        members.retain(|member| member.deadline >= Instant::now() + MIN_TIME);
        if !members.is_empty() {
            self.occupy(line, &members, held);
        }
        members
    }

    fn occupy(&mut self, line: u64, members: &[Member], held: &mut Vec<u32>) {
        self.waiting.insert(line, Vec::new());
        for &hash in members.iter().flat_map(|member| &member.hashes) {
            self.by_hash.entry(hash).or_insert_with(|| {
                held.push(hash);
                line
            });
        }
    }

    /// Whether the member was still waiting.
    fn leave(&mut self, line: u64, ticket: u64) -> bool {
        let Some(members) = self.waiting.get_mut(&line) else { return false };
        members.extract_if(.., |member| member.ticket == ticket).count() > 0
    }
}

impl Engine {
    /// Like [`Engine::send`], but in company if that saves waiting for locks.
    pub(crate) async fn commit(
        &self,
        catalog: &Catalog,
        ops: Vec<Op>,
        deadline: Instant,
    ) -> Written {
        if let Some(hashes) = self.shareable_hashes(catalog, &ops)
            && let Some(written) = self.travel(ops.clone(), hashes, deadline).await
        {
            return written;
        }
        let mut hold = None;
        if let Err(why) = self.holdings().resize(&mut hold, Size::of(&ops).footprint()) {
            return WriteError::Refused(why).into();
        }
        self.send(catalog, ops, deadline).await
    }

    /// For a small write that spans shards: the hashes of which it has pinned nothing, so that it
    /// is likely to succeed after another write to them.
    fn shareable_hashes(&self, catalog: &Catalog, ops: &[Op]) -> Option<BTreeSet<u32>> {
        if ops.len() < 2 || !Size::of(ops).is_small() {
            return None;
        }
        let (mut all, mut pinned) = (BTreeSet::new(), BTreeSet::new());
        for op in ops {
            let hash = op.shard_hash(catalog.tables.get(&op.table)?)?;
            all.insert(hash);
            let pins = !op.is_referring()
                && matches!(op.verb, Verb::Read { .. } | Verb::Swap { .. } | Verb::Vacate { .. });
            pinned.extend(pins.then_some(hash));
        }
        // A shard owns a range of hashes.
        let membership = self.cluster().membership();
        let spans = membership.shard_of(*all.first()?) != membership.shard_of(*all.last()?);
        Some(&all - &pinned).filter(|hashes| spans && !hashes.is_empty())
    }

    /// `None` if the ops have had no effect, and should be sent alone.
    async fn travel(
        &self,
        ops: Vec<Op>,
        hashes: BTreeSet<u32>,
        deadline: Instant,
    ) -> Option<Written> {
        let (reply, mut answer) = oneshot::channel();
        let (line, ticket) = self.enlist(Member { ticket: 0, ops, hashes, deadline, reply })?;
        match timeout_at(deadline, &mut answer).await {
            Ok(answer) => answer.ok(),
            Err(_) if self.convoys().0.lock().leave(line, ticket) => None,
            // It has left, in a convoy that ends by now as well.
            Err(_) => answer.await.ok(),
        }
    }

    /// Joins the line that holds one of the member's hashes, or starts one. Returns the line and
    /// the member's ticket, unless the line is full.
    fn enlist(&self, mut member: Member) -> Option<(u64, u64)> {
        let mut lines = self.convoys().0.lock();
        lines.last_ticket += 1;
        let ticket = lines.last_ticket;
        member.ticket = ticket;
        if let Some(&line) = member.hashes.iter().find_map(|hash| lines.by_hash.get(hash)) {
            let members = lines.waiting.get_mut(&line).filter(|it| it.len() < MAX_WAITING)?;
            members.push(member);
            return Some((line, ticket));
        }
        let (mut members, mut held, engine) = (vec![member], Vec::new(), self.clone());
        lines.occupy(ticket, &members, &mut held);
        drop(lines);
        self.host().spawn(async move {
            while !members.is_empty() {
                engine.depart(members).await;
                members = engine.convoys().0.lock().next_convoy(ticket, &mut held);
            }
        });
        Some((ticket, ticket))
    }

    async fn depart(&self, mut members: Vec<Member>) {
        let catalog = self.cluster().catalog();
        leave_out_rivals(&mut members, &catalog);
        let Some(deadline) = members.iter().map(|member| member.deadline).min() else { return };
        let (mut ops, mut shares) = (Vec::new(), Vec::new());
        for member in members {
            // A member must not go alone if this task dies while the write may yet commit.
            shares.push((member.ops.len(), Pledge(Some(member.reply))));
            ops.extend(member.ops);
        }
        let Written { mut result, commit } = self.send(&catalog, ops, deadline).await;
        let alone = shares.len() == 1;
        for (count, pledge) in shares {
            let result = match &mut result {
                Ok(replies) => Some(Ok(replies.drain(..count).collect())),
                Err(error) => (alone || *error == WriteError::Unknown).then(|| Err(error.clone())),
            };
            pledge.keep(result.map(|result| Written { result, commit }));
        }
    }
}

/// A convoy is one write, so no shard would hold what one member does to a row against another. One
/// that watches a row which an earlier one may disturb goes alone instead.
fn leave_out_rivals(members: &mut Vec<Member>, catalog: &Catalog) {
    let rows = |op: &Op| (op.table, catalog.tables.get(&op.table).and_then(|it| op.shard_hash(it)));
    let mut done = BTreeSet::new();
    members.retain(|Member { ops, .. }| {
        let is_disturbed = |op: &Op| {
            op.watch()
                .is_some_and(|(_, by)| by.and_graver().any(|it| done.contains(&(rows(op), it))))
        };
        if ops.iter().any(is_disturbed) {
            return false;
        }
        done.extend(ops.iter().filter_map(|op| Some((rows(op), op.disturbance(true)?))));
        true
    });
}

/// The answer that is owed to a member whose ops have been sent. Unless told, it does not know.
struct Pledge(Option<oneshot::Sender<Written>>);

impl Pledge {
    fn keep(mut self, written: Option<Written>) {
        if let (Some(reply), Some(written)) = (self.0.take(), written) {
            // The session may have ended.
            let _ = reply.send(written);
        }
    }
}

impl Drop for Pledge {
    fn drop(&mut self) {
        if let Some(reply) = self.0.take() {
            let _ = reply.send(Written { result: Err(WriteError::Unknown), commit: None });
        }
    }
}
