//! The ledger and a node's timeline, against shard logs that are kept in full.

use proptest::prelude::*;
use tokio::time::Instant;
use tributary_schema::KeyHash;
use tributary_store::{MemoryStore, Store};

use super::*;
use crate::timeline::Timeline;
use crate::touched::TouchTable;
use crate::{Group, Outcome, Prepare, Report, Transaction, TransactionId, Vote};
use crate::{Replication, ShardInfo};

const SHARDS: usize = 3;
const TRANSACTIONS: usize = 6;
const SOURCE: SourceId = SourceId(1);

#[derive(Clone, Debug)]
enum Move {
    Write {
        shard: usize,
    },
    Vote {
        shard: usize,
        transaction: usize,
        prepare: bool,
    },
    Resolve {
        shard: usize,
    },
    /// Reports up to `length` entries, starting `offset` away from the shard's place.
    Report {
        shard: usize,
        offset: i64,
        length: u64,
    },
    Abort {
        transaction: usize,
    },
    /// Commits what was reported, after the leader's clock has moved by this much.
    Commit {
        millis: i64,
    },
}

fn step() -> impl Strategy<Value = Move> {
    let (shard, transaction) = (0..SHARDS, 0..TRANSACTIONS);
    let offset = prop_oneof![6 => Just(0), 1 => -2..3_i64];
    prop_oneof![
        3 => shard.clone().prop_map(|shard| Move::Write { shard }),
        6 => (shard.clone(), transaction.clone(), prop::bool::weighted(0.9))
            .prop_map(|(shard, transaction, prepare)| Move::Vote { shard, transaction, prepare }),
        3 => shard.clone().prop_map(|shard| Move::Resolve { shard }),
        8 => (shard, offset, 1..9_u64).prop_map(|(shard, offset, length)| Move::Report { shard, offset, length }),
        1 => transaction.prop_map(|transaction| Move::Abort { transaction }),
        5 => (-300..900_i64).prop_map(|millis| Move::Commit { millis }),
    ]
}

#[derive(Clone, Copy, PartialEq)]
enum Entry {
    Write,
    Prepare(TransactionId),
    Refusal(TransactionId),
    Outcome(TransactionId),
}

fn shard_id(shard: usize) -> ShardId {
    ShardId(shard as u32 + 1)
}

fn transaction(id: TransactionId) -> Transaction {
    let participants = (0..SHARDS).filter(|shard| *shard != id.0 as usize).map(shard_id).collect();
    Transaction { id, participants, deadline: ClusterTime(1500 * (1 + id.0 as u64)) }
}

/// Each entry changes a key of its own.
fn key(shard: usize, position: u64) -> KeyHash {
    KeyHash(((shard as u64) << 32) | position)
}

struct Model {
    store: MemoryStore,
    ledger: Ledger,
    timeline: Timeline,
    touched: TouchTable,
    logs: [Vec<Entry>; SHARDS],
    next: Command,
    frames: Vec<Arc<Frame>>,
    outcomes: BTreeMap<TransactionId, Outcome>,
}

/// A cluster of one node, which has every shard.
fn founding(member: Member) -> Vec<Amendment> {
    let alone = Replication {
        replicas: vec![member.id],
        wanted: vec![member.id],
        ..Replication::default()
    };
    let boundary = |shard: usize| ((shard as u64) << 32) / SHARDS as u64;
    let shards = (0..SHARDS).map(|shard| {
        let end = (boundary(shard + 1) - 1) as u32;
        Amendment::Shard(ShardInfo {
            id: ShardId(shard as u32 + 1),
            hashes: boundary(shard) as u32..=end,
            first_end: end,
            birth: Position(0),
            splitting: None,
            replication: Replication { wanted_leader: Some(member.id), ..alone.clone() },
        })
    });
    let sequencer = Amendment::Replication(Group::Sequencer, alone.clone());
    let first = [Amendment::Member(member.clone()), Amendment::ReplicationFactor(1), sequencer];
    first.into_iter().chain(shards).collect()
}

impl Model {
    fn new() -> Model {
        let (address, zone) = ("a:1".into(), String::new());
        let member = Member::new(NodeId(1), address, zone);
        let found = Request::Found(founding(member));
        let mut model = Model {
            store: MemoryStore::new(),
            ledger: Ledger::default(),
            timeline: Timeline::new(State::default()),
            touched: TouchTable::new(Epoch(0), 0, Instant::now()),
            logs: Default::default(),
            next: Command { requests: vec![found], ..Command::default() },
            frames: Vec::new(),
            outcomes: BTreeMap::new(),
        };
        model.commit(0);
        model
    }

    fn run(&mut self, step: Move) {
        match step {
            Move::Write { shard } => self.logs[shard].push(Entry::Write),
            Move::Vote { shard, transaction: id, prepare } => {
                let id = TransactionId(id as u128);
                let votes = [Entry::Refusal(id), Entry::Prepare(id)];
                let voted = votes.iter().any(|vote| self.logs[shard].contains(vote));
                if !voted && transaction(id).participants.contains(&shard_id(shard)) {
                    self.logs[shard].push(votes[usize::from(prepare)]);
                }
            }
            Move::Resolve { shard } => {
                for unresolved in &self.ledger.state.shards[&shard_id(shard)].unresolved {
                    if !self.logs[shard].contains(&Entry::Outcome(unresolved.transaction)) {
                        self.logs[shard].push(Entry::Outcome(unresolved.transaction));
                    }
                }
            }
            Move::Report { shard, offset, length } => self.report(shard, offset, length),
            Move::Abort { transaction: id } => {
                self.next.aborts.push(transaction(TransactionId(id as u128)))
            }
            Move::Commit { millis } => _ = self.commit(millis),
        }
    }

    fn report(&mut self, shard: usize, offset: i64, length: u64) {
        let sent = self.next.reports.iter().rfind(|it| it.shard == shard_id(shard));
        let place =
            sent.map_or(self.ledger.state.position(shard_id(shard)), |it| it.report.through);
        let after = place.0.saturating_add_signed(offset);
        let through = (after + length).min(self.logs[shard].len() as u64);
        let mut report =
            Report { after: Position(after), through: Position(through), ..Report::default() };
        for position in after + 1..=through {
            let digest = Digest::new(&Default::default(), [(SOURCE, key(shard, position))], []);
            let vote = |id, it: Option<_>| Vote { transaction: transaction(id), choice: it.into() };
            match self.logs[shard][position as usize - 1] {
                Entry::Write => report.digest = Digest::merge([(0, &report.digest), (0, &digest)]),
                Entry::Prepare(id) => {
                    report
                        .votes
                        .push(vote(id, Some(Prepare { position: Position(position), digest })));
                }
                Entry::Refusal(id) => report.votes.push(vote(id, None)),
                Entry::Outcome(id) => report.resolved.push(id),
            }
        }
        self.next.reports.push(Arc::new(ShardReport { shard: shard_id(shard), term: 1, report }));
    }

    fn commit(&mut self, millis: i64) -> Vec<Answer> {
        let mut command = std::mem::take(&mut self.next);
        command.now = ClusterTime(self.ledger.clock().0.saturating_add_signed(millis));
        command.orders.base = self.ledger.state.epoch;
        command.orders.horizon = self.ledger.next_horizon(Epoch(u64::MAX), MARK_INTERVAL, u64::MAX);
        let mut batch = Batch::new();
        let applied = self.ledger.apply(command, &mut batch);
        self.store.write(&batch).unwrap();
        assert_eq!(Ledger::load(&self.store).unwrap(), self.ledger, "a new leader knows all");
        if let Some(frame) = applied.frame {
            for decision in &frame.decisions {
                let first = !self.outcomes.contains_key(&decision.transaction);
                assert!(first || !decision.committed, "a decided transaction never commits");
                self.outcomes.entry(decision.transaction).or_insert(decision.outcome(frame.epoch));
            }
            self.touched.note(&frame, Instant::now());
            self.timeline.push(&frame, Instant::now());
            self.timeline.trim(frame.epoch, frame.epoch, &Default::default());
            self.frames.push(frame);
        }
        applied.answers
    }

    fn cut(&self, shard: usize, epoch: Epoch) -> u64 {
        let spans = self.frames[..epoch.0 as usize].iter().flat_map(|frame| &frame.spans);
        spans.filter(|it| it.shard == shard_id(shard)).map(|it| it.through.0).max().unwrap_or(0)
    }

    fn covering(&self, shard: usize, position: u64) -> Option<Epoch> {
        self.frames
            .iter()
            .map(|frame| frame.epoch)
            .find(|epoch| self.cut(shard, *epoch) >= position)
    }

    fn visible(&self, shard: usize, position: u64) -> Option<Epoch> {
        match self.logs[shard][position as usize - 1] {
            Entry::Write => self.covering(shard, position),
            Entry::Prepare(id) => match self.outcomes.get(&id)? {
                Outcome::Committed(epoch) => Some(*epoch),
                Outcome::Aborted => None,
            },
            Entry::Refusal(_) | Entry::Outcome(_) => None,
        }
    }

    fn position_of(&self, shard: usize, entry: Entry) -> Option<u64> {
        self.logs[shard].iter().position(|other| *other == entry).map(|at| at as u64 + 1)
    }

    fn check_transaction(&self, id: TransactionId) {
        let participants =
            transaction(id).participants.into_iter().map(|shard| shard.0 as usize - 1);
        let covered = |shard| self.covering(shard, self.position_of(shard, Entry::Prepare(id))?);
        let prepared: Vec<_> = participants.map(covered).collect();
        match self.outcomes.get(&id) {
            Some(Outcome::Committed(epoch)) => {
                assert!(prepared.iter().all(Option::is_some));
                assert_eq!(prepared.into_iter().max(), Some(Some(*epoch)));
            }
            Some(Outcome::Aborted) => {}
            None if self.ledger.clock() > transaction(id).deadline => {
                assert!(prepared.iter().all(Option::is_none), "no prepare outlives the deadline");
            }
            None => assert!(prepared.contains(&None)),
        }
    }

    fn check_entry(&self, shard: usize, position: u64) {
        let (hash, visible) = (key(shard, position), self.visible(shard, position));
        let found = self.frames.iter().flat_map(|frame| {
            frame
                .digest
                .column(SOURCE)
                .of(hash)
                .iter()
                .map(move |it| (frame.epoch, frame.spans[it.span].shard))
        });
        assert_eq!(Vec::from_iter(found), Vec::from_iter(visible.zip(Some(shard_id(shard)))));
        assert!(Some(self.touched.last(SOURCE, hash)) >= visible);
        let State { epoch: newest, horizon, shards, .. } = &self.ledger.state;
        let touches = self.timeline.touches(SOURCE, hash, *horizon, *newest).unwrap();
        let recent = visible.filter(|epoch| epoch > horizon);
        assert_eq!(touches.iter().map(|it| it.epoch).collect::<Vec<_>>(), Vec::from_iter(recent));
        let trimmed = position <= shards[&shard_id(shard)].horizon.0;
        assert!(!trimmed || recent.is_none(), "a change after the horizon is kept");
        let Entry::Prepare(id) = self.logs[shard][position as usize - 1] else { return };
        let outcome =
            self.position_of(shard, Entry::Outcome(id)).and_then(|at| self.covering(shard, at));
        assert!(!trimmed || outcome.is_some_and(|epoch| epoch <= *horizon));
        for epoch in (horizon.0.max(1)..=newest.0).map(Epoch) {
            let moment = self.timeline.moment(shard_id(shard), epoch).unwrap();
            assert_eq!(moment.position.0, self.cut(shard, epoch));
            let listed =
                visible.is_some_and(|at| at <= epoch) && outcome.is_none_or(|at| at > epoch);
            assert_eq!(moment.committed.contains(&Position(position)), listed);
        }
    }

    fn request(&mut self, request: Request) -> Answer {
        self.next.requests.push(request);
        self.commit(0).remove(0)
    }
}

proptest! {
    #[test]
    fn every_change_is_noticed_once_at_the_epoch_that_shows_it(steps in prop::collection::vec(step(), 0..200)) {
        let mut model = Model::new();
        steps.into_iter().for_each(|step| model.run(step));
        assert_eq!(model.timeline.state(), model.ledger.state());
        (0..TRANSACTIONS).for_each(|id| model.check_transaction(TransactionId(id as u128)));
        for shard in 0..SHARDS {
            (1..=model.logs[shard].len()).for_each(|position| model.check_entry(shard, position as u64));
        }
        let horizon = model.ledger.state.horizon;
        let stored = stored_frames(&model.store, horizon, usize::MAX).unwrap();
        assert_eq!(stored.unwrap_or_default(), model.frames[horizon.0 as usize..]);
    }
}

proptest! {
    /// [`Model::commit`] checks each step.
    #[test]
    fn holding_transactions_never_commits_one_that_was_aborted(steps in prop::collection::vec((step(), 0..24_usize), 0..200)) {
        let mut model = Model::new();
        for (step, dice) in steps {
            model.run(step);
            match dice {
                0..SHARDS => model.next.requests.push(Request::Heard(shard_id(dice))),
                SHARDS => _ = model.request(Request::Doubt),
                4 | 5 => model.next.requests.push(Request::Mark(dice as u64 - 4)),
                _ => {}
            }
        }
    }
}

#[test]
fn a_held_transaction_waits_for_each_of_its_shards_and_commits_if_all_had_prepared() {
    for voters in [1, 2] {
        let (mut model, id) = (Model::new(), TransactionId(0));
        model.request(Request::Doubt);
        for shard in 1..=voters {
            model.run(Move::Vote { shard, transaction: 0, prepare: true });
            model.run(Move::Report { shard, offset: 0, length: 1 });
        }
        model.run(Move::Abort { transaction: 0 });
        model.commit(60_000);
        model.request(Request::Heard(shard_id(1)));
        assert!(model.outcomes.is_empty());
        model.request(Request::Heard(shard_id(2)));
        assert_eq!(model.outcomes[&id] == Outcome::Aborted, voters == 1);
    }
}

/// The model's transactions all carry the mark 0.
#[test]
fn a_transaction_is_held_only_if_it_began_before_the_last_start_on_doubtful_disks() {
    let cases = [
        (vec![Request::Doubt, Request::Mark(0)], false),
        (vec![Request::Doubt, Request::Mark(1)], true),
        (vec![Request::Mark(0), Request::Doubt], true),
        (vec![Request::Doubt, Request::Mark(0), Request::Doubt, Request::Mark(1)], true),
    ];
    for (requests, is_held) in cases {
        let mut model = Model::new();
        requests.into_iter().for_each(|request| _ = model.request(request));
        model.run(Move::Vote { shard: 1, transaction: 0, prepare: true });
        model.run(Move::Report { shard: 1, offset: 0, length: 1 });
        model.commit(60_000);
        assert_eq!(model.outcomes.is_empty(), is_held);
    }
}

/// The second doubt of shard 1 begins after the transaction's deadline.
#[test]
fn a_held_transaction_waits_for_a_shard_that_is_in_doubt_again() {
    let outcome = |has_gone_back| {
        let mut model = Model::new();
        model.request(Request::Doubt);
        model.request(Request::Heard(shard_id(0)));
        model.request(Request::Heard(shard_id(1)));
        model.commit(60_000);
        // The old disks are of this moment. Shard 1 prepares after it, and is missing once they return.
        for shard in [1, 2] {
            model.run(Move::Vote { shard, transaction: 0, prepare: true });
        }
        match has_gone_back {
            true => _ = model.request(Request::Doubt),
            false => model.run(Move::Report { shard: 1, offset: 0, length: 1 }),
        }
        model.run(Move::Report { shard: 2, offset: 0, length: 1 });
        model.request(Request::Heard(shard_id(2)));
        if has_gone_back {
            model.run(Move::Abort { transaction: 0 });
            model.commit(1000);
            assert!(model.outcomes.is_empty(), "aborted what the lost epochs had committed");
            assert_eq!(model.ledger.doubt().since(), Some(transaction(TransactionId(0)).deadline));
            model.run(Move::Report { shard: 1, offset: 0, length: 1 });
            model.request(Request::Heard(shard_id(1)));
        }
        model.outcomes[&TransactionId(0)]
    };
    assert!(outcome(false) != Outcome::Aborted && outcome(true) != Outcome::Aborted);
}

#[test]
fn a_repeated_catalog_swap_is_not_a_conflict() {
    let mut model = Model::new();
    let swap = |nonce| Request::SwapCatalog { nonce, expected: 0, delta: Arc::default() };
    assert_eq!(model.request(swap(1)), Answer::Done(Epoch(2)));
    assert_eq!(model.request(swap(2)), Answer::Rejected(Epoch(2)));
    assert_eq!(model.request(swap(1)), Answer::Done(Epoch(2)));
    assert_eq!(model.ledger.state.schema.catalog.version, 1);
}

#[test]
fn an_index_holds_the_horizon_only_up_to_the_size_limit() {
    let mut model = Model::new();
    for _ in 0..3 {
        model.next.requests.push(Request::Announce(vec![0; 1000].into()));
        model.commit(1000);
    }
    let State { horizon, epoch, .. } = model.ledger.state;
    assert_eq!(model.ledger.next_horizon(horizon, Duration::ZERO, u64::MAX), horizon);
    assert_eq!(model.ledger.next_horizon(horizon, Duration::ZERO, 10), Epoch(epoch.0 - 1));
    assert_eq!(model.ledger.next_horizon(epoch, Duration::ZERO, u64::MAX), epoch);
}

#[test]
fn a_burst_over_the_size_limit_leaves_the_last_second_readable() {
    let mut model = Model::new();
    for millis in [1000, 10] {
        model.next.requests.push(Request::Announce(vec![0; 1000].into()));
        model.commit(millis);
    }
    let before_the_burst = Epoch(model.ledger.state.epoch.0 - 1);
    assert!(model.ledger.next_horizon(Epoch(0), Duration::MAX, 10) < before_the_burst);
    model.commit(1000);
    assert_eq!(model.ledger.next_horizon(Epoch(0), Duration::MAX, 10), before_the_burst);
}
