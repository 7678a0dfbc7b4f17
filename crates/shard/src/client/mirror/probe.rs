//! Reading mirrors: this node's own, and for other slices its pod's.
//!
//! Invariant: whatever a mirror answers comes with its label, and whatever none answers promptly is
//! left for the shards.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use tributary_epoch::Epoch;
use tributary_host::{self as host, Address, Responder};
use tributary_schema::{SourceId, Window};
use tributary_value::key;

use super::copy::{Label, Unanswered};
use super::{MOST_ROLLED, Mirror, Mirrors};
use crate::client::Fetcher;
use crate::{KeyRange, ReadClass};

#[derive(Serialize, Deserialize)]
struct Probe {
    source: SourceId,
    epoch: Epoch,
    ranges: Vec<KeyRange>,
    class: ReadClass,
}

impl host::Message for Probe {
    const NAME: &str = "mirror.probe";
    const LANE: host::Lane = host::Lane::Reads;
}

impl host::Request for Probe {
    /// The label, the windows, and the positions of those that are not answers.
    type Response = Option<(Label, Vec<Window>, Vec<usize>)>;
}

/// What mirrors or excerpts have made of some ranges.
pub struct Probed {
    pub windows: Vec<Window>,
    /// The positions of the windows that were filled in at another epoch, each with its label.
    pub elsewhen: Vec<(usize, Epoch)>,
    /// And of those that were not filled in.
    pub open: SmallVec<[usize; 8]>,
}

impl Probed {
    /// With so many ranges, all open.
    pub fn nothing(count: usize) -> Self {
        Self {
            windows: vec![Window::default(); count],
            elsewhen: Vec::new(),
            open: (0..count).collect(),
        }
    }
}

/// Asks mirrors, here and in the pod.
#[derive(Clone, Copy)]
pub struct Prober<'a> {
    pub fetcher: &'a Fetcher,
    pub mirrors: &'a Mirrors,
}

impl Prober<'_> {
    /// Asks this node's own slice.
    pub fn probe(
        &self,
        mirror: &Mirror,
        epoch: Epoch,
        ranges: &[KeyRange],
        class: ReadClass,
    ) -> Probed {
        let mut windows: Vec<_> = ranges.iter().map(|_| Window::default()).collect();
        let (label, open) = self.read_copy(mirror, epoch, ranges, &mut windows, class);
        let answered = (0..ranges.len()).filter(|slot| open.binary_search(slot).is_err());
        let elsewhen = answered.filter_map(|slot| elsewhen(label, epoch, ranges, slot)).collect();
        Probed { windows, elsewhen, open }
    }

    /// Returns the label, and the positions of the windows that it did not fill in, in order.
    fn read_copy(
        &self,
        mirror: &Mirror,
        epoch: Epoch,
        ranges: &[KeyRange],
        windows: &mut [Window],
        class: ReadClass,
    ) -> (Label, SmallVec<[usize; 8]>) {
        let hashes: SmallVec<[u32; 64]> = ranges.iter().map(hash_of).collect();
        let copy = mirror.copy.read();
        let label = copy.label;
        if label.behind.0.abs_diff(epoch.0) > MOST_ROLLED {
            return (label, (0..ranges.len()).collect());
        }
        let Unanswered { slots, corrupt } = copy.look_up(ranges, &hashes, windows);
        drop(copy);
        for number in corrupt {
            let mut copy = mirror.copy.write();
            self.mirrors.meters.corrupt.add(copy.block(number).is_some().into());
            copy.set(number, None);
        }
        let answered = ranges.len() - slots.len();
        self.mirrors.meters.lookups.add(answered as u64);
        self.fetcher.service.count_lookups(class, answered);
        (label, slots)
    }

    /// Asks the holders of other slices for what is still open.
    pub async fn probe_pod(
        &self,
        (source, mirror): (SourceId, &Mirror),
        epoch: Epoch,
        ranges: &[KeyRange],
        class: ReadClass,
        probed: &mut Probed,
    ) {
        let mut slices = BTreeMap::<usize, Vec<usize>>::new();
        for slot in std::mem::take(&mut probed.open) {
            slices.entry(mirror.layout.slice_of(hash_of(&ranges[slot]))).or_default().push(slot);
        }
        let Fetcher { host, health, .. } = self.fetcher;
        let ask = async |(slice, slots): (&usize, &Vec<usize>)| {
            let holder = self.holder(mirror, *slice, slots.iter().map(|slot| &ranges[*slot]))?;
            let ranges = slots.iter().map(|slot| ranges[*slot].clone()).collect();
            let reply = health
                .call_promptly(host, &holder, Probe { source, epoch, ranges, class })
                .await??;
            (reply.1.len() == slots.len()).then_some(reply)
        };
        let mut asking = Vec::with_capacity(slices.len());
        for slice in &slices {
            asking.push(ask(slice));
        }
        for (slots, reply) in slices.values().zip(join_all(asking).await) {
            let Some((label, windows, open)) = reply else {
                probed.open.extend_from_slice(slots);
                continue;
            };
            for (at, (slot, window)) in slots.iter().zip(windows).enumerate() {
                if open.binary_search(&at).is_ok() {
                    probed.open.push(*slot);
                } else {
                    probed.windows[*slot] = window;
                    probed.elsewhen.extend(elsewhen(label, epoch, ranges, *slot));
                }
            }
        }
    }

    /// Whom to ask for some ranges of a slice. Nobody, if replicas here have them all.
    fn holder<'a>(
        &self,
        mirror: &Mirror,
        slice: usize,
        mut ranges: impl Iterator<Item = &'a KeyRange>,
    ) -> Option<Address> {
        let membership = self.fetcher.cluster.membership();
        let is_here = |range| self.fetcher.service.has_replica(membership.shard_of(hash_of(range)));
        if slice == mirror.pod.own && mirror.is_kept || ranges.all(is_here) {
            return None;
        }
        let holders = mirror
            .pod
            .holders(slice)
            .iter()
            .filter(|it| membership.is_live(**it) && !membership.is_slow(**it));
        let mut holders = holders.filter_map(|holder| membership.address(*holder));
        holders.find(|holder| !self.fetcher.health.is_suspect(holder)).cloned()
    }
}

/// An item of [`Probed::elsewhen`], unless the range at `slot` was read at `epoch`.
fn elsewhen(
    label: Label,
    epoch: Epoch,
    ranges: &[KeyRange],
    slot: usize,
) -> Option<(usize, Epoch)> {
    let exact_at =
        if label.frontier == 0 { label.behind } else { label.of(hash_of(&ranges[slot])) };
    (exact_at != epoch).then_some((slot, exact_at))
}

fn hash_of(range: &KeyRange) -> u32 {
    key::shard_hash_encoded(&range.key)
}

/// A probe costs less than the task that it would take to put it off.
pub(super) fn answer_probes(fetcher: Arc<Fetcher>, mirrors: Arc<Mirrors>) {
    fetcher.host.clone().on_request(move |_, probe: Probe, responder: Responder<Probe>| {
        let Probe { source, epoch, ranges, class } = probe;
        responder.reply(mirrors.of(source).map(|mirror| {
            let mut windows = vec![Window::default(); ranges.len()];
            let (label, open) = Prober { fetcher: &fetcher, mirrors: &mirrors }.read_copy(
                &mirror,
                epoch,
                &ranges,
                &mut windows,
                class,
            );
            (label, windows, open.to_vec())
        }));
    });
}
