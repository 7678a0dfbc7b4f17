//! Telling a sequencer that is being rebuilt where a shard stands.
//!
//! Invariant: findings come from a leader that has committed an entry since it was asked, so they
//! have every write that the shard had acknowledged by then.

use tributary_epoch::{Audit, Findings, Transaction, TransactionId};
use tributary_host::Host;
use tributary_replica::Group;

use crate::{Command, Reader, ShardMachine};

/// `None` if the replica does not lead.
pub(super) async fn audit(
    host: &Host,
    (group, reader): (&Group<ShardMachine>, &Reader),
    Audit { catalog, doubts, .. }: Audit,
) -> Option<Findings> {
    let term = Some(group.status()).filter(|status| status.leading)?.term;
    // The entry comes between two looks at the votes. After the first, so that `status` has every
    // prepare that it found; before the second, so that this finds every abort that `status` has.
    let before = unaborted(host, reader, doubts.clone()).await?;
    group.propose_in_term(term, &Command::Ingest(Vec::new())).await.ok()?;
    let status = reader.status();
    let mut committed = unaborted(host, reader, doubts).await?;
    committed.retain(|id| {
        before.contains(id) && status.pending.values().all(|it| it.transaction.id != *id)
    });
    let pending = || status.pending.values();
    let lines = pending().flat_map(|it| it.terms.after.iter().map(|id| (*id, it.transaction.id)));
    Some(Findings {
        lines: lines.collect(),
        stranded: pending().filter(|it| it.terms.is_stranded).map(|it| it.transaction.id).collect(),
        position: status.applied,
        visible: status.visible,
        term,
        catalog: Some(status.catalog.clone()).filter(|it| it.version > catalog),
        pending: status.pending.iter().map(|(at, it)| (*at, it.transaction.clone())).collect(),
        committed,
        votes_floor: status.votes_floor,
        extent: (status.extent.last, status.extent.since),
        children: status.extent.children.clone(),
        division: status.division.as_ref().map(|division| division.split),
    })
}

async fn unaborted(
    host: &Host,
    reader: &Reader,
    doubts: Vec<Transaction>,
) -> Option<Vec<TransactionId>> {
    let reader = reader.clone();
    host.blocking(move || reader.unaborted(&doubts)).await.ok()
}
