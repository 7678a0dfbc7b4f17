//! Judges the reads and writes of `--foreign-keys`.
//!
//! Invariant: a read has to show only what was known to have happened before its *frontier*, which
//! is when the newest row that it shows was sent. Any later write that was not refused may show.

use std::collections::{BTreeMap, BTreeSet};

use super::History;
use crate::history::{Call, Micros, Reply, Request};
use crate::model::kin::{Change, Deed, Kin, LASTING, listed};
use crate::model::{NULL, Row, Shape};
use crate::report::{Promise, Report};

type Name = (Kin, i64);
const NEVER: Micros = Micros::MAX;

/// A write of one row, which took effect or may have.
#[derive(Clone, Copy)]
struct Act {
    /// The link that it leaves the row with, or none if it removes it.
    link: Option<i64>,
    sent: Micros,
    acknowledged: Micros,
}

struct Life {
    acts: Vec<Act>,
    sent: Micros,
    /// When a reply first showed that the row had been added, and that it was gone again.
    known: Micros,
    gone: Micros,
}

struct Read<'a> {
    call: &'a Call,
    links: BTreeMap<Name, i64>,
    frontier: Micros,
    is_of_everyone: bool,
}

impl Read<'_> {
    fn clan_with(&self, code: i64) -> Option<i64> {
        let mut clans = self.links.range(..(Kin::House, i64::MIN));
        clans.find(|(_, link)| **link == code).map(|((_, id), _)| *id)
    }
}

struct Lives(BTreeMap<Name, Life>);

pub fn check(history: &History, report: &mut Report) {
    let mut lives = Lives::of(history);
    let mut reads = Vec::from_iter(history.calls().filter_map(|it| lives.see(history, it, report)));
    reads.sort_by_key(|read| read.frontier);
    let mut coming = Vec::from_iter(lives.0.iter().map(|(name, life)| (life.known, *name)));
    coming.sort_unstable();
    let mut coming = coming.into_iter().peekable();
    let mut due = BTreeSet::new();
    for read in &reads {
        while let Some((_, name)) = coming.next_if(|(known, _)| *known < read.frontier) {
            due.insert(name);
        }
        due.retain(|name| lives.0[name].gone >= read.frontier);
        let is_missing = |name: &&Name| read.is_of_everyone && !read.links.contains_key(name);
        let missing = Vec::from_iter(due.iter().filter(is_missing).copied());
        let shown = read.links.iter().filter_map(|(name, link)| lives.wrong(read, *name, *link));
        let lost = missing.iter().filter_map(|name| lives.lost(read, *name));
        if let Some(why) = shown.chain(lost).next() {
            report.blame(Promise::ForeignKeys, read.call, why);
        }
        for name in missing {
            lives.0.entry(name).and_modify(|life| life.gone = life.gone.min(read.call.span.end));
        }
    }
    check_replies(history, reads.len(), report);
}

fn deeds<'a>(history: &History<'a>) -> impl Iterator<Item = (&'a Call, &'a [Deed])> {
    history.calls().filter_map(|call| match &call.request {
        Request::Deeds(deeds) => Some((call, &deeds[..])),
        _ => None,
    })
}

/// A cluster that refuses every child has no orphans either.
fn check_replies(history: &History, reads: usize, report: &mut Report) {
    let (mut done, mut rejected, mut tried) = (0, 0, 0);
    for (call, deeds) in deeds(history) {
        let is_safe = |deed: &Deed| match deed.change {
            Change::Add(link) | Change::Move(link) => link == LASTING,
            Change::Remove => deed.kin != Kin::Clan,
        };
        if call.reply == Reply::Rejected && deeds.iter().all(is_safe) {
            report.blame(Promise::ForeignKeys, call, "it could break no foreign key");
        }
        done += usize::from(matches!(call.reply, Reply::Rows(_)));
        rejected += usize::from(call.reply == Reply::Rejected);
        tried += 1;
    }
    if tried > 0 {
        let figures = format!("{done} writes and {rejected} rejections, of {tried}; {reads} reads");
        report.measure(Promise::ForeignKeys, figures);
    }
}

impl Lives {
    fn of(history: &History) -> Self {
        let founding = Act { link: Some(LASTING), sent: 0, acknowledged: 0 };
        let lasting = Life { acts: vec![founding], sent: 0, known: 0, gone: NEVER };
        let mut lives = BTreeMap::from([((Kin::Clan, LASTING), lasting)]);
        for (call, deeds) in deeds(history) {
            for (index, deed) in deeds.iter().enumerate() {
                let acknowledged = match &call.reply {
                    Reply::Rows(counts) if counts.concat().get(index) == Some(&0) => continue,
                    Reply::Refused | Reply::Rejected | Reply::AlreadyDone => continue,
                    Reply::Rows(_) => call.span.end,
                    _ => NEVER,
                };
                let unborn = || Life { acts: Vec::new(), sent: NEVER, known: NEVER, gone: NEVER };
                let life = lives.entry((deed.kin, deed.id)).or_insert_with(unborn);
                let (link, sent) = (deed.change.link(), call.span.start);
                life.acts.push(Act { link, sent, acknowledged });
                life.known = life.known.min(acknowledged);
                match deed.change {
                    Change::Add(_) => life.sent = sent,
                    Change::Remove => life.gone = life.gone.min(acknowledged),
                    Change::Move(_) => {}
                }
            }
        }
        Self(lives)
    }

    /// Takes a read apart, and notes that its rows exist.
    fn see<'a>(
        &mut self,
        history: &History,
        call: &'a Call,
        report: &mut Report,
    ) -> Option<Read<'a>> {
        let (Request::Read { query, .. }, Reply::Rows(rows)) = (&call.request, &call.reply) else {
            return None;
        };
        if !matches!(query.shape, Shape::Everyone | Shape::Family) {
            return None;
        }
        let was_sent = |(name, _): &(Name, i64)| {
            self.0.get(name).is_some_and(|life| life.sent <= call.span.end)
        };
        let links: BTreeMap<_, _> =
            rows.iter().filter_map(|row: &Row| listed(row)).filter(was_sent).collect();
        if links.len() < rows.len() {
            report.blame(Promise::ForeignKeys, call, "a row is repeated, or was never accepted");
            return None;
        }
        let mut frontier = if history.is_final(call) { call.span.start } else { 0 };
        for name in links.keys() {
            let life = self.0.get_mut(name)?;
            life.known = life.known.min(call.span.end);
            frontier = frontier.max(life.sent);
        }
        Some(Read { call, links, frontier, is_of_everyone: query.shape == Shape::Everyone })
    }

    /// The writes of a row that may be the last one that the read shows.
    fn latest(&self, read: &Read, name: Name) -> impl Iterator<Item = Act> {
        let acts = self.0[&name].acts.iter().copied();
        let settled = acts.clone().filter(|act| act.acknowledged < read.frontier);
        let (newest, end) = (settled.map(|act| act.sent).max().unwrap_or(0), read.call.span.end);
        acts.filter(move |act| act.acknowledged >= newest && act.sent <= end)
    }

    /// Whether the clan may have been the parent that a write gave to a child.
    fn may_have_taken(clan: &Life, child: Act) -> bool {
        let had_code = |act: &Act| act.link == child.link && act.sent <= child.acknowledged;
        clan.gone >= child.sent && clan.acts.iter().any(had_code)
    }

    /// Whether the read shows the delete of a parent that the row may have had by then.
    fn is_bereft(&self, read: &Read, name: Name) -> bool {
        let was_deleted = |(clan, life): &(&Name, &Life)| {
            let is_delete = |act: &Act| act.link.is_none() && act.sent <= read.call.span.end;
            life.acts.iter().any(is_delete) && !read.links.contains_key(clan)
        };
        self.latest(read, name).any(|act| match (name.0, act.link) {
            (Kin::Room, Some(house)) => !read.links.contains_key(&(Kin::House, house)),
            _ => (self.0.range(..(Kin::House, i64::MIN)).rev())
                .filter(|(_, clan)| act.link.is_some() && Self::may_have_taken(clan, act))
                .any(|clan| was_deleted(&clan)),
        })
    }

    /// Why the read may not show this row.
    fn wrong(&self, read: &Read, name @ (kin, _): Name, link: i64) -> Option<String> {
        let was_given = |act: Act| act.link == Some(link);
        let is_right = match (kin, read.clan_with(link)) {
            _ if self.0[&name].gone < read.frontier => return Some(format!("{name:?} is back")),
            (Kin::Guest, _) if link == NULL => self.is_bereft(read, name),
            (Kin::Room, _) if read.links.contains_key(&(Kin::House, link)) => {
                self.latest(read, name).any(was_given)
            }
            (Kin::Room, _) | (_, None) => return Some(format!("{name:?} is an orphan of {link}")),
            (Kin::Clan | Kin::Pledge, _) => self.latest(read, name).any(was_given),
            (_, Some(clan)) => self.latest(read, name).any(|act| {
                Self::may_have_taken(&self.0[&(Kin::Clan, clan)], act)
                    && (kin != Kin::Lien || was_given(act))
            }),
        };
        let link = if link == NULL { "null".into() } else { link.to_string() };
        (!is_right).then(|| format!("no write or cascade can have left {name:?} with {link}"))
    }

    /// Why the read may not lack this row, which had been added before its frontier.
    fn lost(&self, read: &Read, name @ (kin, _): Name) -> Option<String> {
        let is_excused = self.latest(read, name).any(|act| act.link.is_none())
            || (matches!(kin, Kin::House | Kin::Room) && self.is_bereft(read, name));
        (!is_excused).then(|| format!("{name:?} is gone, and no delete or cascade explains that"))
    }
}
