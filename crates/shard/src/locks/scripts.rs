//! Stories for one [`Landlord`], with no network and no clock.
//!
//! Each line is an input, then `=>` and all that comes of it. A locker is named by its node's letter
//! and a number, and each row is of one table.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::Instant;
use tributary_epoch::{ClusterTime, Epoch, NodeId, Position, ShardId};
use tributary_schema::TableId;
use tributary_value::Value;

use super::wire::*;
use super::*;
use crate::Locks;

struct Stage {
    now: Instant,
    reign: Reign,
    landlord: Landlord<char>,
    register: BTreeMap<TenancyId, Registration>,
    nodes: BTreeMap<char, Node>,
    /// Who asked each question.
    askers: Vec<String>,
    /// What is proposed, and waits for `log`. Until `manual`, that follows at once.
    unlogged: Option<Vec<(TenancyId, Option<Registration>)>>,
    is_manual: bool,
    position: u64,
    undecided: Vec<(Position, Locks)>,
    room: usize,
    said: Vec<String>,
}

#[derive(Default)]
struct Node {
    tenancy: Option<TenancyId>,
    sent: u64,
    heard: u64,
}

fn lock(words: &[&str]) -> Lock {
    let key = words[0].split('.').filter_map(|it| it.parse().ok()).map(Value::Int);
    let mode = Mode::ALL.into_iter().find(|it| format!("{it:?}") == words[1]).expect("a mode");
    let want = Want { name: LockName::row(TableId(1), &Vec::from_iter(key)), mode };
    if words.get(2) == Some(&"passing") { want.passing() } else { want.held() }
}

impl Stage {
    fn new(now: Instant, term: u64, register: BTreeMap<TenancyId, Registration>) -> Self {
        let reign = Reign { term, random: 100 * term };
        let found =
            Inheritance { register: register.clone(), visible: Position(0), last: u32::MAX };
        let landlord = Landlord::new(now, reign, found);
        let (nodes, askers, unlogged, is_manual, position, undecided, said) = Default::default();
        let room = usize::MAX;
        Self {
            now,
            reign,
            landlord,
            register,
            nodes,
            askers,
            unlogged,
            is_manual,
            position,
            undecided,
            room,
            said,
        }
    }

    fn run(&mut self, words: &[&str]) {
        match words {
            ["manual"] => self.is_manual = true,
            ["log"] => self.log(true),
            ["fail"] => self.log(false),
            ["room", room] => self.room = room.parse().expect("a number"),
            ["wait", millis, ..] => self.pass_time(millis.parse().expect("a number"), &words[2..]),
            ["failover"] => {
                let mut next = Stage::new(self.now, self.reign.term + 1, self.register.clone());
                let moved = |it: &Node| Node { tenancy: it.tenancy, ..Node::default() };
                next.nodes = self.nodes.iter().map(|(name, it)| (*name, moved(it))).collect();
                *self = next;
            }
            ["propose"] => {
                let verdict = self.landlord.screen((&[], None), &Default::default(), None, || true);
                verdict.expect("it needs nothing");
                self.tell(Input::Proposed);
            }
            ["reply", rest @ ..] => {
                self.position += 1;
                self.undecided.extend(rest.first().map(|_| (Position(self.position), Locks::All)));
                self.tell(Input::Replied(Some(Position(self.position))));
            }
            ["commit", epoch] => {
                self.undecided.clear();
                self.tell(Input::Committed(Epoch(epoch.parse().expect("a number"))));
            }
            [who, verb, rest @ ..] => self.act(who, verb, rest),
            _ => panic!("{words:?} means nothing"),
        }
    }

    fn act(&mut self, who: &str, verb: &str, rest: &[&str]) {
        let (node, locker) = (who.chars().next().expect("a name"), who[1..].parse().unwrap_or(0));
        self.askers.push(who.into());
        let stamp = Stamp(self.askers.len() as u64 - 1);
        let since =
            ClusterTime(rest.last().and_then(|it| it.strip_prefix('@')?.parse().ok()).unwrap_or(0));
        let ask = |question| {
            let (goes_first, takes_over) = (false, false);
            Step::Ask(Ask {
                locker,
                stamp,
                since,
                last: u32::MAX,
                goes_first,
                takes_over,
                question,
            })
        };
        let step = match verb {
            "waits" => ask(Question::Wait(lock(rest))),
            "tries" => ask(Question::Try(vec![lock(rest)])),
            "confirms" => ask(Question::Confirm),
            "explains" => ask(Question::Explain),
            "claims" => {
                Step::Claim { locker, since: stamp, rank: Rank(0), locks: vec![lock(rest)] }
            }
            "claimed" => Step::Claimed(Vec::new()),
            "releases" | "vanishes" => {
                let (locks, is_in_doubt) =
                    (rest.first().map(|_| vec![lock(rest)]), verb == "vanishes");
                Step::Release(Release { locker, stamp, locks, epoch: Epoch(0), is_in_doubt })
            }
            "writes" => {
                let rows = Some(self.nodes[&node].tenancy.expect("it has asked before"));
                let stamp = if rest.is_empty() { stamp } else { Stamp(1) };
                let pass = Pass {
                    rows,
                    advisory: None,
                    locker,
                    stamp,
                    has_tables: false,
                    is_awaited: false,
                    last: u32::MAX,
                };
                let verdict =
                    self.landlord.screen((&[], Some(pass)), &Default::default(), None, || true);
                match verdict {
                    Ok(_) => self.tell(Input::Proposed),
                    Err(bar) => self.said.push(format!("{bar:?}")),
                }
                return;
            }
            _ => panic!("{verb} means nothing"),
        };
        if self.nodes.entry(node).or_default().tenancy.is_none() {
            self.call(node, Vec::new(), false);
        }
        self.call(node, vec![step], false);
    }

    fn call(&mut self, caller: char, steps: Vec<Step>, listens: bool) {
        let Node { tenancy, sent: first, heard } = self.nodes[&caller];
        self.nodes.entry(caller).and_modify(|it| it.sent += steps.len() as u64);
        let (shard, last, node, reign) = (ShardId(1), u32::MAX, NodeId(caller.into()), self.reign);
        let exchange = Exchange { shard, last, node, tenancy, reign, first, steps, heard, listens };
        // Every call with steps arrives twice.
        for _ in 0..1 + usize::from(!exchange.steps.is_empty()) {
            self.tell(Input::Call { exchange: exchange.clone(), room: self.room, caller });
        }
    }

    /// Only the `present` nodes keep calling.
    fn pass_time(&mut self, millis: u64, present: &[&str]) {
        for _ in 0..millis / 50 {
            self.now += Duration::from_millis(50);
            present.iter().flat_map(|it| it.chars()).for_each(|it| self.call(it, Vec::new(), true));
            self.tell(Input::Tick { is_down: &|_| false });
        }
    }

    fn log(&mut self, succeeds: bool) {
        for (id, state) in
            self.unlogged.take().expect("a proposal").into_iter().filter(|_| succeeds)
        {
            self.register.remove(&id);
            self.register.extend(state.map(|state| (id, state)));
        }
        self.tell(Input::Logged(succeeds.then_some(Position(self.position))));
    }

    fn tell(&mut self, input: Input<char>) {
        self.landlord.step(self.now, input);
        let outlook = Outlook {
            any_undecided: &|test| self.undecided.iter().any(|it| test((it.0, &pending(&it.1)))),
            last_deletion: &|_, _| None,
        };
        for output in self.landlord.take_outputs(&outlook) {
            match output {
                Output::Reply(node, heard) => self.hear(node, heard),
                Output::Log(changes) => self.unlogged = Some(changes),
                Output::Ask(..) | Output::Busy(_) | Output::Outdated(_) => {}
            }
        }
        if self.unlogged.is_some() && !self.is_manual {
            self.log(true);
        }
    }

    fn hear(&mut self, name: char, heard: Heard) {
        let node = self.nodes.get_mut(&name).expect("it has called");
        match heard {
            Heard::Opened { tenancy, .. } => node.tenancy = Some(tenancy),
            Heard::Answers { first, answers, .. } => {
                for (ask, answer) in answers.into_iter().skip((node.heard - first) as usize) {
                    node.heard += 1;
                    self.said.push(format!("{} {}", self.askers[ask.0 as usize], show(answer)));
                }
            }
            Heard::Ended | Heard::NewReign(_) => {}
        }
    }
}

fn show(answer: Answer) -> String {
    match answer {
        Answer::Locks { busy, .. } if !busy.is_empty() => "busy".into(),
        Answer::Locks { position: Position(0), epoch: Epoch(0), .. } => "has it".into(),
        Answer::Locks { position, epoch, .. } => {
            format!("has it at {}, epoch {}", position.0, epoch.0)
        }
        Answer::Blocked(Blockage { by, is_by_queue, .. }) => {
            let name = |it: &LockerId| format!("{}{}", it.node.0 as u8 as char, it.number);
            let why = if is_by_queue { "is behind" } else { "waits for" };
            format!("{why} {}", Vec::from_iter(by.iter().map(name)).join(" "))
        }
        other => format!("{other:?}"),
    }
}

fn play(script: &str) {
    let mut stage = Stage::new(Instant::now(), 1, BTreeMap::new());
    for line in script.lines().map(str::trim).filter(|line| !line.is_empty()) {
        let (input, expected) = line.split_once("=>").unwrap_or((line, ""));
        stage.run(&Vec::from_iter(input.split_whitespace()));
        // Only a node that has been spoken of may be heard from, or none would ever fall silent.
        let named =
            expected.split([';', ' ']).filter(|it| it.len() == 2 && it.ends_with(char::is_numeric));
        let listening = named.filter_map(|it| it.chars().next()).chain(['a']);
        let listening = Vec::from_iter(listening.filter(|it| stage.nodes.contains_key(it)));
        listening.into_iter().for_each(|node| stage.call(node, Vec::new(), false));
        assert_eq!(std::mem::take(&mut stage.said).join("; "), expected.trim(), "at: {line}");
    }
}

#[test]
fn waits_end_in_order_and_sharers_go_together() {
    play(
        "a6 waits 7 Share => a6 has it
         a2 waits 7 Update
         a1 waits 7 Share => a1 has it
         a6 releases
         a3 waits 7 Share
         a4 waits 7 KeyShare
         a5 tries 7 Share => a5 busy
         a2 explains => a2 waits for a1
         a3 explains => a3 is behind a2
         a1 releases => a2 has it
         a2 releases => a3 has it; a4 has it",
    );
}

#[test]
fn an_upgrade_passes_the_queue_and_can_be_undone() {
    play(
        "a1 waits 7 KeyShare => a1 has it
         a2 waits 7 Update
         a3 waits 7 NoKeyUpdate
         a1 waits 7 Update => a1 has it
         a2 releases
         a1 releases 7 Update => a3 has it",
    );
}

#[test]
fn blind_writes_share_a_turn_and_starve_nobody() {
    play(
        "a1 waits 7 Update => a1 has it
         a2 waits 7 NoKeyUpdate passing
         a3 waits 7 Update passing
         a4 waits 7 Share
         a5 waits 7 NoKeyUpdate passing
         a1 releases => a2 has it; a3 has it
         a2 releases
         a3 releases => a4 has it
         a4 releases => a5 has it",
    );
}

#[test]
fn a_lock_on_the_start_of_a_key_meets_the_rows_under_it() {
    play(
        "a1 waits 7.1 Update => a1 has it
         a2 waits 7 Update
         a3 tries 7.2 Update => a3 busy
         a3 tries 8.1 Update => a3 has it
         a1 waits 7.2 Update => a1 has it
         a4 waits * Update
         a1 releases => a2 has it
         a2 releases
         a3 releases => a4 has it",
    );
}

#[test]
fn nothing_is_granted_or_confirmed_before_the_log_has_the_tenancy() {
    play(
        "manual
         a1 waits 7 Update
         fail
         wait 50 a
         log => a1 has it
         a1 waits 8 Update => a1 has it
         a1 confirms
         log => a1 Done",
    );
}

#[test]
fn a_silent_holder_loses_its_lock_only_once_that_is_logged() {
    play(
        "a2 waits 8 Update => a2 has it
         b1 waits 7 Update => b1 has it
         a1 waits 7 Update
         manual
         wait 3950 a
         b1 writes
         reply
         wait 50 a
         b1 writes => Lost
         log => a1 has it at 1, epoch 0",
    );
}

#[test]
fn a_new_leader_grants_nothing_until_all_have_claimed_and_then_goes_by_age() {
    play(
        "a1 waits 7 Update => a1 has it
         b1 waits 8 Update => b1 has it
         failover
         a1 writes => Held
         a1 claims 7 Update
         a claimed
         a2 waits 8 Update @20
         a3 waits 8 Update @10
         a4 tries 9 Update @30
         b1 claims 8 Update
         b claimed => a4 has it
         b1 releases => a3 has it",
    );
}

#[test]
fn a_new_leader_gives_up_on_a_holder_after_a_lease() {
    play(
        "b1 waits 7 Update => b1 has it
         failover
         a1 waits 7 Update
         wait 3950 a
         wait 50 a => a1 has it
         b1 writes => Lost",
    );
}

#[test]
fn a_grant_waits_for_the_last_holders_write_and_no_other() {
    play(
        "a1 waits 7 Update => a1 has it
         a2 waits 7 Update
         a1 writes
         a3 waits 8 Update => a3 has it
         a1 releases
         reply => a2 has it at 1, epoch 0
         a2 writes
         reply prepared
         a4 waits 7 Update
         a2 vanishes
         commit 9 => a4 has it at 2, epoch 9",
    );
}

#[test]
fn a_first_grant_waits_for_all_that_was_proposed_unseen() {
    play(
        "propose
         manual
         a1 waits 7 Update
         reply
         log => a1 has it at 1, epoch 0",
    );
}

#[test]
fn a_write_that_arrives_after_its_locks_were_released_is_refused() {
    play(
        "a1 waits 7 Update => a1 has it
         a1 waits 8 Update => a1 has it
         a1 releases 7 Update
         a1 writes late => Lost
         a1 writes",
    );
}

#[test]
fn a_full_table_takes_no_more() {
    play(
        "a1 waits 7 Update => a1 has it
         room 0
         a2 waits 7 Update => a2 Full
         a2 tries 8 Update => a2 Full
         a1 releases",
    );
}

/// A prepare that has these locks in every table.
fn pending(locks: &crate::Locks) -> crate::Pending {
    let (id, participants, deadline) =
        (tributary_epoch::TransactionId(0), Vec::new(), ClusterTime(0));
    let transaction = tributary_epoch::Transaction { id, participants, deadline };
    crate::Pending { transaction, locks: locks.clone(), terms: Default::default() }
}
