//! Applying each request once, however often it is proposed.
//!
//! Invariant: a request is either run for the first time, answered from memory, or expired. What
//! is forgotten to keep this state bounded can only ever make a request expire.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tributary_epoch::{Epoch, Position};
use tributary_store::{Batch, Order, Reader, Result};

use super::layout::{Layout, Private, decode, encode};
use crate::{Failure, Op, Request, WriteResult};

/// Several boots of each node of a large cluster.
pub(super) const MAX_GATEWAYS: usize = 4096;
/// Of one gateway, which normally has a few requests open. An older one expires.
const MAX_ANSWERS: usize = 4096;

#[derive(Default)]
pub(super) struct Requests {
    gateways: BTreeMap<u64, KnownGateway>,
    /// The newest `issued` of any request whose gateway has been forgotten.
    pub forgotten: Option<Epoch>,
    unsaved: BTreeSet<u64>,
}

#[derive(Serialize, Deserialize)]
pub struct KnownGateway {
    id: u64,
    low_water: u64,
    /// Requests issued by this epoch may date from before the gateway was last forgotten.
    floor: Option<Epoch>,
    issued: Epoch,
    used: Position,
    /// Each is an encoded `(last_try, results)`.
    answers: BTreeMap<u64, Bytes>,
}

impl Requests {
    pub fn load(store: &dyn Reader, layout: &Layout, forgotten: Option<Epoch>) -> Result<Self> {
        let (range, mut stored) = (layout.gateways(), Vec::new());
        store.scan(&range.start, &range.end, Order::Forward, &mut |_, gateway| {
            stored.push(decode::<KnownGateway>(gateway).map(|gateway| (gateway.id, gateway)));
            ControlFlow::Continue(())
        })?;
        let gateways = stored.into_iter().collect::<Result<_>>()?;
        Ok(Self { gateways, forgotten, unsaved: BTreeSet::new() })
    }

    /// Calls `run` for those of the request's writes that have no final result yet.
    pub fn answer(
        &mut self,
        request: &Request,
        position: Position,
        mut run: impl FnMut(&[Op]) -> Result<WriteResult>,
    ) -> Result<Vec<WriteResult>> {
        let expired = || Ok(vec![Err(Failure::Expired); request.writes.len()]);
        let gateway = self.admit(request, position);
        let id = request.id;
        if id.sequence < gateway.low_water || Some(id.issued) <= gateway.floor {
            return expired();
        }
        let results = match gateway.answers.get(&id.sequence) {
            None => request.writes.iter().map(|ops| run(ops)).collect::<Result<Vec<_>>>()?,
            Some(answer) => {
                let (last_try, mut results): (bool, Vec<WriteResult>) = decode(answer)?;
                if results.len() != request.writes.len() {
                    return expired();
                } else if last_try {
                    return Ok(results);
                }
                for (ops, result) in request.writes.iter().zip(&mut results) {
                    if matches!(result, Err(Failure::Locked { .. })) {
                        *result = run(ops)?;
                    }
                }
                results
            }
        };
        gateway.answers.insert(id.sequence, encode(&(request.last_try, &results)));
        gateway.forget_below(request.low_water);
        Ok(results)
    }

    pub fn save(&mut self, layout: &Layout, batch: &mut Batch) {
        for id in std::mem::take(&mut self.unsaved) {
            let key = layout.private(Private::Gateway(id));
            match self.gateways.get(&id) {
                Some(gateway) => batch.put(key, encode(gateway)),
                None => batch.delete(key),
            }
        }
    }

    fn admit(&mut self, request: &Request, position: Position) -> &mut KnownGateway {
        let id = request.id.gateway;
        let floor = self.forgotten;
        if self.gateways.len() >= MAX_GATEWAYS && !self.gateways.contains_key(&id) {
            self.forget_idlest();
        }
        self.unsaved.insert(id);
        let gateway = self.gateways.entry(id).or_insert_with(|| KnownGateway {
            id,
            low_water: 0,
            floor,
            issued: Epoch(0),
            used: position,
            answers: BTreeMap::new(),
        });
        gateway.issued = gateway.issued.max(request.id.issued);
        gateway.used = position;
        gateway
    }

    fn forget_idlest(&mut self) {
        let idlest = self.gateways.values().min_by_key(|gateway| gateway.used);
        let (id, issued) = idlest.map(|it| (it.id, it.issued)).expect("the table is full");
        self.gateways.remove(&id);
        self.forgotten = self.forgotten.max(Some(issued));
        self.unsaved.insert(id);
    }
}

impl KnownGateway {
    fn forget_below(&mut self, low_water: u64) {
        self.low_water = self.low_water.max(low_water);
        while let Some((&oldest, _)) = self.answers.first_key_value()
            && (oldest < self.low_water || self.answers.len() > MAX_ANSWERS)
        {
            self.answers.pop_first();
            self.low_water = self.low_water.max(oldest.saturating_add(1));
        }
    }
}
