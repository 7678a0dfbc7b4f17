//! What foreign keys add to a draft: the actions on children, and the checks of both sides.
//!
//! Children and parents meet at the parent's [anchor](super::link). A write that gives a child a reference
//! has an op there, which fails unless the parent exists, and which its shard remembers. A write that takes
//! a reference from a parent searches for the children at its epoch, and has an op there too, which fails if
//! anyone has referred to the parent since. So whichever comes second fails, and is drafted again under locks.
//! In a transaction the two wait for each other instead, since the child locks its parent `FOR KEY SHARE`.
//! Children never conflict with each other, nor with changes of the parent's other columns.
//!
//! As in PostgreSQL, this follows the whole statement, and what an action causes waits for the next round.
//! [`react`](super::react) has the parents' side.
//!
//! Invariant: in any state in which a transaction's ops succeed, they leave no new orphan.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tributary_schema::{Strength, Table, TableId, TableMode};
use tributary_value::{Row, SqlResult, Value, key};

use super::deferral::{Deferral, Deferrals, Duty, KeyName, Schedule};
use super::draft::{Assurance, Draft};
use super::link::Link;
use super::react::Event;
use super::{Size, Target};
use crate::exec::{Statement, fetch};
use crate::locks::Locking;
use crate::scalar::{pick, row_size};
use crate::tables::{Edit, Overlaid, Overlay, encoded_key};

/// Rows, each with another version of it.
pub(super) type Versions = Vec<(Row, Option<Row>)>;

/// What one statement, or one action, did to rows of a table that has foreign keys.
#[derive(Default)]
pub(crate) struct Changes {
    /// The rows that it updated or deleted, each with what it became.
    pub parents: Versions,
    /// The rows that it wrote, each with what it was if it has kept its primary key. One that has moved
    /// counts as new, since a search for children may have missed it under both keys.
    pub children: Versions,
}

/// The tables as a transaction has them, for reading twice over.
#[derive(Clone, Copy)]
pub(crate) struct Views<'a> {
    /// For the statement's own reads, of which the isolation level may keep evidence.
    pub witnessed: &'a Overlaid<'a>,
    /// For those of foreign keys, which have locks or ops that check them at every level. Under
    /// `READ COMMITTED` it shows the last writes of all that has been locked.
    pub plain: &'a Overlaid<'a>,
}

pub(crate) struct Enforcer<'a> {
    pub(super) statement: &'a Statement<'a>,
    pub(super) views: Views<'a>,
    pub(super) assurance: Assurance,
    timings: Deferrals,
    /// Whether the statement is only a part of one, so that a child's parent may be yet to come.
    is_partial: bool,
    pub(super) draft: Draft,
    /// The edits of `draft`.
    pub(super) own: Overlay,
    size: Size,
    /// The children that have been written, and that the next round is to check.
    queue: Vec<(Arc<Target>, Versions)>,
    /// What is checked once all actions are done: the children that one of those may yet repair, and
    /// the deferred duties of a statement that is a transaction of its own.
    last: Vec<(KeyName, Duty)>,
    /// For [`Draft::searched_parents`], each once however many keys refer to it.
    pub(super) searched: BTreeMap<(TableId, Vec<u8>), (Arc<Table>, Row)>,
}

impl<'a> Enforcer<'a> {
    pub fn new(statement: &'a Statement<'a>, views: Views<'a>, assurance: Assurance) -> Self {
        let timings = views.plain.deferrals().rescheduled(None);
        let (draft, own, size, queue, last, searched) = Default::default();
        Self {
            statement,
            views,
            assurance,
            timings,
            is_partial: false,
            draft,
            own,
            size,
            queue,
            last,
            searched,
        }
    }

    /// Adds to the `draft` of a statement all that follows from it.
    pub async fn follow(
        mut self,
        target: Arc<Target>,
        draft: Draft,
        is_partial: bool,
    ) -> SqlResult<Draft> {
        self.is_partial = is_partial;
        let changed = self.absorb(target.clone(), draft)?.into_iter();
        let mut events =
            Vec::from_iter(changed.map(|(old, new)| Event { target: target.clone(), old, new }));
        // PostgreSQL takes rows as they lie in its heap, which is most often in this order.
        events.sort_by_cached_key(|event| encoded_key(&target.table, &event.old));
        while !self.queue.is_empty() {
            let written = std::mem::take(&mut self.queue);
            events = Box::pin(self.react(events)).await?;
            for (target, children) in written {
                for link in &target.parents {
                    self.admit(link, &children).await?;
                }
            }
        }
        for (name, duty) in std::mem::take(&mut self.last) {
            let key =
                self.statement.catalog.foreign_key(name.0, &name.1).expect("it was just used");
            self.check(&Link::new(key, self.statement.catalog)?, &duty).await?;
        }
        Ok(self.finish())
    }

    /// Checks the duties that are not deferred, once `schedule` has had its say.
    pub async fn discharge(mut self, schedule: Option<&Schedule>) -> SqlResult<Draft> {
        let (catalog, deferrals) = (self.statement.catalog, self.views.plain.deferrals());
        let (timings, mut done) = (deferrals.rescheduled(schedule), Vec::new());
        for (owner, duty) in deferrals.owed() {
            let name = &owner.name;
            if let Some(key) = catalog.foreign_key(name.0, &name.1) {
                if timings.is_deferred(name, key.rules.timing) {
                    continue;
                }
                let link = Link::new(key, catalog)?;
                if link.owner() == *owner {
                    self.check(&link, duty).await?;
                }
            }
            done.push(name.clone());
        }
        let edits = schedule.cloned().map(Deferral::Reschedule).into_iter();
        self.draft.edits.extend(edits.chain([Deferral::Discharge(done)]).map(Edit::Defer));
        Ok(self.finish())
    }

    fn finish(mut self) -> Draft {
        self.draft.searched_parents = self.searched.into_values().collect();
        self.draft
    }

    /// Returns the rows that `draft` has updated or deleted, each with what it became.
    pub(super) fn absorb(&mut self, target: Arc<Target>, mut draft: Draft) -> SqlResult<Versions> {
        self.size = self.size.plus(draft.size())?;
        self.own.apply(&draft.edits);
        let Changes { parents, children } = std::mem::take(&mut draft.changes);
        self.queue.push((target, children));
        self.draft.append(draft);
        Ok(parents)
    }

    /// The tables as the statement has left them so far.
    pub(super) fn tables(&self) -> Overlaid<'_> {
        Overlaid::new(self.views.plain, &self.own)
    }

    pub(super) fn is_deferred(&self, link: &Link) -> bool {
        self.timings.is_deferred(&link.key_name(), link.rules.timing)
    }

    /// Has this statement check `duty`, or leaves it for `later`.
    pub(super) async fn require(&mut self, link: &Link, duty: Duty, later: bool) -> SqlResult<()> {
        let (Duty::Parents(rows) | Duty::NoChildren(rows)) = &duty;
        if rows.is_empty() {
            return Ok(());
        } else if !later && !self.may_be_repaired(link, &duty) {
            return self.check(link, &duty).await;
        } else if !later || self.assurance == Assurance::FromReplies {
            self.last.push((link.key_name(), duty));
            return Ok(());
        }
        self.draft.keep(rows.iter().map(|row| row_size(row)).sum());
        let owed = Deferral::Owe(link.owner(), duty);
        self.draft.edits.push(Edit::Defer(owed));
        Ok(())
    }

    /// Whether an action has written the children's table since, and what that causes is yet to come.
    fn may_be_repaired(&self, link: &Link, duty: &Duty) -> bool {
        matches!(duty, Duty::Parents(_))
            && self.queue.iter().any(|(target, _)| target.table.id == link.child.id)
    }

    async fn check(&mut self, link: &Link, duty: &Duty) -> SqlResult<()> {
        match duty {
            Duty::Parents(children) => self.check_parents(link, children).await,
            Duty::NoChildren(references) => self.check_replaced(link, references).await,
        }
    }

    /// For the rows that have come to refer to something.
    async fn admit(&mut self, link: &Link, written: &[(Row, Option<Row>)]) -> SqlResult<()> {
        let values = |row: &Row| key::encode(link.columns.iter().map(|column| &row[*column]));
        let is_news = |(new, old): &&(Row, Option<Row>)| {
            old.as_ref().is_none_or(|old| values(old) != values(new))
                && link.reference_of(new) != Ok(None)
        };
        let brief = |(row, _): &(Row, _)| [pick(row, &link.child.key), pick(row, &link.columns)];
        let children = written.iter().filter(is_news).map(|it| brief(it).concat()).collect();
        self.require(link, Duty::Parents(children), self.is_partial || self.is_deferred(link)).await
    }

    async fn check_parents(&mut self, link: &Link, briefs: &[Row]) -> SqlResult<()> {
        /// So that wide tables take little memory.
        const ROWS: usize = 4096;
        let (child, mut referred) = (&link.child, BTreeMap::new());
        let whole = |brief: &Row| {
            let mut row = vec![Value::Null; child.columns.len()];
            let columns = child.key.iter().chain(&link.columns);
            columns.zip(brief).for_each(|(column, value)| row[*column] = value.clone());
            row
        };
        for briefs in briefs.chunks(ROWS) {
            let children: Vec<Row> = briefs.iter().map(whole).collect();
            if let Some(locking) = self.statement.locking() {
                Box::pin(self.lock_parents(locking, link, &children)).await?;
            }
            let tables = self.tables();
            let refer = |it: &Row| _ = referred.insert(key::encode(it), link.refer(it));
            let orphans = link.orphans_among(&children, &tables, refer).await?;
            self.check_gone(link, orphans.into_iter().map(|at| &children[at]).collect()).await?;
            self.statement.pace(briefs.len()).await?;
        }
        self.draft.ops.extend(referred.into_values());
        Ok(())
    }

    /// Locks the parents of `children` `FOR KEY SHARE`. Like anyone else, it locks a row before its claim.
    async fn lock_parents(
        &self,
        locking: &Locking<'_>,
        link: &Link,
        children: &[Row],
    ) -> SqlResult<()> {
        let references = children.iter().filter_map(|child| link.reference_of(child).ok()?);
        let anchors: BTreeSet<_> =
            references.map(|it| key::encode(&link.anchor_key(&it))).collect();
        let anchors = Vec::from_iter(anchors);
        if !anchors.is_empty() {
            locking.lock_linked(&link.parent, TableMode::RowShare).await?;
        }
        if link.anchors.id != link.parent.id {
            self.lock_claimants(locking, link, &anchors).await?;
        }
        locking.lock_in(&link.anchors, &anchors, Strength::KeyShare).await?;
        if !locking.follows_changes() {
            let found = fetch(&self.tables(), &link.anchors, &anchors).await?;
            let since = (Strength::KeyShare, locking.found_at);
            locking
                .changes_to(&link.anchors, &Vec::from_iter(found.into_iter().flatten()), since)
                .await?;
        }
        Ok(())
    }

    /// A claim may pass to another row while the first is waited for.
    async fn lock_claimants(
        &self,
        locking: &Locking<'_>,
        link: &Link,
        claims: &[Vec<u8>],
    ) -> SqlResult<()> {
        let (mut locked, claimant) =
            (Vec::new(), |claim: Row| key::encode(&claim[link.anchors.key.len()..]));
        loop {
            let claims = fetch(&self.tables(), &link.anchors, claims).await?;
            let parents: Vec<_> = claims.into_iter().flatten().map(claimant).collect();
            if parents == locked {
                return Ok(());
            }
            locking.lock_in(&link.parent, &parents, Strength::KeyShare).await?;
            locked = parents;
        }
    }

    /// Fails unless these would-be orphans have since been deleted, or been given other references.
    async fn check_gone(&self, link: &Link, orphans: Vec<&Row>) -> SqlResult<()> {
        let keys: Vec<_> = orphans.iter().map(|row| encoded_key(&link.child, row)).collect();
        let (tables, values) = (self.tables(), |row: &Row| key::encode(&pick(row, &link.columns)));
        for (orphan, now) in orphans.into_iter().zip(fetch(&tables, &link.child, &keys).await?) {
            if now.is_some_and(|now| values(&now) == values(orphan)) {
                // The error tells the client something, of which its level may want evidence.
                if let Some(reference) = link.reference_of(orphan)? {
                    link.have_parents(&[&reference], self.views.witnessed).await?;
                }
                return Err(link.orphaned(orphan));
            }
        }
        Ok(())
    }
}
