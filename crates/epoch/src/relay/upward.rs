//! What a relay hears from its children, and passes on towards the root: parcels, *done* and attendance.
//!
//! Invariant: nothing goes round a cycle for ever. Parcels count their hops, and only a rise is passed on at once.

use std::time::Duration;

use tokio::time::Instant;
use tributary_host::Address;

use super::messages::{Account, Attendance, Hops, News, Parcel, Up};
use super::muster::Through;
use super::pace::HEAVY_BYTES;
use super::{Output, Relay};
use crate::{Epoch, NodeId};

const MAX_HOPS: Hops = 12;

/// What was last passed on of the subtree.
#[derive(Default)]
pub(super) struct Told {
    pub done: Epoch,
    /// How many nodes that covered.
    covered: u32,
    /// At the root, whose look at an account visits every node.
    account: Account,
    schema: Option<Epoch>,
    /// What the next message has to say at once.
    has_seconded: bool,
    through: Option<Through>,
    /// The attendance for the next heartbeat has gone already, with a message that left just before.
    pub is_roll_called: bool,
    /// How many nodes were in its attendance when that was last looked at.
    enrolled: u32,
}

impl Relay {
    /// Sends a parcel towards the sequencer, or drops it if there is no way there.
    pub fn send(&mut self, parcel: Parcel, now: Instant) {
        self.carry(0, parcel, now);
        self.pass_up(false, now);
    }

    pub fn receive(&mut self, address: &Address, up: Up, now: Instant) {
        match up {
            Up::Probe => self.reply(address, now),
            Up::Leave(child) => self.children.remove(child),
            Up::Heavy(hops, parcel) => self.carry(hops.saturating_add(1), parcel, now),
            Up::News(mut news) => {
                if self.children.hear(address, &mut news, now) {
                    self.in_transit.forget_sent();
                    self.reply(address, now);
                }
                for (hops, parcel) in news.parcels {
                    self.carry(hops.saturating_add(1), parcel, now);
                }
                if self.leading {
                    let is_news = news.settled > self.pulse.settled;
                    self.outputs.extend(is_news.then_some(Output::Seconded(news.settled)));
                    news.through.into_iter().for_each(|it| self.hear_through(news.from, it, now));
                }
            }
        }
        self.pass_up(false, now);
    }

    /// The root's motion has settled that epoch, by this node's note of it.
    pub fn second(&mut self, epoch: Epoch, now: Instant) {
        self.pulse.settled = self.pulse.settled.max(epoch);
        self.told.has_seconded = true;
        self.pass_up(false, now);
    }

    /// Returns whether a tick has begun in which this node has to say when it is [through](muster).
    pub fn begin_tick(&mut self, now: Instant) -> bool {
        self.cluster_tick().is_some_and(|tick| self.muster.begin(self.me, tick, now))
    }

    /// None of this node's shards has a proposal in flight.
    pub fn end_tick(&mut self, now: Instant) {
        let through = self.cluster_tick().and_then(|tick| self.muster.end(self.me, tick, now));
        let Some(through) = through else { return };
        match self.leading {
            true => self.hear_through(self.me, through, now),
            false => self.told.through = Some(through),
        }
        self.pass_up(false, now);
    }

    fn hear_through(&mut self, node: NodeId, through: Through, now: Instant) {
        if self.cluster_tick().is_some_and(|tick| self.muster.hear(node, through, tick, now)) {
            self.hold.close(now);
        }
    }

    fn carry(&mut self, hops: Hops, parcel: Parcel, now: Instant) {
        if !self.leading {
            let parent = self.parents.current().filter(|_| hops < MAX_HOPS && self.in_touch(now));
            let Some((_, parent)) = parent else { return };
            if matches!(&parcel, Parcel::Report(it, _) if it.report.weight() >= HEAVY_BYTES) {
                return self.outputs.push(Output::Up(parent.clone(), Up::Heavy(hops, parcel)));
            }
        }
        if let (true, Parcel::Report(_, demand)) = (self.leading, &parcel) {
            self.metronome.count(demand.writes);
            // In a small cluster an extra epoch costs less than making writes wait for the next tick.
            let is_large = self.is_large();
            if let Some(tick) = self.metronome.tick()
                && (is_large || !demand.is_contested)
            {
                return self.hold.add_report((hops, parcel), tick, is_large, now);
            }
        }
        if let Some(tick) = self.cluster_tick().filter(|_| !self.leading)
            && matches!(parcel, Parcel::Ingested(..) | Parcel::Load(..))
        {
            return self.hold.add_passenger((hops, parcel), now + tick.period);
        }
        let period = self
            .cluster_tick()
            .map_or(Duration::ZERO, |it| it.period)
            .max(self.configured_period());
        let gap = if self.leading || hops == 0 { Duration::ZERO } else { period / 4 };
        self.hold.add_loose((hops, parcel), gap, now);
    }

    /// The newest epoch that every read in the subtree shows, but for nodes that are late or excused.
    fn account(&mut self, now: Instant) -> Account {
        self.pace.pass_overdue(self.grace(), now);
        if self.is_excused {
            return self.children.account(self.at.newest, self.patience(), now);
        }
        let mut account = self.children.account(self.shown(), self.patience(), now);
        account.covers.insert(self.me);
        account
    }

    /// A node that is out of touch stays out of attendance, so that it is marked down even if its own
    /// messages get through.
    pub(super) fn attendance(&self, now: Instant) -> Attendance {
        if !self.in_touch(now) {
            return Attendance::nobody(self.at.schema);
        }
        let mut attendance =
            Attendance::of(self.me, self.at.schema, self.pace.standard(), self.tempo.own);
        self.children.rolls().for_each(|other| attendance.merge(other));
        attendance
    }

    /// A node that is back in touch is close to being marked down, and cannot wait for a heartbeat
    /// at each level. Each node counts once, so this ends even while the tree holds a cycle.
    fn has_roll_grown(&mut self, now: Instant) -> bool {
        if !self.children.take_has_new_roll() && self.in_touch(now) == (self.told.enrolled > 0) {
            return false;
        }
        let enrolled = self.attendance(now).count();
        std::mem::replace(&mut self.told.enrolled, enrolled) < enrolled
    }

    /// Whether a message that leaves now is the last of a busy cluster's before the heartbeat, and can stand for that.
    fn calls_roll_early(&mut self, now: Instant) -> bool {
        let is_near = self.metronome.tick().is_some_and(|it| now + it.period > self.next_heartbeat);
        is_near && !std::mem::replace(&mut self.told.is_roll_called, true)
    }

    /// Passes on what has changed, or with `heartbeat` everything.
    pub(super) fn pass_up(&mut self, heartbeat: bool, now: Instant) {
        let account = self.account(now);
        let schema = self
            .children
            .rolls()
            .map(|attendance| attendance.schema)
            .fold(self.at.schema, Epoch::min);
        let reached = (account.done, account.covers.count());
        let progressed = reached > (self.told.done, self.told.covered);
        if progressed {
            (self.told.done, self.told.covered) = reached;
        }
        // A fall can wait for a heartbeat. If it did not, two values could chase each other round a cycle.
        let is_early = progressed && self.calls_roll_early(now);
        let call_roll =
            self.has_roll_grown(now) || heartbeat || is_early || self.told.schema < Some(schema);
        let attendance = call_roll.then(|| self.attendance(now));
        self.told.schema = Some(schema);
        if self.leading {
            self.outputs.extend(self.hold.closing_after(now).map(Output::Closed));
            let parcels = Vec::from_iter(self.hold.take(now).into_iter().map(|(_, parcel)| parcel));
            self.outputs.extend((!parcels.is_empty()).then_some(Output::Parcels(parcels)));
            if let Some(attendance) = attendance {
                self.pulse.lateness = attendance.standard.usual().as_micros() as u32;
                self.pulse.queueing = attendance.strain.queueing();
                self.outputs.push(Output::Attendance(attendance));
            }
            if heartbeat || account != self.told.account {
                self.told.account.clone_from(&account);
                self.outputs.push(Output::Account(account));
            }
            return;
        }
        let through = self.told.through.take();
        let is_due = std::mem::take(&mut self.told.has_seconded)
            || through.is_some()
            || self.hold.due().is_some_and(|due| due <= now);
        if progressed || call_roll || is_due {
            self.send_up(account, (attendance, through), now);
        }
    }

    fn send_up(
        &mut self,
        account: Account,
        (attendance, through): (Option<Attendance>, Option<Through>),
        now: Instant,
    ) {
        let (is_excused, parcels) =
            (self.is_excused && self.children.is_empty(), self.hold.take(now));
        let Some((parent, echo)) = self.parents.echo(now) else { return };
        let (from, height, settled) = (self.me, self.children.height(), self.pulse.settled);
        let news =
            News { from, account, settled, through, height, is_excused, echo, attendance, parcels };
        self.outputs.push(Output::Up(parent, Up::News(news)));
    }
}

#[cfg(test)]
mod tests {
    use super::super::messages::Pulse;
    use super::super::parents::Parent;
    use super::super::tempo::Strain;
    use super::*;
    use crate::state::State;
    use crate::{ClusterTime, Config};

    fn news(from: NodeId, schema: u64) -> Up {
        let attendance =
            Some(Attendance::of(from, Epoch(schema), Default::default(), Strain::default()));
        let (account, parcels) = (Account::default(), Vec::new());
        Up::News(News {
            from,
            account,
            settled: Epoch(0),
            through: None,
            height: 0,
            is_excused: false,
            echo: None,
            attendance,
            parcels,
        })
    }

    #[test]
    fn two_nodes_that_take_each_other_for_parents_fall_silent() {
        let (now, address) = (Instant::now(), Address::new("other:1"));
        let pulse = Pulse::first(1, NodeId(3), ClusterTime(0));
        let mut relays = [(1, 2), (2, 1)].map(|(me, other)| {
            let (config, state) = (Config::default(), State::default());
            let mut relay = Relay::new(NodeId(me), &config, &state, pulse, now);
            let (id, address) = (NodeId(other), address.clone());
            relay.parents.replace(Some(Parent::new(id, address, 1, now)));
            relay.at.schema = Epoch(9);
            relay
        });
        let mut mail = vec![news(NodeId(2), 4), news(NodeId(2), 5)];
        for turn in 0..20 {
            let relay = &mut relays[turn % 2];
            mail.drain(..).for_each(|up| relay.receive(&address, up, now));
            mail.extend(relay.outputs().filter_map(|output| match output {
                Output::Up(_, up) => Some(up),
                _ => None,
            }));
        }
        assert!(mail.is_empty(), "{mail:?}");
    }
}
