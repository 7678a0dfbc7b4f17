//! The clients of `--foreign-keys`, who race to write a few parents and their children.
//!
//! Invariant: each removes what it has added, so a read of all the tables stays small, and no clan
//! is held by a lien for long.

use std::collections::VecDeque;
use std::time::Duration;

use rand::Rng;
use rand::seq::IndexedRandom;
use tokio::task::JoinSet;

use super::session::{Form, Session};
use super::traps::Untried;
use super::{Client, Load};
use crate::history::{Reply, Route};
use crate::model::kin::{CODES, Change, Deed, Kin, LASTING, listed};
use crate::model::{Query, Shape};

const EVERYONE: Query = Query { shape: Shape::Everyone, key: None };
const BEGINS: [&str; 4] = [
    "BEGIN",
    "BEGIN ISOLATION LEVEL READ COMMITTED",
    "BEGIN ISOLATION LEVEL REPEATABLE READ",
    "BEGIN ISOLATION LEVEL SERIALIZABLE",
];
/// What each tenant writes, and how many of those rows it keeps.
const TENANTS: [(Kin, usize); 6] = [
    (Kin::House, 5),
    (Kin::House, 5),
    (Kin::Room, 5),
    (Kin::Guest, 4),
    (Kin::Lien, 1),
    (Kin::Pledge, 1),
];

impl Load {
    pub(super) fn start_kin(&self, tasks: &mut JoinSet<()>, mut client: impl FnMut() -> Client) {
        let untried = || Some(self.untried.clone());
        for (turn, (kin, most)) in TENANTS.into_iter().enumerate() {
            tasks.spawn(tenant(client(), kin, most, turn == 0, untried()));
        }
        for may_bypass in [true, false] {
            tasks.spawn(steward(client(), may_bypass, [untried(), untried()]));
            tasks.spawn(onlooker(client()));
        }
    }
}

/// Adds, moves and removes children, often under a parent that is just going.
async fn tenant(mut client: Client, kin: Kin, most: usize, may_bypass: bool, mut untried: Untried) {
    let mut own = VecDeque::new();
    while client.load.is_running() {
        let settings = client.some_settings();
        let Some(mut session) = client.connect_writer(may_bypass, settings).await else { continue };
        while client.load.is_running() && client.stays(&session) {
            client.rest(20).await;
            let parent = match kin {
                Kin::Room => some_row(&mut client, &mut session, Kin::House).await.map(|it| it.0),
                _ => Some(client.rng.random_range(0..CODES)),
            };
            let Some(parent) = parent else { continue };
            let deeds = match (own.front(), own.back()) {
                (_, Some(&id)) if client.rng.random_bool(0.3) => {
                    vec![Deed::new(kin, id, Change::Move(parent))]
                }
                (Some(&id), _) if own.len() >= most => vec![Deed::new(kin, id, Change::Remove)],
                _ => arrival(&mut client, kin, parent),
            };
            let reply = enact(&mut client, &mut session, &deeds).await;
            match (deeds[0].change, reply) {
                (Change::Add(_), Reply::Refused | Reply::Rejected | Reply::AlreadyDone) => {}
                (Change::Add(_), reply) => {
                    untried.take_if(|_| reply.succeeded());
                    own.push_back(deeds[0].id);
                }
                (Change::Remove, reply) if reply.succeeded() => _ = own.pop_front(),
                _ => {}
            }
        }
    }
}

/// A house may come with a room, and a pledge ahead of its clan.
fn arrival(client: &mut Client, kin: Kin, parent: i64) -> Vec<Deed> {
    let (id, other) = (client.load.unique(), client.load.unique());
    let companion = match kin {
        Kin::House => Some(Deed::new(Kin::Room, other, Change::Add(id))),
        Kin::Pledge => Some(Deed::new(Kin::Clan, other, Change::Add(parent))),
        _ => None,
    };
    let companion = companion.filter(|_| client.rng.random());
    [Deed::new(kin, id, Change::Add(parent))].into_iter().chain(companion).collect()
}

/// Founds clans, changes their codes, deletes them, and replaces them under the same code.
async fn steward(mut client: Client, may_bypass: bool, [mut unmoved, mut unremoved]: [Untried; 2]) {
    while client.load.is_running() {
        let settings = client.some_settings();
        let Some(mut session) = client.connect_writer(may_bypass, settings).await else { continue };
        while client.load.is_running() && client.stays(&session) {
            client.rest(30).await;
            let (new, code) = (client.load.unique(), client.rng.random_range(LASTING + 1..CODES));
            let found = |code| Deed::new(Kin::Clan, new, Change::Add(code));
            let clan = some_row(&mut client, &mut session, Kin::Clan).await;
            let (id, old) = clan.unwrap_or((LASTING, LASTING));
            let from = client.rng.random_bool(0.7).then_some(old);
            let deed = |change| Deed { kin: Kin::Clan, id, change, from };
            let deeds = match client.rng.random_range(0..10) {
                _ if session.is_broken() => break,
                turn if turn < 4 || id == LASTING => vec![found(code)],
                4..7 => vec![deed(Change::Move(code))],
                7..9 => vec![deed(Change::Remove)],
                _ => vec![deed(Change::Remove), found(old)],
            };
            match (deeds[0].change, enact(&mut client, &mut session, &deeds).await) {
                (Change::Move(_), Reply::Rows(_)) => _ = unmoved.take(),
                (Change::Remove, Reply::Rows(_)) => _ = unremoved.take(),
                _ => {}
            }
        }
    }
}

async fn onlooker(mut client: Client) {
    while client.load.is_running() {
        let settings = client.some_settings();
        let Some(mut session) = client.connect(None, settings).await else { continue };
        while client.load.is_running() && client.stays(&session) {
            let family = Shape::Family.of(client.rng.random_range(0..CODES));
            let query = if client.rng.random() { EVERYONE } else { family };
            session.read(query, some_route(&mut client)).await;
            client.rest(10).await;
        }
    }
}

/// The id and link of a row that a read has just shown.
async fn some_row(client: &mut Client, session: &mut Session, kin: Kin) -> Option<(i64, i64)> {
    let Reply::Rows(rows) = session.read(EVERYONE, some_route(client)).await else { return None };
    let rows = rows.iter().filter_map(|row| listed(row)).filter(|((kind, _), _)| *kind == kin);
    Vec::from_iter(rows).choose(&mut client.rng).map(|&((_, id), link)| (id, link))
}

fn some_route(client: &mut Client) -> Route {
    if client.rng.random_bool(0.3) { Route::Uncached } else { Route::Cached }
}

async fn enact(client: &mut Client, session: &mut Session, deeds: &[Deed]) -> Reply {
    let form = if client.rng.random() { Form::Script } else { Form::Prepared };
    let idle = Duration::from_millis(client.rng.random_range(0..40));
    let begin = BEGINS[client.rng.random_range(0..BEGINS.len())];
    let is_explicit = client.rng.random_bool(0.4) || (form == Form::Prepared && deeds.len() > 1);
    session.enact(deeds, form, is_explicit.then_some((begin, idle))).await
}
