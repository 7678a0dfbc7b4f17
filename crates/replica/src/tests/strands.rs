//! A snapshot that comes in several strands is taken whole or not at all.

use tokio::time::sleep;
use tributary_store::Pairs;

use super::cluster::{Cluster, SECOND, simulate};
use crate::membership::Seating;
use crate::snapshot::{Applied, Chunk, Completion, Summary};
use crate::{EntryId, GroupId};

/// The only one of its strand, of two.
fn chunk(strand: usize, completes: Option<Completion>) -> Chunk {
    let (group, pairs) = (GroupId(0), Pairs::from_iter([([strand as u8], [0])]));
    Chunk { group, term: 1, transfer: 7, strand, strands: 2, sequence: 0, pairs, completes }
}

#[test]
fn a_receiver_that_has_lost_one_strand_refuses_the_chunk_that_completes_another() {
    for restarts in [false, true] {
        simulate(async {
            let mut cluster = Cluster::settled(1, 3).await;
            let (sender, to) = (cluster.network.start("sender:1"), cluster.address(0).clone());
            assert_eq!(sender.call(&to, chunk(1, None), SECOND).await, Ok(true));
            if restarts {
                cluster.start(0);
                sleep(SECOND).await;
            }
            let membership = Seating::founded_by(cluster.founders.clone());
            let applied = Applied { entry: EntryId { term: 1, index: 1 }, membership };
            let (ranges, leaps, pedigree, births) = Default::default();
            let summary = Summary { applied, ranges, leaps, pedigree, births };
            let last = chunk(0, Some(Completion { summary, lengths: vec![0, 1] }));
            assert_eq!(sender.call(&to, last, SECOND).await, Ok(!restarts));
        });
    }
}
