//! What happens to children when their parents are deleted, or change what is referred to.
//!
//! PostgreSQL runs all the keys of one row before the next row's, and it shows where two of them reach
//! the same child: a `RESTRICT` fails unless a cascade came first. Here each key searches once for all
//! rows, and the children are then dealt with in PostgreSQL's order. Actions on different children
//! commute, so they wait in a [`Wave`] until one of those is reached again.
//!
//! Invariant: each key meets each child as the earlier rows and keys have left it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tributary_schema::{Reaction, Strength, TableId, TableMode};
use tributary_value::{Expr, Row, SqlError, SqlResult, Value, key};

use super::change::{Assignments, act_on};
use super::deferral::Duty;
use super::enforce::Enforcer;
use super::link::Link;
use super::{Size, Target};
use crate::exec::fetch;
use crate::scalar::pick;
use crate::tables::encoded_key;

/// A row that has been updated, or deleted.
pub(super) struct Event {
    pub target: Arc<Target>,
    pub old: Row,
    pub new: Option<Row>,
}

/// A parent's table, a position among its keys, and whether the parent was updated.
type Trigger = (TableId, usize, bool);
/// A child, by the key that it had when the round began.
type ChildKey = (TableId, Vec<u8>);

/// The references that the parents of one [`Trigger`] have given up, by their encodings.
struct Vacated<'e> {
    link: &'e Link,
    reaction: Reaction,
    references: BTreeMap<Vec<u8>, Row>,
    children: BTreeMap<Vec<u8>, Vec<Row>>,
}

/// The actions of one round.
#[derive(Default)]
struct Wave {
    /// Those that have yet to be drafted, each with its turn.
    pending: BTreeMap<Trigger, Vec<(usize, Row, ChildKey, Assignments)>>,
    waiting: BTreeSet<ChildKey>,
    /// What the others have made of their children.
    changed: BTreeMap<ChildKey, Option<Row>>,
    caused: BTreeMap<usize, Event>,
    targets: BTreeMap<TableId, Arc<Target>>,
    turns: usize,
}

impl Event {
    /// Each key for which it gives up a reference, in order, with that reference.
    fn vacates(&self) -> impl Iterator<Item = (Trigger, &Link, Row)> {
        self.target.children.iter().enumerate().filter_map(|(at, link)| {
            let reference = pick(&self.old, &link.referenced);
            // As in PostgreSQL, `1.0` to `1.00` is a change. It leaves no orphan, so only an action cares.
            let is_kept = |new: &Row| match (link.rules.on_update, pick(new, &link.referenced)) {
                (Reaction::NoAction, new) => key::encode(&new) == key::encode(&reference),
                (_, new) => new == reference,
            };
            let stays =
                reference.iter().any(Value::is_null) || self.new.as_ref().is_some_and(is_kept);
            (!stays).then_some(((self.target.table.id, at, self.new.is_some()), link, reference))
        })
    }
}

fn acts(reaction: Reaction) -> bool {
    !matches!(reaction, Reaction::NoAction | Reaction::Restrict)
}

fn encoded_reference(link: &Link, child: &Row) -> SqlResult<Vec<u8>> {
    Ok(key::encode(&link.reference_of(child)?.unwrap_or_default()))
}

impl Enforcer<'_> {
    /// Runs one round, and returns the events of the next.
    pub(super) async fn react(&mut self, events: Vec<Event>) -> SqlResult<Vec<Event>> {
        let (found, mut wave) = (self.gather(&events).await?, Wave::default());
        for event in &events {
            for (trigger, _, reference) in event.vacates() {
                self.fire(&found, (trigger, key::encode(&reference)), event, &mut wave).await?;
            }
            self.statement.pace(1).await?;
        }
        self.flush(&found, &mut wave).await?;
        // The default may be the very reference that has gone.
        for it in found.into_values().filter(|it| it.reaction == Reaction::SetDefault) {
            self.check_replaced(it.link, &Vec::from_iter(it.references.into_values())).await?;
        }
        Ok(wave.caused.into_values().collect())
    }

    /// Finds the children that `events` concern now, and leaves the others' checks for later.
    async fn gather<'e>(
        &mut self,
        events: &'e [Event],
    ) -> SqlResult<BTreeMap<Trigger, Vacated<'e>>> {
        let mut found = BTreeMap::new();
        for (trigger @ (.., is_update), link, reference) in events.iter().flat_map(Event::vacates) {
            let reaction = if is_update { link.rules.on_update } else { link.rules.on_delete };
            let (references, children) = Default::default();
            let vacated =
                found.entry(trigger).or_insert(Vacated { link, reaction, references, children });
            vacated.references.insert(key::encode(&reference), reference);
        }
        let acting = found.values().filter(|it| acts(it.reaction));
        let written: BTreeSet<_> = acting.map(|it| it.link.child.id).collect();
        for ((.., is_update), vacated) in &mut found {
            let (link, mut references) =
                (vacated.link, Vec::from_iter(vacated.references.values()));
            let strength = match vacated.reaction {
                Reaction::NoAction if self.is_deferred(link) => {
                    let duty = Duty::NoChildren(references.into_iter().cloned().collect());
                    self.require(link, duty, true).await?;
                    continue;
                }
                Reaction::NoAction => {
                    references = self.unreplaced(link, references).await?;
                    Strength::KeyShare
                }
                Reaction::Restrict => Strength::KeyShare,
                how => self.check_action(link, how, *is_update)?,
            };
            // Any child fails the statement, unless an action may take it away first.
            let limit = (!written.contains(&link.child.id)).then_some(1);
            for child in self.children(link, &references, (limit, strength)).await? {
                vacated.children.entry(encoded_reference(link, &child)?).or_default().push(child);
            }
        }
        Ok(found)
    }

    /// As in PostgreSQL, this fails whether there are children or not. Returns how to lock those.
    fn check_action(&self, link: &Link, how: Reaction, is_update: bool) -> SqlResult<Strength> {
        let given = match how {
            Reaction::Cascade if !is_update => return Ok(Strength::Update),
            Reaction::Cascade | Reaction::SetNull if is_update => &link.columns[..],
            Reaction::SetNull => &link.rules.set_on_delete,
            _ => &[],
        };
        given.iter().try_for_each(|it| self.statement.catalog.check_writable(&link.child, *it))?;
        Ok(Strength::NoKeyUpdate)
    }

    /// Runs one key for one parent.
    async fn fire(
        &mut self,
        found: &BTreeMap<Trigger, Vacated<'_>>,
        (trigger, reference): (Trigger, Vec<u8>),
        parent: &Event,
        wave: &mut Wave,
    ) -> SqlResult<()> {
        let Vacated { link, reaction, children, .. } = &found[&trigger];
        for child in children.get(&reference).into_iter().flatten() {
            let key = (link.child.id, encoded_key(&link.child, child));
            if wave.waiting.contains(&key) {
                self.flush(found, wave).await?;
            }
            let now = wave.changed.get(&key).map_or(Some(child), Option::as_ref);
            let Some(child) = now.cloned() else { continue };
            if encoded_reference(link, &child)? != reference {
                continue;
            } else if !acts(*reaction) {
                return Err(self.restricted_by(link, &child).await?);
            }
            let set = assignments(link, *reaction, parent.new.as_ref())?;
            wave.turns += 1;
            wave.waiting.insert(key.clone());
            wave.pending.entry(trigger).or_default().push((wave.turns, child, key, set));
        }
        Ok(())
    }

    async fn flush(
        &mut self,
        found: &BTreeMap<Trigger, Vacated<'_>>,
        wave: &mut Wave,
    ) -> SqlResult<()> {
        wave.waiting.clear();
        for (trigger, actions) in std::mem::take(&mut wave.pending) {
            let link = found[&trigger].link;
            let target = match wave.targets.get(&link.child.id) {
                Some(target) => target.clone(),
                None => Arc::new(Target::new(link.child.id, self.statement.catalog)?),
            };
            wave.targets.insert(link.child.id, target.clone());
            let parts =
                actions.into_iter().map(|(turn, child, key, set)| ((turn, key), (child, set)));
            let (places, rows): (Vec<_>, Vec<_>) = parts.unzip();
            let (tables, rows) = (self.tables(), (rows, &link.columns[..]));
            let draft = act_on(&target, rows, self.statement, &tables, self.assurance).await?;
            for ((turn, key), (old, new)) in
                places.into_iter().zip(self.absorb(target.clone(), draft)?)
            {
                wave.changed.insert(key, new.clone());
                wave.caused.insert(turn, Event { target: target.clone(), old, new });
            }
        }
        Ok(())
    }

    /// Fails if one of `references` has a child, and no other parent has taken it over.
    pub(super) async fn check_replaced(
        &mut self,
        link: &Link,
        references: &[Row],
    ) -> SqlResult<()> {
        let distinct: BTreeMap<_, _> = references.iter().map(|it| (key::encode(it), it)).collect();
        let lost = self.unreplaced(link, distinct.into_values().collect()).await?;
        match self.children(link, &lost, (Some(1), Strength::KeyShare)).await?.pop() {
            Some(child) => Err(self.restricted_by(link, &child).await?),
            None => Ok(()),
        }
    }

    /// Those of `references` that no other parent has taken over.
    async fn unreplaced<'r>(
        &mut self,
        link: &Link,
        references: Vec<&'r Row>,
    ) -> SqlResult<Vec<&'r Row>> {
        let (exist, mut lost) = (link.have_parents(&references, &self.tables()).await?, Vec::new());
        for (reference, exists) in references.into_iter().zip(exist) {
            if exists { self.draft.ops.push(link.refer(reference)) } else { lost.push(reference) }
        }
        Ok(lost)
    }

    /// The error tells the client something, of which its level may want evidence.
    async fn restricted_by(&self, link: &Link, child: &Row) -> SqlResult<SqlError> {
        fetch(self.views.witnessed, &link.child, &[encoded_key(&link.child, child)]).await?;
        Ok(link.still_referenced(&link.reference_of(child)?.unwrap_or_default()))
    }

    /// Searches for the children that have `references`, and locks them. There can be no new ones while the
    /// anchors are locked, and otherwise the write fails if there are.
    async fn children(
        &mut self,
        link: &Link,
        references: &[&Row],
        (limit, strength): (Option<i64>, Strength),
    ) -> SqlResult<Vec<Row>> {
        if references.is_empty() {
            return Ok(Vec::new());
        }
        for key in references.iter().map(|reference| link.anchor_key(reference)) {
            let anchor = (link.anchors.id, key::encode(&key));
            self.searched.entry(anchor).or_insert_with(|| (link.anchors.clone(), key));
        }
        let (child, rel, locking) =
            (&link.child, link.children(references, limit), self.statement.locking());
        if let Some(locking) = locking {
            let writes = strength > Strength::KeyShare;
            let mode = if writes { TableMode::RowExclusive } else { TableMode::RowShare };
            locking.lock_linked(child, mode).await?;
        }
        loop {
            let epoch =
                locking.map(|it| if it.follows_changes() { it.epoch() } else { it.found_at });
            let mut rows = self.statement.query(&rel, &[], &self.tables()).await?;
            Size::check(rows.len())?;
            rows.sort_by_cached_key(|row| encoded_key(child, row));
            let (Some(locking), Some(epoch)) = (locking, epoch) else { return Ok(rows) };
            let is_stored = |row: &&Row| !self.own.hides(child.id, &encoded_key(child, row));
            let stored: Vec<&Row> = rows.iter().filter(is_stored).collect();
            let keys: Vec<_> = stored.iter().map(|row| encoded_key(child, row)).collect();
            locking.lock_in(child, &keys, strength).await?;
            if locking.changes_to(child, stored, (strength, epoch)).await?.is_empty() {
                return Ok(rows);
            }
        }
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
