//! What users of a group count on, in simulated time.

use std::sync::Arc;

use parking_lot::Mutex;
use tokio::time::sleep;
use tributary_store::{Batch, Cursor, Error, MemoryStore, Packer, ParcelId, Reader, Result, Store};

use super::cluster::{Cluster, Disk, MS, SECOND, simulate};
use super::history::Recorder;
use crate::{GroupId, ProposeError, Replicas};

const ELECTIONS: &str = "tributary_raft_elections_total";

#[test]
fn writes_resume_within_a_second_of_the_leaders_death() {
    for seed in 0..300 {
        simulate(async {
            let mut cluster = Cluster::settled(seed, if seed % 3 == 0 { 5 } else { 3 }).await;
            let leader = cluster.leader(0).unwrap();
            sleep(seed as u32 * MS).await;
            drop(cluster.propose(leader, 0));
            sleep(seed as u32 % 4 * MS).await;
            cluster.crash(leader);
            assert!(cluster.write_within(0, SECOND).await, "seed {seed}");
        });
    }
}

#[test]
fn slow_disks_and_short_stalls_cause_no_election() {
    simulate(async {
        let cluster = Cluster::settled(1, 3).await;
        let elections = cluster.metric(ELECTIONS);
        for node in &cluster.nodes {
            cluster.network.pause(&node.address);
            sleep(350 * MS).await;
            cluster.network.resume(&node.address);
            cluster.write(20).await;
        }
        cluster.nodes.iter().for_each(|node| node.disk.log.set_latency(900 * MS));
        cluster.write(5).await;
        assert_eq!(cluster.metric(ELECTIONS), elections);
    });
}

#[test]
fn a_leader_is_elected_on_slow_disks() {
    for seed in 0..20 {
        simulate(async {
            let mut cluster = Cluster::settled(seed, 3).await;
            cluster.nodes.iter().for_each(|node| node.disk.log.set_latency(500 * MS));
            cluster.crash(cluster.leader(0).unwrap());
            assert!(cluster.write_within(0, 15 * SECOND).await, "seed {seed}");
        });
    }
}

#[test]
fn a_leader_whose_disk_hangs_makes_way() {
    simulate(async {
        let cluster = Cluster::settled(1, 3).await;
        cluster.nodes[cluster.leader(0).unwrap()].disk.log.set_latency(3600 * SECOND);
        assert!(cluster.write_within(0, 5 * SECOND).await);
    });
}

#[test]
fn a_leader_whose_disk_alone_is_slow_makes_way() {
    simulate(async {
        let cluster = Cluster::settled(1, 3).await;
        let slow = cluster.leader(0).unwrap();
        cluster.nodes[slow].disk.log.set_latency(900 * MS);
        cluster.write(5).await;
        assert_ne!(cluster.leader(0), Some(slow));
        assert!(cluster.write_within(0, 100 * MS).await);
    });
}

#[test]
fn queued_commands_share_entries_and_keep_their_order() {
    simulate(async {
        let cluster = Cluster::settled(1, 3).await;
        let [leader, follower, _] = cluster.roles();
        let mut indexes = Vec::new();
        for proposal in (0..700).map(|_| cluster.propose(leader, 0)).collect::<Vec<_>>() {
            indexes.push(proposal.await.unwrap().unwrap());
        }
        indexes.dedup();
        assert!(indexes.len() <= 201, "every seventh stands alone, and the rest share");
        // Followers hear of a commit at once, not with the next heartbeat.
        sleep(5 * MS).await;
        assert!(cluster.stored(follower, 0).is_sorted());
        assert_eq!(cluster.stored(follower, 0), cluster.stored(leader, 0));
    });
}

#[test]
fn refusals_say_what_to_do() {
    simulate(async {
        let cluster = Cluster::settled(1, 3).await;
        let [leader, follower, _] = cluster.roles();
        let not_leader = ProposeError::NotLeader { hint: Some(cluster.address(leader).clone()) };
        assert_eq!(cluster.propose(follower, 0).await.unwrap(), Err(not_leader.clone()));
        let group = &cluster.running(leader).groups[0];
        assert_eq!(group.propose_in_term(group.status().term - 1, &0).await, Err(not_leader));

        cluster.network.isolate(cluster.address(leader));
        let first = cluster.propose(leader, 0);
        let last = (0..70_000).map(|_| cluster.propose(leader, 0)).reduce(|_, last| last).unwrap();
        assert_eq!(last.await.unwrap(), Err(ProposeError::Busy));
        assert_eq!(first.await.unwrap(), Err(ProposeError::OutcomeUnknown));
        assert!(!group.status().leading);
    });
}

#[test]
fn idle_groups_share_their_heartbeats_and_write_nothing() {
    simulate(async {
        let mut cluster = Cluster::new(1, 3, 0, 40);
        (0..3).for_each(|node| cluster.start(node));
        cluster.settle().await;
        sleep(SECOND).await;
        let count = || {
            ["tributary_peer_messages_total", "tributary_raft_sync_seconds"]
                .map(|name| cluster.metric(name))
        };
        let before = count();
        sleep(10 * SECOND).await;
        // Ten times a second, each of six directions carries one beat and one answer.
        assert!(count()[0] - before[0] <= 100 * 6 * 2);
        assert_eq!(count()[1], before[1]);
    });
}

#[test]
fn a_group_moves_under_load_without_losing_a_write() {
    simulate(async {
        let mut cluster = Cluster::new(1, 1, 5, 1);
        (0..6).for_each(|node| cluster.start(node));
        cluster.write(200).await;
        for (voters, leader) in
            [(&[0, 1, 2][..], 2), (&[3, 4, 5], 4), (&[0, 1, 3, 4, 5], 0), (&[2], 2)]
        {
            cluster.steer(voters, Some(leader));
            for _ in 0..300 {
                assert!(cluster.write_within(0, 100 * MS).await);
            }
            cluster.settle().await;
            assert_eq!(cluster.leader(0), Some(leader));
        }
        assert!(cluster.metric("tributary_raft_snapshots_total") > 0);
    });
}

#[test]
fn a_dead_voter_is_replaced() {
    simulate(async {
        let mut cluster = Cluster::new(1, 3, 1, 1);
        (0..4).for_each(|node| cluster.start(node));
        cluster.settle().await;
        cluster.crash(0);
        cluster.steer(&[1, 2, 3], None);
        cluster.settle().await;
    });
}

#[test]
fn a_disk_error_stops_the_node() {
    simulate(async {
        let cluster = Cluster::settled(1, 5).await;
        let [leader, follower, ..] = cluster.roles::<5>();
        cluster.nodes[leader].disk.log.set_fault(Some(Error::Io("full".into())));
        cluster.nodes[follower].disk.store.set_fault(Some(Error::Io("full".into())));
        cluster.write(3).await;
        let stopped = |node| !cluster.network.is_running(cluster.address(node));
        assert!(stopped(leader) && stopped(follower));
        assert_eq!(cluster.network.failures().len(), 2);
    });
}

/// A store that flushes after every batch, and keeps an image of its node's disk at each.
struct Filmed {
    disk: Disk,
    frames: Mutex<Vec<Disk>>,
}

impl Filmed {
    fn store(&self) -> &MemoryStore {
        &self.disk.store
    }
}

impl Reader for Filmed {
    fn get(&self, key: &[u8]) -> Result<Option<bytes::Bytes>> {
        self.store().get(key)
    }

    fn cursor(&self) -> Box<dyn Cursor + '_> {
        self.store().cursor()
    }
}

impl Store for Filmed {
    fn approximate_bytes(&self, _: &[tributary_store::KeyRange]) -> u64 {
        0
    }

    fn write(&self, batch: &Batch) -> Result<()> {
        self.frames.lock().push(self.disk.image());
        self.store().write(batch)?;
        self.flush()
    }

    fn pack(&self) -> Result<Box<dyn Packer>> {
        self.store().pack()
    }

    fn install(&self, parcel: ParcelId, ranges: &[tributary_store::KeyRange]) -> Result<()> {
        self.frames.lock().push(self.disk.image());
        self.store().install(parcel, ranges)
    }

    fn discard(&self, parcel: ParcelId) -> Result<()> {
        self.frames.lock().push(self.disk.image());
        self.store().discard(parcel)?;
        self.frames.lock().push(self.disk.image());
        Ok(())
    }

    fn parcels(&self) -> Result<Vec<ParcelId>> {
        self.store().parcels()
    }

    fn for_lookups(&self) -> &dyn Reader {
        self
    }

    fn snapshot(&self) -> Arc<dyn Reader> {
        self.store().snapshot()
    }

    fn flush(&self) -> Result<()> {
        self.store().flush()
    }
}

#[test]
fn a_crash_at_any_step_of_a_snapshot_leaves_a_whole_state() {
    simulate(async {
        let mut cluster = Cluster::settled(1, 3).await;
        cluster.write(60).await;
        cluster.crash(0);
        cluster.write(300).await;

        let film =
            Arc::new(Filmed { disk: cluster.nodes[0].disk.clone(), frames: Mutex::default() });
        let (host, log) = (cluster.network.start(cluster.address(0)), film.disk.log.clone());
        let replicas =
            Replicas::start(host.clone(), film.clone(), Arc::new(log), cluster.options.clone());
        let history = cluster.histories[0].clone();
        replicas.open(
            GroupId(0),
            &[],
            Recorder::new(host.address().clone(), GroupId(0), film.clone(), history),
        );
        cluster.until("recovery", |_| !replicas.recovering()).await;
        assert_eq!(host.metrics().total("tributary_raft_snapshots_total"), 1.0);

        let frames = std::mem::take(&mut *film.frames.lock());
        // Opening, the manifest, making room, installing, the record, and either side of discarding.
        assert!(frames.len() >= 7, "every step was filmed");
        for frame in frames {
            cluster.restart_on(0, frame);
            cluster.settle().await;
        }
        assert_eq!(cluster.network.failures(), []);
    });
}

/// It cannot depose a leader that the third still follows, so its answers to heartbeats must.
#[test]
fn a_follower_in_a_later_term_rejoins_although_its_first_answers_are_lost() {
    use raft::eraftpb::{Message, MessageType::MsgHeartbeat};

    use crate::wire::{Body, Bundle, Envelope, RaftMessage, Standing};

    simulate(async {
        let cluster = Cluster::settled(1, 3).await;
        cluster.write(5).await;
        let [leader, follower, _] = cluster.roles();
        let (address, term) =
            (cluster.address(follower), cluster.status(leader, 0).unwrap().term + 1);
        cluster.network.cut_one_way(address, cluster.address(leader));
        let body = Body::Raft(RaftMessage::pack(Message {
            msg_type: MsgHeartbeat,
            term,
            ..Message::default()
        }));
        let (group, standing) = (crate::GroupId(0), Standing::Ready);
        let envelope = Envelope {
            group,
            from_boot: 1,
            to_boot: 0,
            standing,
            descent: Some(Default::default()),
            body,
        };
        cluster
            .network
            .start("stranger:1")
            .send(address, Bundle(vec![envelope], Default::default()));
        sleep(2 * SECOND).await;
        assert_eq!(cluster.status(follower, 0).unwrap().term, term);
        cluster.network.heal();
        cluster.write(5).await;
        cluster
            .until("it has caught up", |it| it.stored(follower, 0) == it.stored(leader, 0))
            .await;
    });
}

/// An open bug, in docs/known-issues.md. Between the two steps of a move, a majority is three of four.
#[test]
#[should_panic(expected = "the two that stay have stopped")]
fn a_group_outlives_both_ends_of_a_move() {
    simulate(async {
        let mut cluster = Cluster::new(1, 3, 1, 1);
        (0..4).for_each(|node| cluster.start(node));
        cluster.settle().await;
        let [leader, stayer, leaver] = cluster.roles();
        let mut status = cluster.running(leader).groups[0].watch();
        cluster.steer(&[leader, stayer, 3], None);
        drop(status.wait_for(|it| it.voters.len() == 4).await.unwrap());
        [leaver, 3].into_iter().for_each(|node| cluster.crash(node));
        assert!(cluster.write_within(0, 10 * SECOND).await, "the two that stay have stopped");
    });
}
