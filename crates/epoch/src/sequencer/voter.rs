//! Joins a voter's [register](crate::lease::register) to the network, and to its replica's word on terms and seats.
//!
//! Invariant: a node without an open replica answers nothing.

use std::sync::Arc;

use tokio::time::Instant;
use tributary_host::{Host, Responder};

use super::service::Sequencer;
use crate::Epoch;
use crate::lease::register::{Extend, Extension, Ground, Note, Plea, Promise, Roll, Settled};
use crate::relay::messages::NodeSet;

pub(super) fn serve(host: &Host, sequencer: &Arc<Sequencer>) {
    let this = sequencer.clone();
    host.on_request(move |_, promise, responder: Responder<Promise>| {
        responder.reply(this.note_promise(&promise));
    });
    let this = sequencer.clone();
    host.on_request(move |_, roll: Roll, responder| responder.reply(this.note_roll(roll)));
    let this = sequencer.clone();
    host.on_request(move |_, Settled(epoch), responder| {
        responder.reply(this.note_settled(epoch));
    });
    let this = sequencer.clone();
    host.on_request(move |_, Extend(pleas), responder| {
        responder.reply(this.extend_leases(&pleas));
    });
}

impl Sequencer {
    /// `None` unless this node is one of the roll's voters, and knows of no later root.
    pub(crate) fn note_roll(&self, roll: Roll) -> Option<Note> {
        let status = self.replica()?.status();
        self.leases.lock().note(roll, &status, Instant::now())
    }

    /// Those on the last roll that this node has noted.
    pub(crate) fn noted_holders(&self) -> Option<NodeSet> {
        self.leases.lock().holders().cloned()
    }

    /// `None` unless this node is a voter, and knows who may hold one.
    pub(crate) fn extend_leases(&self, pleas: &[Plea]) -> Option<Extension> {
        let status = self.replica()?.status();
        self.leases.lock().extend(pleas, &status, Instant::now())
    }

    /// `None` unless this node is a voter, and knows what it may have forgotten.
    pub(crate) fn note_settled(&self, epoch: Epoch) -> Option<Ground> {
        let status = self.replica().map(|group| group.status());
        self.leases.lock().ground(epoch, status.as_ref(), Instant::now())
    }

    /// Returns whether it has, as one of the promise's voters.
    pub(crate) fn note_promise(&self, promise: &Promise) -> bool {
        let status = self.replica().map(|group| group.status());
        status.is_some_and(|it| self.leases.lock().note_promise(promise, &it, Instant::now()))
    }
}
