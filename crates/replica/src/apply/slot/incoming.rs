//! Replacing a machine's state with a snapshot.
//!
//! A snapshot is packed whole, and its manifest flushed, before Raft hears of it. The replica works as usual
//! meanwhile. It is then installed, off the applier. From the batch that deletes the old state to the one that
//! follows the installing, the record says [`Record::Replacing`], and a restart installs again.
//!
//! Invariant: a replica has either its old state and log, or all that it needs to build the new. So a parcel is
//! discarded only once the deletion of its manifest has been flushed.

use std::sync::atomic::Ordering::Release;

use tokio::sync::mpsc;
use tributary_host::{Address, Bug, Responder};
use tributary_store::{Batch, Result, Store};

use super::Slot;
use crate::apply::Job;
use crate::apply::own_keys::{Manifest, Record};
use crate::driver::Event;
use crate::snapshot::{self, Arrival, Chunk, Delivery};

pub(super) enum Incoming {
    Nothing,
    /// Dropping the `lines` ends the task that packs their chunks.
    Packing {
        from: Address,
        term: u64,
        transfer: u64,
        /// One for each strand, with the place of its next chunk.
        lines: Vec<(u32, mpsc::Sender<Delivery>)>,
    },
    /// Whole, and not to be replaced until Raft has judged it.
    Staged(Manifest),
    Installing(Manifest),
}

impl Slot {
    pub(super) fn is_installing(&self) -> bool {
        matches!(self.incoming, Incoming::Installing(_))
    }

    pub(super) fn stage(&mut self, from: Address, chunk: Box<Chunk>, responder: Responder<Chunk>) {
        if !chunk.is_sound() {
            return responder.reply(false);
        }
        let may_begin = match self.incoming {
            Incoming::Nothing => true,
            Incoming::Packing { term, transfer, .. } => {
                chunk.term >= term && chunk.transfer != transfer
            }
            Incoming::Staged(_) | Incoming::Installing(_) => false,
        };
        if chunk.sequence == 0 && may_begin {
            // The sender waits for each chunk to be taken from here before it sends the strand's next.
            let line = |_| mpsc::channel(1);
            let (lines, arriving) =
                (0..chunk.strands).map(line).map(|(it, end)| ((0, it), end)).unzip();
            self.node.host.spawn(snapshot::receive(
                self.node.clone(),
                self.group.clone(),
                arriving,
            ));
            self.incoming =
                Incoming::Packing { from, term: chunk.term, transfer: chunk.transfer, lines };
        }
        let lines = match &mut self.incoming {
            Incoming::Packing { transfer, lines, .. } if chunk.transfer == *transfer => lines,
            _ => return responder.reply(false),
        };
        let taken = lines.iter().map(|(next, _)| next);
        if chunk.completes.as_ref().is_some_and(|it| !taken.eq(&it.lengths)) {
            return responder.reply(false);
        }
        let Some((next, line)) = lines.get_mut(chunk.strand).filter(|it| it.0 == chunk.sequence)
        else {
            return responder.reply(false);
        };
        let is_last = chunk.completes.is_some();
        match line.try_send((chunk, responder)) {
            Ok(()) if is_last => lines.clear(),
            Ok(()) => *next += 1,
            Err(refused) => refused.into_inner().1.reply(false),
        }
    }

    /// Makes a parcel the snapshot that is staged, unless its transfer has been given up meanwhile.
    pub(super) fn claim(&mut self, arrival: Arrival) -> Result<()> {
        let Arrival { parcel, summary, responder, claim, .. } = arrival;
        let (from, term) = match &self.incoming {
            Incoming::Packing { from, term, transfer, .. } if *transfer == arrival.transfer => {
                (from.clone(), *term)
            }
            _ => {
                responder.reply(false);
                return Ok(());
            }
        };
        let (applied, ranges) = (summary.applied.clone(), summary.ranges.clone());
        let (manifest, mut batch) = (Manifest { applied, parcel, ranges }, Batch::new());
        self.note_births(&summary.births, &mut batch);
        self.own_keys.put_manifest(&manifest, &mut batch);
        _ = claim.send(());
        self.node.store.write(&batch)?;
        self.incoming = Incoming::Staged(manifest);
        let (group, summary) = (self.group.clone(), Box::new(summary));
        self.node.after_flush(Event::Staged { group, from, term, summary, responder });
        Ok(())
    }

    pub(super) fn discard_staging(&mut self) -> Result<()> {
        self.write_without_staging(Batch::new())
    }

    /// Writes a batch after which no snapshot is needed.
    pub(super) fn write_without_staging(&mut self, mut batch: Batch) -> Result<()> {
        let (Incoming::Staged(manifest) | Incoming::Installing(manifest)) =
            std::mem::replace(&mut self.incoming, Incoming::Nothing)
        else {
            return self.node.store.write(&batch);
        };
        self.own_keys.delete_manifest(&mut batch);
        self.node.store.write(&batch)?;
        let is_hasty = self.node.host.has_bug(Bug::ParcelDiscardedEarly);
        self.in_background(move |store| {
            if !is_hasty {
                store.flush()?;
            }
            store.discard(manifest.parcel)
        });
        Ok(())
    }

    fn in_background(&self, work: impl FnOnce(&dyn Store) -> Result<()> + Send + 'static) {
        let (host, store) = (self.node.host.clone(), self.node.store.clone());
        self.node.host.spawn(async move {
            host.blocking(move || work(&*store)).await.unwrap_or_else(|error| host.fail(error));
        });
    }

    /// Deletes the machine's state.
    pub(super) fn make_room(&mut self) -> Result<()> {
        let mut batch = self.unload();
        self.own_keys.put_record(&Record::Replacing, &mut batch);
        self.node.store.write(&batch)
    }

    pub(super) fn start_installing(&mut self) -> Result<()> {
        let Incoming::Staged(manifest) = &self.incoming else {
            unreachable!("Raft takes only the snapshot that is staged");
        };
        let (Manifest { parcel, ranges, .. }, group) = (manifest.clone(), self.group.clone());
        self.incoming = Incoming::Installing(manifest.clone());
        self.publish_status();
        self.make_room()?;
        self.in_background(move |store| {
            store.install(parcel, &ranges).map(|()| group.enqueue(Job::Installed))
        });
        Ok(())
    }

    /// For a replica that is being opened, and has no state.
    pub(super) fn install_at_once(&mut self, manifest: Manifest) -> Result<()> {
        self.node.store.install(manifest.parcel, &manifest.ranges)?;
        self.incoming = Incoming::Installing(manifest);
        self.finish_installing()
    }

    pub(super) fn finish_installing(&mut self) -> Result<()> {
        let Incoming::Installing(manifest) = &self.incoming else {
            unreachable!("nothing else is done while a snapshot is installed");
        };
        self.applied = manifest.applied.clone();
        let mut batch = Batch::new();
        self.own_keys.put_record(&Record::Applied(self.applied.clone()), &mut batch);
        self.write_without_staging(batch)?;
        self.group.written.store(self.applied.entry.index, Release);
        *self.group.leaps.lock() = self.own_keys.leaps(&*self.node.store)?;
        self.pedigree = self.own_keys.pedigree(&*self.node.store, &self.applied)?;
        self.machine.load(self.applied.entry)?;
        self.seat();
        self.node.metrics.snapshots.increment();
        self.publish_status();
        Ok(())
    }
}
