//! What a node must know to find the sequencer, how it keeps that, and how it hears of it.
//!
//! Invariants: a node's cluster id never changes once it has one, and is in both its store and its
//! log before the node takes part in any group. A charter is only a hint about where the sequencer
//! is: a node serves nothing until a live leader has admitted it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join, join_all};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};
use tributary_epoch::steering::HEARTBEAT;
use tributary_epoch::steering::SEQUENCER_REQUEST;
use tributary_epoch::{Epoch, NodeRole, Refusal};
use tributary_host::{Address, Host, Lane, Message, Request};
use tributary_replica::{GroupId, Replicas};
use tributary_store::{Batch, Store};

use crate::acceptance::Acceptance;
use crate::solo::Solos;
use crate::{Config, Provenance};

/// No group has this id, so its keys are free for the node's own use.
pub(crate) const LOCAL: GroupId = GroupId(u32::MAX - 1);
/// Of the stored charter. A node refuses one of another format.
const FORMAT: u32 = 1;
/// A greeting is answered from memory, and `init` waits for the slowest of each round.
pub(crate) const GREETING_TIMEOUT: Duration = Duration::from_millis(500);
/// Keeps a long wait from filling the log.
const ROUNDS_PER_WARNING: u64 = 100;
/// Bounds what is remembered of strangers. It is more than any cluster has nodes.
const MAX_CALLERS: usize = 1 << 14;

const NO_WITNESS: &str = "this node's disk says that it is the whole cluster, and its --join peers are \
    blank, so they cannot tell whether that has grown since. Start its other nodes if it has. If it \
    is growing now, run `tributary resume --disks-are-current`";
const COPIED: &str = "this node's data directory is a copy, and says that the node is the whole \
    cluster, which may have grown since the copy was made. If it has, add another node to --join. \
    If not, run `tributary resume --disks-are-current`";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Charter {
    pub cluster: u64,
    /// The nodes that hold a replica of the sequencer, or are to.
    pub voters: Vec<Address>,
    /// The epoch at which that was so. At 0, the voters are those that `init` chose.
    pub epoch: Epoch,
    pub solos: Solos,
}

impl Charter {
    /// Only the voters that `init` chose may start the sequencer from nothing.
    pub fn founders(&self) -> &[Address] {
        if self.epoch == Epoch(0) { &self.voters } else { &[] }
    }

    fn is_only(&self, node: &Address) -> bool {
        self.voters == std::slice::from_ref(node)
    }

    fn age(&self) -> (Epoch, u64) {
        (self.epoch, self.solos.count())
    }
}

/// Trades charters with a peer.
#[derive(Serialize, Deserialize)]
pub(crate) struct Hello {
    charter: Option<Charter>,
    role: NodeRole,
    /// Asks for [`Greeting::acquaintances`].
    canvass: bool,
    /// See [`Acceptance`].
    has_spent_flag: bool,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Greeting {
    /// Its identity, which need not be the name that it was called by.
    pub address: Address,
    pub zone: String,
    pub role: NodeRole,
    pub charter: Option<Charter>,
    pub standing: Standing,
    has_spent_flag: bool,
    /// Its `--join` list, and those that greeted it before it had a cluster.
    pub acquaintances: Vec<Address>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Standing {
    /// Its data directory might be another cluster's, so nobody takes its charter.
    Unchecked,
    Checked,
    Admitted,
}

impl Message for Hello {
    const NAME: &str = "epoch.hello";
    const LANE: Lane = Lane::Control;
    const IS_GREETING: bool = true;
}

impl Request for Hello {
    type Response = Greeting;
}

struct Known {
    charter: Option<Charter>,
    standing: Standing,
    callers: BTreeSet<Address>,
    /// The identities under which `--join` peers have answered.
    named: BTreeMap<Address, Address>,
    /// The disk says that this node is the whole cluster, and no other node has confirmed that.
    is_unconfirmed: bool,
    /// It serves all the same. See [`Solos`].
    is_solo: bool,
    /// An operator has said that the disk is current.
    is_trusted: bool,
    /// Why it waits for that, if it does.
    doubt: Option<&'static str>,
    /// A voter of the grown cluster from which this disk's history has parted.
    rival: Option<Address>,
}

impl Known {
    /// A charter that may be from before the cluster grew is not passed on, or it would come back as testimony.
    fn shown_standing(&self) -> Standing {
        if self.is_unconfirmed && !self.is_solo { Standing::Unchecked } else { self.standing }
    }
}

/// Holds the node's charter.
pub(crate) struct Registry {
    host: Host,
    store: Arc<dyn Store>,
    replicas: Replicas,
    zone: String,
    role: NodeRole,
    seeds: Vec<Address>,
    provenance: Provenance,
    known: Mutex<Known>,
    saved: tokio::sync::Mutex<Option<Charter>>,
    pub changed: Notify,
    pub acceptance: Acceptance,
}

impl Registry {
    pub fn start(
        host: Host,
        store: Arc<dyn Store>,
        config: &Config,
        replicas: Replicas,
    ) -> Result<Arc<Registry>, Refusal> {
        let acceptance = Acceptance::load(host.clone(), store.clone(), replicas.clone())
            .map_err(|it| unreadable(&it))?;
        let rival = store.get(&LOCAL.key(b"rival")).map_err(|error| unreadable(&error))?;
        if let Some(rival) = rival.filter(|_| !replicas.accepts_loss()) {
            return Err(second_history(&String::from_utf8_lossy(&rival)));
        }
        let charter = load(&*store, host.address())?;
        match &charter {
            Some(charter) => check_log(&replicas, charter.cluster)?,
            None if replicas.cluster().is_none() && !replicas.stored().is_empty() => {
                return Err(foreign_log("does not say which cluster it is of, and has no store"));
            }
            None => {}
        }
        if charter.is_some() || replicas.cluster().is_some() {
            host.take_only_greetings();
        }
        let standing = if charter.is_some() { Standing::Unchecked } else { Standing::Checked };
        let known = Known {
            is_unconfirmed: charter.as_ref().is_some_and(|it| it.is_only(host.address())),
            is_solo: false,
            is_trusted: false,
            doubt: None,
            rival: None,
            charter,
            standing,
            callers: BTreeSet::new(),
            named: BTreeMap::new(),
        };
        let registry = Arc::new(Registry {
            host: host.clone(),
            store,
            replicas,
            zone: config.zone.clone(),
            role: config.role,
            seeds: config.join.clone(),
            provenance: config.provenance,
            saved: tokio::sync::Mutex::new(known.charter.clone()),
            known: Mutex::new(known),
            changed: Notify::new(),
            acceptance,
        });
        let this = registry.clone();
        host.on_request(move |from, hello, responder| responder.reply(this.on_hello(from, hello)));
        Ok(registry)
    }

    pub fn charter(&self) -> Option<Charter> {
        self.known.lock().charter.clone()
    }

    /// Those that have greeted this node before it was admitted.
    pub fn callers(&self) -> Vec<Address> {
        self.known.lock().callers.iter().cloned().collect()
    }

    pub fn seeds(&self) -> &[Address] {
        &self.seeds
    }

    /// Whether `--join` names this node, by its identity or by another name.
    pub fn names(&self, node: &Address) -> bool {
        self.seeds.contains(node) || self.known.lock().named.values().any(|it| it == node)
    }

    /// Whether `--join` names a node that is not known to be this one.
    pub fn names_another(&self) -> bool {
        let named = &self.known.lock().named;
        self.seeds.iter().any(|seed| named.get(seed).unwrap_or(seed) != self.host.address())
    }

    pub fn is_solo(&self) -> bool {
        self.known.lock().is_solo
    }

    /// Takes an operator's word that the disk is current.
    pub fn trust_disk(&self) {
        self.known.lock().is_trusted = true;
    }

    /// Why the node waits for that word, if it does.
    pub fn complaint(&self) -> Option<String> {
        self.known.lock().doubt.map(String::from)
    }

    pub fn set_admitted(&self) {
        let mut known = self.known.lock();
        known.standing = Standing::Admitted;
        known.callers.clear();
    }

    /// Takes a first charter, or a later one of the same cluster and the same history.
    pub fn adopt(&self, charter: Charter) {
        let (me, mut known) = (self.host.address(), self.known.lock());
        if let Some(own) = &known.charter {
            if own.cluster != charter.cluster || known.rival.is_some() {
                return;
            }
            let rival = charter.voters.iter().find(|voter| *voter != me);
            if known.is_unconfirmed && rival.is_some() && !own.solos.lead_to(&charter.solos) {
                known.rival = rival.cloned();
                return rival.into_iter().for_each(|rival| self.give_way(rival.clone()));
            }
            // Only this node knows which solo starts are in the past of its disk.
            let is_hearsay = own.is_only(me) && rival.is_none() && own.solos != charter.solos;
            if is_hearsay || own.age() >= charter.age() {
                return;
            }
        }
        known.charter = Some(charter);
        self.changed.notify_one();
    }

    /// A cache node may outlive all the disks of its cluster, so a blank disk is not tied to that on its word.
    fn hear_of_cluster(&self, charter: Option<Charter>, from: NodeRole) {
        let is_blank = self.role != NodeRole::Cache && self.known.lock().charter.is_none();
        if let Some(charter) = charter.filter(|_| !(is_blank && from == NodeRole::Cache)) {
            self.adopt(charter);
        }
    }

    /// Stops the node, with a note on its disk so that it does not start again.
    fn give_way(&self, rival: Address) {
        let (host, store) = (self.host.clone(), self.store.clone());
        self.host.spawn(async move {
            let noted = record(&host, store, b"rival", rival.as_str().into()).await;
            host.fail(noted.err().unwrap_or_else(|| second_history(rival.as_str())));
        });
    }

    /// A node that has been admitted may be part of the very incident that has spent the flag.
    fn hear_of_flag(&self, is_spent: bool) {
        if is_spent && self.known.lock().standing < Standing::Admitted {
            self.acceptance.withdraw();
        }
    }

    fn on_hello(&self, from: &Address, hello: Hello) -> Greeting {
        self.hear_of_flag(hello.has_spent_flag);
        self.hear_of_cluster(hello.charter, hello.role);
        let mut known = self.known.lock();
        if known.standing < Standing::Admitted && known.callers.len() < MAX_CALLERS {
            known.callers.insert(from.clone());
        }
        let acquaintances = self.seeds.iter().chain(&known.callers).filter(|_| hello.canvass);
        Greeting {
            address: self.host.address().clone(),
            zone: self.zone.clone(),
            role: self.role,
            charter: known.charter.clone(),
            standing: known.shown_standing(),
            has_spent_flag: self.acceptance.is_spent(),
            acquaintances: acquaintances.cloned().collect(),
        }
    }

    /// Sends the greeting at once. The future takes in the answer.
    pub fn greet(&self, peer: &Address, canvass: bool) -> impl Future<Output = Option<Greeting>> {
        let known = self.known.lock();
        let charter =
            known.charter.clone().filter(|_| known.shown_standing() > Standing::Unchecked);
        drop(known);
        let hello =
            Hello { charter, role: self.role, canvass, has_spent_flag: self.acceptance.is_spent() };
        let call = self.host.call(peer, hello, GREETING_TIMEOUT);
        let seed = self.seeds.contains(peer).then(|| peer.clone());
        async move {
            let greeting = call.await.ok()?;
            self.hear_of_flag(greeting.has_spent_flag);
            if let Some(seed) = seed {
                self.known.lock().named.insert(seed, greeting.address.clone());
            }
            let trusted =
                greeting.charter.clone().filter(|_| greeting.standing > Standing::Unchecked);
            self.hear_of_cluster(trusted, greeting.role);
            Some(greeting)
        }
    }

    /// Greets the `--join` peers and the sequencer's voters, and doesn't wait for their answers.
    pub fn greet_all(self: &Arc<Self>) {
        let voters = self.charter().map(|charter| charter.voters).unwrap_or_default();
        let peers: BTreeSet<_> = self.seeds.iter().cloned().chain(voters).collect();
        peers.into_iter().filter(|peer| peer != self.host.address()).for_each(|it| self.invite(it));
    }

    pub fn invite(self: &Arc<Self>, peer: Address) {
        let this = self.clone();
        self.host.spawn(async move { _ = this.greet(&peer, false).await });
    }

    /// Refuses a data directory if the `--join` peers serve another cluster and none knows its own.
    pub async fn check(&self) -> Result<(), Refusal> {
        if let Some(own) =
            self.charter().filter(|_| self.known.lock().standing == Standing::Unchecked)
        {
            let greetings = join_all(self.seeds.iter().map(|seed| self.greet(seed, false))).await;
            let peers = greetings.iter().flatten().filter(|it| it.address != *self.host.address());
            let clusters = peers.filter_map(|it| Some((it, it.charter.as_ref()?.cluster)));
            let (ours, theirs): (Vec<_>, Vec<_>) = clusters.partition(|(_, id)| *id == own.cluster);
            let foreign = theirs.iter().find(|(peer, _)| peer.standing == Standing::Admitted);
            if let Some((peer, cluster)) = foreign.filter(|_| ours.is_empty()) {
                return Err(Refusal(format!(
                    "the data directory belongs to another cluster ({:x}) than {} does ({cluster:x}); \
                     use an empty directory, or correct --join",
                    own.cluster, peer.address
                )));
            }
        }
        self.known.lock().standing = Standing::Checked;
        Ok(())
    }

    /// Settles whether a disk that says that this node is the whole cluster may be used, and how.
    pub async fn confirm_solitude(self: &Arc<Self>) {
        self.ask_witnesses().await;
        self.known.lock().doubt = None;
        let names_another = self.names_another();
        if self.take_verdict(names_another) {
            // `give_way` is stopping the node.
            std::future::pending().await
        }
    }

    /// Starts solo, if there was no witness. Returns whether this disk is a second history.
    fn take_verdict(self: &Arc<Self>, had_witness: bool) -> bool {
        let known = &mut *self.known.lock();
        let own = known.charter.as_mut().filter(|it| it.is_only(self.host.address()));
        match own.filter(|_| known.is_unconfirmed && !had_witness) {
            Some(own) => {
                own.solos.add(self.host.random());
                known.is_solo = true;
                self.host.outstay_successors();
                self.seclude();
            }
            None => known.is_unconfirmed = false,
        }
        known.rival.is_some()
    }

    /// Of other nodes' messages, lets in only those that tell who they are. Whoever sends another
    /// takes this node for a member of something larger, and is asked for its charter.
    fn seclude(self: &Arc<Self>) {
        let (registry, last_asked) = (Arc::downgrade(self), Mutex::new(None::<Instant>));
        self.host.screen(move |from, name| {
            if !from.is_a_node() || [Hello::NAME, SEQUENCER_REQUEST].contains(&name) {
                return true;
            }
            let mut last_asked = last_asked.lock();
            if last_asked.is_none_or(|at| at.elapsed() > HEARTBEAT) {
                *last_asked = Some(Instant::now());
                registry.upgrade().into_iter().for_each(|it| it.invite(from.clone()));
            }
            false
        });
    }

    /// If the disk says that this node is the sequencer's only voter, waits until every `--join`
    /// peer has answered, or one has said otherwise. The cluster may have grown since, and then one
    /// of them was the first to join. One that is blank may have forgotten that.
    async fn ask_witnesses(&self) {
        let me = self.host.address();
        let mut heard = BTreeMap::<Address, Greeting>::new();
        for round in 0_u64.. {
            if self.charter().is_none_or(|it| !it.is_only(me)) || self.known.lock().rival.is_some()
            {
                return;
            }
            let is_silent = |it: &Address| it != me && !heard.contains_key(it);
            let silent = Vec::from_iter(self.seeds.iter().filter(|it| is_silent(it)).cloned());
            let doubt = self.doubt(&heard).filter(|_| !self.known.lock().is_trusted);
            if silent.is_empty() && doubt.is_none() {
                return;
            }
            let doubt = doubt.filter(|_| silent.is_empty());
            self.known.lock().doubt = doubt;
            if round % ROUNDS_PER_WARNING == 1 && !silent.is_empty() {
                tracing::warn!(
                    ?silent,
                    "waiting for --join peers, which may know of a larger cluster"
                );
            } else if round % ROUNDS_PER_WARNING == ROUNDS_PER_WARNING / 10
                && let Some(doubt) = doubt
            {
                tracing::warn!("{doubt}");
            }
            let asked =
                BTreeSet::from_iter(self.callers().into_iter().filter(is_silent).chain(silent));
            let greetings = join_all(asked.iter().map(|peer| self.greet(peer, false)));
            let (greetings, ()) = join(greetings, sleep(HEARTBEAT)).await;
            // One that is still checking its disk has a charter, but has not let us take it.
            let told = |it: &Greeting| it.standing > Standing::Unchecked || it.address == *me;
            let answers = asked.into_iter().zip(greetings);
            heard.extend(answers.filter_map(|(peer, it)| Some((peer, it.filter(told)?))));
        }
    }

    /// Why the cluster may have grown, although none of these knows of that.
    fn doubt(&self, heard: &BTreeMap<Address, Greeting>) -> Option<&'static str> {
        let mut seeds = self.seeds.iter().filter_map(|seed| heard.get(seed));
        match self.provenance {
            Provenance::Unbroken => None,
            _ if seeds.any(|it| it.charter.is_none()) => Some(NO_WITNESS),
            Provenance::Copied if !self.names_another() => Some(COPIED),
            Provenance::Copied | Provenance::Unknown => None,
        }
    }

    /// Makes the charter durable, and returns it.
    pub async fn save(&self) -> Result<Option<Charter>, Refusal> {
        let mut saved = self.saved.lock().await;
        let Some(charter) = self.charter() else { return Ok(None) };
        check_log(&self.replicas, charter.cluster)?;
        if saved.as_ref() != Some(&charter) {
            let value = postcard::to_stdvec(&(FORMAT, self.host.address(), &charter));
            let value = value.expect("a charter can be encoded");
            record(&self.host, self.store.clone(), b"charter", value).await?;
            *saved = Some(charter.clone());
        }
        // A log without an id is empty, or was converted together with this store.
        if self.replicas.cluster().is_none() {
            self.replicas.set_cluster(charter.cluster).await.map_err(unrecorded)?;
        }
        self.host.set_cluster_id(charter.cluster);
        Ok(Some(charter))
    }
}

/// Two clusters' logs have different entries under the same terms, which Raft would take for the same.
fn check_log(replicas: &Replicas, cluster: u64) -> Result<(), Refusal> {
    match replicas.cluster().filter(|id| *id != cluster) {
        Some(id) => {
            Err(foreign_log(&format!("belongs to another cluster ({id:x}, not {cluster:x})")))
        }
        None => Ok(()),
    }
}

fn foreign_log(why: &str) -> Refusal {
    Refusal(format!(
        "the log in the data directory's `raft` {why}; put back the `raft` and `store` that belong \
         together, or move both away, and the node catches up from the others"
    ))
}

fn unrecorded(error: tributary_store::Error) -> Refusal {
    Refusal(format!("cannot record the cluster: {error}"))
}

pub(crate) async fn record(
    host: &Host,
    store: Arc<dyn Store>,
    name: &[u8],
    value: Vec<u8>,
) -> Result<(), Refusal> {
    let mut batch = Batch::new();
    batch.put(LOCAL.key(name), value);
    let written = host.blocking(move || store.write(&batch).and_then(|()| store.flush())).await;
    written.map_err(unrecorded)
}

fn second_history(rival: &str) -> Refusal {
    Refusal(format!(
        "this data directory is from before the cluster grew to include {rival}, and has run by \
         itself since, so any writes that it took meanwhile are in no other copy. Move it away, \
         add {rival} to --join, and start empty; the runbook says how to read those writes"
    ))
}

fn unreadable(why: &dyn std::fmt::Display) -> Refusal {
    Refusal(format!("cannot read the data directory: {why}; empty it, and the node catches up"))
}

/// The sequencer's voters, if the store of the node at `address` says that it has been in a cluster.
pub fn voters_on_disk(store: &dyn Store, address: &Address) -> Option<Vec<Address>> {
    Some(load(store, address).ok()??.voters)
}

fn load(store: &dyn Store, address: &Address) -> Result<Option<Charter>, Refusal> {
    let record = store.get(&LOCAL.key(b"charter")).map_err(|error| unreadable(&error))?;
    let Some(record) = record else { return Ok(None) };
    let (format, owner, charter): (u32, Address, Charter) =
        postcard::from_bytes(&record).map_err(|error| unreadable(&error))?;
    if format != FORMAT {
        return Err(unreadable(&format_args!("it has format {format}, not {FORMAT}")));
    }
    if owner != *address {
        return Err(Refusal(format!(
            "the data directory belongs to the node at {owner}, not {address}; start the node at \
             that address, or with an empty directory"
        )));
    }
    Ok(Some(charter))
}
