//! A process that is put back with its memory, and a disk that an earlier release has had in between.

use tokio::time::sleep;
use tributary_store::{Batch, Store};

use super::cluster::{Cluster, SECOND, simulate};
use crate::GroupId;
use crate::apply::own_keys::OwnKeys;
use crate::wire::{Body, Bundle, Envelope, Standing};

/// A simulated process cannot be put back. So a peer is played that knows it as it is, and then as it will be in a minute.
#[test]
fn a_process_stops_at_the_first_word_of_a_peer_that_has_heard_its_future() {
    for role in 0..2 {
        simulate(async {
            let cluster = Cluster::settled(1, 3).await;
            let (node, peer) =
                (cluster.address(cluster.roles::<3>()[role]), cluster.network.start("peer:1"));
            let (heard, mut boots) = tokio::sync::mpsc::unbounded_channel();
            peer.on_message(move |_, Bundle(envelopes, _)| _ = heard.send(envelopes[0].from_boot));
            let survey = async |to_boot| {
                let (standing, body) = (Standing::Ready, Body::Survey(Default::default()));
                let (group, descent) = (GroupId(0), Some(Default::default()));
                let envelope =
                    Envelope { group, from_boot: 1 << 32, to_boot, standing, descent, body };
                peer.send(node, Bundle(vec![envelope], Default::default()));
                sleep(SECOND).await;
                cluster.network.take_failures()
            };
            assert_eq!(survey(0).await, []);
            let boot = boots.try_recv().unwrap();
            assert_eq!(survey(boot).await, []);
            assert!(boots.try_recv().unwrap() > boot, "it does not age");
            assert!(
                matches!(&survey(boot + 600).await[..], [(_, why)] if why.contains("snapshot"))
            );
        });
    }
}

/// An open bug, in docs/known-issues.md. A seed replays exactly, so a second run that is stopped at the snapshot
/// has the very process that would be put back, beside a third that has heard nothing since.
#[test]
#[should_panic(expected = "it went on without the write")]
fn a_process_that_is_put_back_waits_for_the_only_peer_that_heard_its_future() {
    let until_the_snapshot = async || {
        let cluster = Cluster::settled(1, 3).await;
        let roles @ [_, _, absent] = cluster.roles();
        cluster.network.isolate(cluster.address(absent));
        (cluster, roles)
    };
    let acknowledged = simulate(async {
        let (cluster, [put_back, ..]) = until_the_snapshot().await;
        cluster.propose(put_back, 0).await.unwrap().unwrap();
        cluster.stored(put_back, 0)
    });
    simulate(async {
        let (mut cluster, [_, witness, _]) = until_the_snapshot().await;
        cluster.crash(witness);
        cluster.network.heal();
        sleep(10 * SECOND).await;
        let has_it = |leader| cluster.stored(leader, 0) == acknowledged;
        assert!(cluster.leader(0).is_none_or(has_it), "it went on without the write");
    });
}

#[test]
fn a_reign_that_an_earlier_release_did_not_note_is_found_in_the_log() {
    simulate(async {
        let mut cluster = Cluster::settled(1, 3).await;
        cluster.write(3).await;
        cluster.settle().await;
        let [_, follower, _] = cluster.roles();
        let (disk, mut batch) = (&cluster.nodes[follower].disk, Batch::new());
        OwnKeys(GroupId(0)).delete_history(&mut batch);
        disk.store.write(&batch).and_then(|()| disk.store.flush()).unwrap();
        cluster.restart_on(follower, disk.image());
        cluster.settle().await;
        assert_eq!(cluster.network.failures(), []);
    });
}
