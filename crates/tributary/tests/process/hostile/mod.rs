//! Hostile statements against three real nodes, while other clients read and write.
//!
//! By default each family of statements is tried twice at a small size, and nothing is timed. With
//! `HOSTILE_SECONDS` they are drawn at full size for that long, and the bystanders' waits are
//! checked too. `docs/limits.md` has the other settings, and a recorded run.

mod bystander;
mod statements;

use std::collections::BTreeMap;
use std::io::{self, BufReader, Read, Write};
use std::net::{Shutdown, TcpStream};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Mutex, OnceLock};
use std::thread::{scope, sleep};
use std::time::{Duration, Instant};

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use rustix::process::{Pid, Resource, Rlimit, prlimit};

use self::bystander::{Waits, percentile};
use self::statements::{Attack, FAMILIES, Generator};
use crate::cluster::Cluster;
use crate::raw::{Raw, encode, message};

const NODES: usize = 3;
/// So that a failure cannot hurt the machine.
const ADDRESS_SPACE: u64 = 16 << 30;
/// Less than the sum of the documented bounds.
const MOST_MEBIBYTES: u64 = 4096;
const MOST_P99: Duration = Duration::from_millis(50);

fn setting<T: std::str::FromStr>(name: &str) -> Option<T> {
    std::env::var(format!("HOSTILE_{name}")).ok()?.parse().ok()
}

/// With `HOSTILE_TRACE`, says when something began and how long it took.
fn trace(began: Instant, what: std::fmt::Arguments) {
    static FIRST: OnceLock<Instant> = OnceLock::new();
    if setting::<u8>("TRACE").is_some() {
        println!("{:.3?} +{:.3?} {what}", began - *FIRST.get_or_init(|| began), began.elapsed());
    }
}

#[derive(Clone, Copy, Debug)]
enum Ending {
    TimesOut,
    Cancels,
    Disconnects,
    /// It reads nothing for a while, and then disconnects.
    Sulks,
}

#[derive(Default)]
struct Tally {
    /// By error code, or `ok`.
    outcomes: BTreeMap<String, usize>,
    longest: Duration,
}

struct Run {
    cluster: Cluster,
    started: Instant,
    /// `None` for the short run.
    length: Option<Duration>,
    tallies: Mutex<BTreeMap<&'static str, Tally>>,
    is_over: AtomicBool,
}

#[test]
fn no_statement_stops_a_node_or_its_other_clients() {
    let (cluster, length) = (Cluster::start(NODES), setting("SECONDS").map(Duration::from_secs));
    let pid = |node| Pid::from_raw(cluster.describe(node, "pid").parse().unwrap());
    let limit = Rlimit { current: Some(ADDRESS_SPACE), maximum: Some(ADDRESS_SPACE) };
    (0..NODES).for_each(|node| _ = prlimit(pid(node), Resource::As, limit).unwrap());
    let mut client = Raw::start(cluster.port(0), "tributary");
    client.query("SET statement_timeout = 0");
    for sql in statements::SETUP.iter().chain(bystander::SETUP) {
        let replies = client.query(sql);
        assert!(replies[0].starts_with('C'), "{sql}: {replies:?}");
    }
    let logged_before = changes_of_state(&cluster).len();
    let (tallies, is_over) = Default::default();
    let run = Run { cluster, started: Instant::now(), length, tallies, is_over };
    let [hits, writes] = run.attack_among_bystanders();

    for (family, Tally { outcomes, longest }) in run.tallies.lock().unwrap().iter() {
        println!("{family:24} longest {longest:8.2?} {outcomes:?}");
    }
    report("hits", &hits);
    report("writes", &writes);
    let peaks: Vec<_> = (0..NODES).map(|node| peak_mebibytes(&run.cluster, node)).collect();
    println!("peak MiB: {peaks:?}");
    assert!(peaks.iter().all(|peak| peak.is_some_and(|peak| peak <= MOST_MEBIBYTES)));
    let is_internal = |tally: &Tally| tally.outcomes.keys().any(|code| code.starts_with("XX"));
    assert!(!run.tallies.lock().unwrap().values().any(is_internal), "an internal error");
    if length.is_some() {
        assert_eq!(changes_of_state(&run.cluster)[logged_before..], [""; 0]);
        for waits in [hits, writes] {
            assert!(percentile(&waits.sent, 0.99) < MOST_P99 && waits.errors.is_empty());
        }
    }
}

fn report(name: &str, Waits { sent, due, errors }: &Waits) {
    let spread = |waits| [0.5, 0.99, 0.999, 1.0].map(|share| percentile(waits, share));
    println!("{} {name}, {} failed; median, p99, p99.9 and longest:", sent.len(), errors.len());
    println!("  since sent {:.1?}\n  since due  {:.1?}", spread(sent), spread(due));
}

/// `None` if the node has died.
fn peak_mebibytes(cluster: &Cluster, node: usize) -> Option<u64> {
    let status = std::fs::read_to_string(format!("/proc/{}/status", cluster.describe(node, "pid")));
    let peak = status.ok()?.lines().find_map(|line| Some(line.strip_prefix("VmHWM:")?.to_owned()));
    Some(peak?.trim_end_matches("kB").trim().parse::<u64>().ok()? >> 10)
}

/// What sequencers have logged of nodes that went down or came up, oldest first.
fn changes_of_state(cluster: &Cluster) -> Vec<String> {
    let log = |id| std::fs::read_to_string(cluster.dir().join(format!("node{id}.log"))).unwrap();
    let logs: String = (1..=NODES).map(log).collect();
    let changes = logs.lines().filter(|line| line.contains("node state"));
    let mut changes: Vec<_> = changes.map(String::from).collect();
    changes.sort();
    changes
}

impl Run {
    /// Returns the waits of the bystanders' hits and writes.
    fn attack_among_bystanders(&self) -> [Waits; 2] {
        let hit = |node| (format!("SELECT n FROM counters WHERE id = {node}"), 2);
        let write = |node| (format!("UPDATE counters SET n = n + 1 WHERE id = {node}"), 20);
        scope(|threads| {
            let bystanders = [hit, write].map(|request: fn(usize) -> (String, u64)| {
                Vec::from_iter((0..NODES).map(|node| {
                    let ((sql, millis), port) = (request(node), self.cluster.port(node));
                    let period = Duration::from_millis(millis);
                    threads.spawn(move || bystander::repeat(port, &sql, period, &self.is_over))
                }))
            });
            let clients = setting("CLIENTS").unwrap_or(4);
            let attack = |client| threads.spawn(move || self.attack(client, clients));
            let attackers: Vec<_> = (0..clients).map(attack).collect();
            let outcomes: Vec<_> = attackers.into_iter().map(|thread| thread.join()).collect();
            self.is_over.store(true, Ordering::Relaxed);
            outcomes.into_iter().for_each(|outcome| outcome.unwrap());
            bystanders.map(|all| Waits::merge(all.into_iter().map(|it| it.join().unwrap())))
        })
    }

    fn attack(&self, client: usize, clients: usize) {
        let rng = StdRng::seed_from_u64(setting("SEED").unwrap_or(0) * 1000 + client as u64);
        let scale = if self.length.is_some() { 1.0 } else { 0.6 };
        let mut generator = Generator { rng, client, scale };
        let only: String = setting("FAMILY").unwrap_or_default();
        let families: Vec<_> = FAMILIES
            .iter()
            .filter(|(name, _)| only.split(',').any(|it| name.contains(it)))
            .collect();
        for turn in (client..).step_by(clients) {
            let family = match self.length {
                None if turn < 2 * families.len() => turn % families.len(),
                Some(length) if self.started.elapsed() < length => {
                    generator.rng.random_range(0..families.len())
                }
                _ => return,
            };
            let attack = generator.attack(*families[family]);
            let rng = &mut generator.rng;
            let endings = [Ending::Cancels, Ending::Disconnects, Ending::Sulks];
            let ending = *endings.get(rng.random_range(0..8)).unwrap_or(&Ending::TimesOut);
            let patience = Duration::from_millis(rng.random_range(50..2000)).mul_f64(scale.powi(3));
            self.send(self.cluster.port(rng.random_range(0..NODES)), &attack, ending, patience);
        }
    }

    fn send(&self, port: u16, attack: &Attack, ending: Ending, patience: Duration) {
        let began = Instant::now();
        let timeout = if let Ending::TimesOut = ending { patience.as_millis() } else { 0 };
        let (stream, key) = log_in(port, timeout).expect("a node takes no connections");
        let is_answered = AtomicBool::new(false);
        let outcomes = scope(|threads| {
            threads.spawn(|| _ = (&stream).write_all(&attack.bytes));
            threads.spawn(|| {
                let mut next = began + patience;
                while !is_answered.load(Ordering::Relaxed) {
                    sleep(Duration::from_millis(5));
                    match ending {
                        _ if Instant::now() < next => continue,
                        Ending::TimesOut => return,
                        Ending::Cancels => cancel(port, &key),
                        Ending::Disconnects | Ending::Sulks => _ = stream.shutdown(Shutdown::Both),
                    }
                    next = Instant::now() + Duration::from_millis(100);
                }
            });
            if let Ending::Sulks = ending {
                sleep(patience);
            }
            let outcomes = read_outcomes(&stream, attack.replies);
            is_answered.store(true, Ordering::Relaxed);
            _ = stream.shutdown(Shutdown::Both);
            outcomes
        });
        let sql = attack.bytes[..attack.bytes.len().min(900)].escape_ascii();
        let (family, took, bytes) = (attack.family, began.elapsed(), attack.bytes.len());
        trace(began, format_args!("{family} {ending:?} {patience:.2?} {outcomes:?} {bytes} {sql}"));
        assert!(!outcomes.contains(&"stuck".into()), "{ending:?}, and no answer to {sql}");
        let mut tallies = self.tallies.lock().unwrap();
        let tally = tallies.entry(attack.family).or_default();
        tally.longest = tally.longest.max(took);
        outcomes.into_iter().for_each(|outcome| *tally.outcomes.entry(outcome).or_default() += 1);
    }
}

/// The next message's tag, and the start of its body.
fn read_message(input: &mut impl Read) -> io::Result<(u8, Vec<u8>)> {
    let mut header = [0; 5];
    input.read_exact(&mut header)?;
    let [tag, length @ ..] = header;
    let (mut body, mut start) = (input.take(u64::from(u32::from_be_bytes(length)) - 4), Vec::new());
    body.by_ref().take(64).read_to_end(&mut start)?;
    io::copy(&mut body, &mut io::sink()).map(|_| (tag, start))
}

/// Returns a connection with this `statement_timeout`, and the key that cancels its statements.
fn log_in(port: u16, timeout: u128) -> io::Result<(TcpStream, Vec<u8>)> {
    let (mut stream, mut key) = (Raw::open(port).stream, Vec::new());
    stream.write_all(&message(0, b"\0\x03\0\0user\0tributary\0\0")[1..])?;
    stream.write_all(&encode(&format!("Query SET statement_timeout = {timeout}")))?;
    for _ in 0..2 {
        while let (tag @ ..b'Z', body) = read_message(&mut stream)? {
            key = if tag == b'K' { body } else { key };
        }
    }
    Ok((stream, key))
}

fn cancel(port: u16, key: &[u8]) {
    const CANCEL_REQUEST: u32 = 80_877_102;
    Raw::open(port).send(&message(0, &[&CANCEL_REQUEST.to_be_bytes(), key].concat())[1..]);
}

fn read_outcomes(stream: &TcpStream, count: usize) -> Vec<String> {
    let mut input = BufReader::with_capacity(256 << 10, stream);
    let (mut outcomes, mut error) = (Vec::new(), None);
    while outcomes.len() < count {
        match read_message(&mut input) {
            Ok((b'E', body)) => {
                let code = body.split(|byte| *byte == 0).find_map(|it| it.strip_prefix(b"C"));
                error = code.map(|code| code.escape_ascii().to_string());
            }
            Ok((b'Z', _)) => outcomes.push(error.take().unwrap_or("ok".into())),
            Ok(_) => {}
            Err(error) => {
                let is_stuck = error.kind() == io::ErrorKind::WouldBlock;
                outcomes.push(if is_stuck { "stuck" } else { "closed" }.into());
                break;
            }
        }
    }
    outcomes
}
