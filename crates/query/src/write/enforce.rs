//! What foreign keys add to a draft: the actions on children, and the checks of both sides.
//!
//! Children and parents meet at the parent's [anchor](super::link). A write that gives a child a reference
//! has an op there, which fails unless the parent exists, and which its shard remembers. A write that takes
//! a reference from a parent searches for the children at its epoch, and has an op there too, which fails if
//! anyone has referred to the parent since. So whichever comes second fails, and is drafted again.
//! Children never conflict with each other, nor with changes of the parent's other columns.
//!
//! As in PostgreSQL, this follows the whole statement, and what an action causes waits for its turn.
//!
//! Invariant: in any state in which a transaction's ops succeed, they leave no new orphan.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use tributary_schema::{Reaction, Table, TableId};
use tributary_value::{Expr, Row, SqlResult, Value, key};

use super::deferral::{Deferral, Deferrals, Duty, KeyName, Schedule};
use super::draft::{Assignments, Assurance, Draft, act_on};
use super::link::Link;
use super::{Size, Target};
use crate::exec::{Statement, fetch};
use crate::scalar::{pick, row_size};
use crate::tables::{Edit, Overlaid, Overlay, Tables, encoded_key};

/// What one statement, or one action, did to rows of a table that has foreign keys.
#[derive(Default)]
pub(crate) struct Changes {
    /// The rows that it updated or deleted, each with what it became.
    pub parents: Vec<(Row, Option<Row>)>,
    /// The rows that it wrote, each with what it was if it has kept its primary key. One that has moved
    /// counts as new, since a search for children may have missed it under both keys.
    pub children: Vec<(Row, Option<Row>)>,
}

/// The references that parents have given up, by their encodings, each with what its parent became.
type Vacated<'c> = BTreeMap<Vec<u8>, (Row, Option<&'c Row>)>;

/// The tables as a transaction has them, for reading twice over.
#[derive(Clone, Copy)]
pub(crate) struct Views<'a> {
    /// For the statement's own reads, of which the isolation level may keep evidence.
    pub witnessed: &'a Overlaid<'a>,
    /// For those of foreign keys, which have ops that check them at every level.
    pub plain: &'a Overlaid<'a>,
}

pub(crate) struct Enforcer<'a> {
    statement: &'a Statement<'a>,
    views: Views<'a>,
    assurance: Assurance,
    timings: Deferrals,
    /// Whether the statement is only a part of one, so that a child's parent may be yet to come.
    is_partial: bool,
    draft: Draft,
    /// The edits of `draft`.
    own: Overlay,
    size: Size,
    queue: VecDeque<(Arc<Target>, Changes)>,
    /// What is checked once all actions are done: the children that one of those may yet repair, and
    /// the deferred duties of a statement that is a transaction of its own.
    last: Vec<(KeyName, Duty)>,
    /// For [`Draft::searched_parents`], each once however many keys refer to it.
    searched: BTreeMap<(TableId, Vec<u8>), (Arc<Table>, Row)>,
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
        self.absorb(target, draft)?;
        while let Some((target, changes)) = self.queue.pop_front() {
            for link in &target.children {
                self.react(link, &changes.parents).await?;
            }
            for link in &target.parents {
                self.admit(link, &changes.children).await?;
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

    /// The guards on the rows of earlier statements say how this one found them, so they go first.
    fn finish(mut self) -> Draft {
        let guards = self.views.plain.take_guards();
        self.draft.counted.iter_mut().for_each(|at| *at += guards.len());
        self.draft.ops.splice(..0, guards);
        self.draft.searched_parents = self.searched.into_values().collect();
        self.draft
    }

    fn absorb(&mut self, target: Arc<Target>, mut draft: Draft) -> SqlResult<()> {
        self.size = self.size.plus(draft.size())?;
        self.own.apply(&draft.edits);
        self.queue.push_back((target, std::mem::take(&mut draft.changes)));
        self.draft.append(draft);
        Ok(())
    }

    /// The tables as the statement has left them so far. Its guards are to be added to the draft.
    fn tables(&self) -> Overlaid<'_> {
        Overlaid::new(self.views.plain, &self.own)
    }

    fn is_deferred(&self, link: &Link) -> bool {
        self.timings.is_deferred(&link.key_name(), link.rules.timing)
    }

    /// Has this statement check `duty`, or leaves it for `later`.
    async fn require(&mut self, link: &Link, duty: Duty, later: bool) -> SqlResult<()> {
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
        // What this finds needs no guards: the op that refers to a parent checks it again.
        let unguarded = self.views.plain.twin();
        for briefs in briefs.chunks(ROWS) {
            let children: Vec<Row> = briefs.iter().map(whole).collect();
            let tables = Overlaid::new(&unguarded, &self.own);
            let refer = |it: &Row| _ = referred.insert(key::encode(it), link.refer(it));
            let orphans = link.orphans_among(&children, &tables, refer).await?;
            drop(tables);
            self.check_gone(link, orphans.into_iter().map(|at| &children[at]).collect()).await?;
            self.statement.pace(briefs.len()).await?;
        }
        self.draft.ops.extend(referred.into_values());
        Ok(())
    }

    /// Fails unless these would-be orphans have since been deleted, or been given other references.
    async fn check_gone(&mut self, link: &Link, orphans: Vec<&Row>) -> SqlResult<()> {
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
        let guards = tables.take_guards();
        self.draft.ops.extend(guards);
        Ok(())
    }

    /// For the rows that may have ceased to be what children refer to.
    async fn react(&mut self, link: &Link, changed: &[(Row, Option<Row>)]) -> SqlResult<()> {
        let (mut deleted, mut updated) = (Vacated::new(), Vacated::new());
        for (old, new) in changed {
            let reference = pick(old, &link.referenced);
            let encoded = key::encode(&reference);
            // As in PostgreSQL, `1.0` to `1.00` is a change. It leaves no orphan, so only an action cares.
            let is_kept = |new: &Row| match link.rules.on_update {
                Reaction::NoAction => key::encode(&pick(new, &link.referenced)) == encoded,
                _ => pick(new, &link.referenced) == reference,
            };
            if !reference.iter().any(Value::is_null) && !new.as_ref().is_some_and(is_kept) {
                let vacated = if new.is_some() { &mut updated } else { &mut deleted };
                vacated.insert(encoded, (reference, new.as_ref()));
            }
        }
        for (vacated, reaction) in
            [(deleted, link.rules.on_delete), (updated, link.rules.on_update)]
        {
            let references: Vec<Row> = vacated.values().map(|it| it.0.clone()).collect();
            match reaction {
                _ if references.is_empty() => {}
                Reaction::NoAction => {
                    self.require(link, Duty::NoChildren(references), self.is_deferred(link)).await?
                }
                Reaction::Restrict => {
                    self.check_childless(link, references.iter().collect()).await?
                }
                Reaction::Cascade | Reaction::SetNull => self.act(link, &vacated, reaction).await?,
                Reaction::SetDefault => {
                    self.act(link, &vacated, reaction).await?;
                    // The default may be the very reference that has gone.
                    self.check_replaced(link, &references).await?;
                }
            }
        }
        Ok(())
    }

    /// Fails if one of `references` has a child, and no other parent has taken it over.
    async fn check_replaced(&mut self, link: &Link, references: &[Row]) -> SqlResult<()> {
        let distinct: BTreeMap<_, _> = references.iter().map(|it| (key::encode(it), it)).collect();
        let references: Vec<&Row> = distinct.into_values().collect();
        let unguarded = self.views.plain.twin();
        let exist = link.have_parents(&references, &Overlaid::new(&unguarded, &self.own)).await?;
        let mut lost = Vec::new();
        for (reference, exists) in references.into_iter().zip(exist) {
            if exists { self.draft.ops.push(link.refer(reference)) } else { lost.push(reference) }
        }
        self.check_childless(link, lost).await
    }

    async fn check_childless(&mut self, link: &Link, references: Vec<&Row>) -> SqlResult<()> {
        let Some(child) = self.children(link, &references, Some(1)).await?.pop() else {
            return Ok(());
        };
        // The error tells the client something, of which its level may want evidence.
        fetch(self.views.witnessed, &link.child, &[encoded_key(&link.child, &child)]).await?;
        Err(link.still_referenced(&link.reference_of(&child)?.unwrap_or_default()))
    }

    /// Searches for the children that have `references`, and has the write fail if there are new ones.
    async fn children(
        &mut self,
        link: &Link,
        references: &[&Row],
        limit: Option<i64>,
    ) -> SqlResult<Vec<Row>> {
        if references.is_empty() {
            return Ok(Vec::new());
        }
        let (tables, rel) = (self.tables(), link.children(references, limit));
        let rows = self.statement.query(&rel, &[], &tables as &dyn Tables).await?;
        Size::check(rows.len())?;
        let guards = tables.take_guards();
        self.draft.ops.extend(guards);
        for key in references.iter().map(|reference| link.anchor_key(reference)) {
            let anchor = (link.anchors.id, key::encode(&key));
            self.searched.entry(anchor).or_insert_with(|| (link.anchors.clone(), key));
        }
        Ok(rows)
    }

    async fn act(&mut self, link: &Link, vacated: &Vacated<'_>, how: Reaction) -> SqlResult<()> {
        let references: Vec<&Row> = vacated.values().map(|(reference, _)| reference).collect();
        let is_update = vacated.values().any(|(_, successor)| successor.is_some());
        // As in PostgreSQL, this fails whether there are children or not.
        let given = match how {
            Reaction::Cascade | Reaction::SetNull if is_update => &link.columns[..],
            Reaction::SetNull => &link.rules.set_on_delete,
            _ => &[],
        };
        given.iter().try_for_each(|it| self.statement.catalog.check_writable(&link.child, *it))?;
        let mut rows = Vec::new();
        for child in self.children(link, &references, None).await? {
            let reference = key::encode(&link.reference_of(&child)?.unwrap_or_default());
            let (_, parent) = vacated.get(&reference).expect("the child was found by it");
            rows.push((child, assignments(link, how, *parent)?));
        }
        if rows.is_empty() {
            return Ok(());
        }
        let target = Arc::new(Target::new(link.child.id, self.statement.catalog)?);
        let tables = self.tables();
        let draft =
            act_on(&target, (rows, &link.columns), self.statement, &tables, self.assurance).await?;
        drop(tables);
        self.absorb(target, draft)
    }
}

/// What an action does to a child of a parent whose `successor` is this.
fn assignments(link: &Link, how: Reaction, successor: Option<&Row>) -> SqlResult<Assignments> {
    let columns = if successor.is_some() { &link.columns } else { &link.rules.set_on_delete };
    let value = |column: usize| {
        let default = link.child.columns[column].default.clone();
        default.filter(|_| how == Reaction::SetDefault).unwrap_or(Expr::NULL)
    };
    match how {
        Reaction::Cascade => successor.map(|parent| link.follow(parent)).transpose(),
        _ => Ok(Some(columns.iter().map(|column| (*column, value(*column))).collect())),
    }
}
