//! The one writer of a world.
//!
//! Invariant: it begins a write only when the last one's outcome is known, and only on a session
//! that has seen that outcome. So the world's versions form one sequence, whatever fails.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering::Relaxed;

use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};

use super::Client;
use super::session::{Form, Session, Settings};
use crate::history::{Reply, Request};
use crate::model::{Edit, FOUNDERS, Record, Shape, TOPICS, Table, WORLDS, World};

pub struct Author {
    client: Client,
    index: usize,
    world: World,
    /// Rows whose insertion may yet arrive a second time. They stay, so that it would fail.
    pinned: BTreeSet<i64>,
    token: Option<String>,
    /// A write that may have taken effect, and is repeated until it is known to have.
    doubt: Option<(i64, Vec<Edit>)>,
}

impl Author {
    pub fn new(client: Client, index: usize) -> Self {
        let world = World::new(index);
        Self { client, index, world, pinned: BTreeSet::new(), token: None, doubt: None }
    }

    pub async fn run(mut self) {
        while self.has_work() {
            let settings = Settings { local: self.index % 4 == 3, ..self.client.some_settings() };
            let Some(mut session) = self.client.connect_writer(self.index % 4 == 1, settings).await
            else {
                continue;
            };
            if let Some(token) = &self.token
                && !session.adopt(token).await
            {
                continue;
            }
            while self.has_work() && self.step(&mut session).await && self.client.stays(&session) {
                self.client.rest(8).await;
            }
        }
    }

    fn has_work(&self) -> bool {
        let load = &self.client.load;
        load.is_running() || (self.doubt.is_some() && !load.abandoned.load(Relaxed))
    }

    async fn step(&mut self, session: &mut Session) -> bool {
        let in_doubt = self.doubt.is_some();
        let (stamp, edits) = self.doubt.take().unwrap_or_else(|| self.compose());
        let statements: Vec<_> = edits.iter().map(Edit::statement).collect();
        let local = session.settings.local;
        let request = Request::Write { world: self.index, stamp, edits: edits.clone(), local };
        let form = if self.client.rng.random_bool(0.3) { Form::Script } else { Form::Prepared };
        let reply = session.write(request, &statements, form).await;
        if reply == Reply::Refused && !in_doubt {
            return false;
        }
        if reply.succeeded() {
            self.look_at(&edits, session).await;
            if session.bypasses() {
                self.world.apply(&edits);
                return true;
            }
            // Without the token, only repeating the write can show it to the next session.
            if let Some(token) = session.token().await {
                self.client.load.publish(&token);
                self.token = Some(token);
                self.world.apply(&edits);
                return true;
            }
        }
        let inserted = edits.iter().filter(|edit| matches!(edit, Edit::Insert(_)));
        self.pinned.extend(inserted.map(|edit| edit.record().id));
        self.doubt = Some((stamp, edits));
        false
    }

    /// Reads something that the write may have changed.
    async fn look_at(&mut self, edits: &[Edit], session: &mut Session) {
        let Record { table, parent, link, .. } = edits[0].record();
        let affected = Shape::FORUM.into_iter().filter(|shape| shape.reads(table));
        let query = affected
            .flat_map(Shape::queries)
            .filter(|query| query.owner().is_none_or(|owner| owner == self.index))
            .filter(|query| query.key.is_none_or(|key| key == parent || key == link))
            .choose(&mut self.client.rng);
        if let Some(query) = query {
            session.read(query, self.client.some_route()).await;
        }
    }

    /// Two writes in five have several statements, which nearly always span shards.
    fn compose(&mut self) -> (i64, Vec<Edit>) {
        let stamp = self.client.load.unique();
        let size = *[1, 1, 1, 2, 4].choose(&mut self.client.rng).expect("not empty");
        let mut edits: Vec<Edit> = Vec::new();
        while edits.len() < size {
            let edit = self.some_edit(stamp);
            let key = |edit: &Edit| (edit.record().table, edit.record().id);
            if edits.iter().all(|other| key(other) != key(&edit)) {
                edits.push(edit);
            }
        }
        (stamp, edits)
    }

    fn some_edit(&mut self, stamp: i64) -> Edit {
        use Table::{Comments, Follows, Threads, Users, Votes};
        let sizes =
            [(Users, 0), (Threads, 3), (Comments, 6), (Follows, 3), (Votes, 14), (Votes, 14)];
        let rng = &mut self.client.rng;
        let (table, size) = *sizes.choose(rng).expect("not empty");
        let is_loose =
            |record: &&Record| record.id >= FOUNDERS && !self.pinned.contains(&record.id);
        let loose: Vec<_> = self.world.records(table).filter(is_loose).collect();
        let thread = self.world.records(Threads).choose(rng).expect("founders stay").id;
        let user = self.world.records(Users).choose(rng).expect("founders stay").id;
        let (parent, link) = match table {
            Users => (0, stamp),
            Votes => (thread, stamp),
            Threads | Comments | Follows => (rng.random_range(0..TOPICS), user),
        };
        if let Some(old) = self.world.records(table).choose(rng)
            && (table == Users || rng.random_bool(0.25))
        {
            let parent = if table == Threads { parent } else { old.parent };
            return Edit::Update { to: Record { parent, link, stamp, ..*old }, was: old.stamp };
        }
        if loose.len() > rng.random_range(0..2 * size) {
            return Edit::Delete(**loose.choose(rng).expect("not empty"));
        }
        let id = self.client.load.unique() * WORLDS as i64 + self.index as i64;
        Edit::Insert(Record { table, id, parent, link, stamp })
    }
}
