//! Having published tables taken out of the way of a migration that is about to be relayed.
//!
//! The session itself is asked if it is idle, since only it sees what its transaction has done. Otherwise, as
//! in the middle of a batch, a connection of Tributary's is. The session acts alone where Tributary's role cannot:
//! in a restored copy of the database, and once a write has been refused.
//!
//! Invariant: the client's transaction is left as it was, but for the tables that have left the publication.

use std::collections::BTreeMap;
use std::time::Duration;

use tributary_follow::{HASTE, Migration, Obstacle};
use tributary_scan::{Token, Tokens, has_word};
use tributary_sql::{Peril, Threat, Threats};
use tributary_upstream::{Rows, identifier, literal};

use super::{Attempt, Stop};
use crate::codec::messages;
use crate::relay::asking::is_interruption;
use crate::relay::conversation::put_own_statement;
use crate::relay::{Client, RelayedSession};

/// For a table's lock. It is longer than the second after which PostgreSQL stops an autovacuum that is in the way.
const PATIENCE: Duration = Duration::from_millis(1200);
/// The same, once the session itself has waited for it.
const SECOND_PATIENCE: Duration = Duration::from_millis(100);
/// Of the texts that one session has held for it.
const MAX_PREPARED: usize = 64;

#[derive(Default)]
pub struct Sparing {
    /// The session's process id in PostgreSQL.
    backend: u32,
    /// Unsent texts that a published table could be in the way of, with a zero byte after each.
    suspects: Vec<u8>,
    /// The statements that have been prepared from such texts, by name.
    prepared: BTreeMap<Vec<u8>, Vec<u8>>,
    /// What its transaction has renamed, for as long as the session cannot be asked.
    earlier: Threats,
    /// Whether the batch being sent has been dealt with as a whole.
    pub is_cleared: bool,
    /// Whether PostgreSQL has refused it a write, for a published table's lack of a key.
    was_refused: bool,
    /// Whether its last migration went by while it could run nothing of ours.
    may_have_missed: bool,
}

impl Sparing {
    /// For the session that has this key for cancellations.
    pub fn new(key: u64) -> Sparing {
        Sparing { backend: (key >> 32) as u32, ..Sparing::default() }
    }

    pub fn is_due(&self) -> bool {
        !self.suspects.is_empty()
    }

    /// For an `ErrorResponse`, which names the routine that raised it.
    pub fn note_error(&mut self, message: &[u8]) {
        self.was_refused |=
            message.split(|byte| *byte == 0).any(|it| it == b"RCheckCmdReplicaIdentity");
    }

    /// For an idle session with this `status`.
    pub fn must_mend(&self, status: u8) -> bool {
        self.was_refused && status == b'I'
    }
}

impl<C: Client> RelayedSession<'_, C> {
    /// For each message that is about to be relayed. It is asked of every statement, so it is cheap.
    pub(in crate::relay) fn note_suspect(&mut self, message: &[u8]) {
        if self.sparing.is_cleared || !matches!(message[0], b'B' | b'P' | b'Q') {
            return;
        }
        // The last may be cut short.
        let mut strings = message[5..].split(|byte| *byte == 0);
        let [first, second] = [(); 2].map(|()| strings.next().unwrap_or_default());
        match (message[0], first, second) {
            (b'Q', text, _) if self.is_suspect(text) => {
                self.sparing.suspects.extend(text.iter().chain(&[0]))
            }
            (b'P', name, text) => {
                self.sparing.prepared.remove(name);
                if self.is_suspect(text) {
                    if self.sparing.prepared.len() == MAX_PREPARED {
                        self.sparing.prepared.pop_first();
                    }
                    self.sparing.prepared.insert(name.into(), [text, &[0]].concat());
                }
            }
            (b'B', _, name) => {
                self.sparing.suspects.extend(self.sparing.prepared.get(name).into_iter().flatten());
            }
            _ => {}
        }
    }

    fn is_suspect(&self, text: &[u8]) -> bool {
        has_word(text, "alter") || has_word(text, "drop") || self.calls_a_routine(text)
    }

    /// Whether it may call one that alters tables, be it from a `DO`.
    fn calls_a_routine(&self, text: &[u8]) -> bool {
        let catalog = self.shared().cluster.catalog();
        let routines = catalog.upstream.as_ref().map(|it| &it.routines).filter(|it| !it.is_empty());
        routines.is_some_and(|routines| {
            let text = String::from_utf8_lossy(text).to_ascii_lowercase();
            text.split(|it: char| !it.is_alphanumeric() && it != '_')
                .any(|it| routines.contains(it))
        })
    }

    fn suspects_in(&mut self, batch: &[u8]) -> Vec<u8> {
        let earlier = self.sparing.suspects.len();
        messages(batch).for_each(|message| self.note_suspect(message));
        self.sparing.suspects.split_off(earlier)
    }

    /// Whether a batch had better wait until the session can be asked.
    pub(in crate::relay) fn may_migrate(&mut self, batch: &[u8]) -> bool {
        !self.login.is_for_replication && !self.suspects_in(batch).is_empty()
    }

    /// `None` if nothing could have to be spared for it.
    async fn migration(&mut self, text: &[u8]) -> Option<Migration> {
        let has_missed = std::mem::take(&mut self.sparing.may_have_missed);
        let drops = self.put_off.edits.iter().filter(|(edit, ..)| edit.sql.is_none());
        let dropped = Vec::from_iter(drops.map(|(edit, ..)| edit.name.clone()));
        let upstream = self.shared().cluster.catalog().upstream.clone()?;
        let is_automatic = upstream.automatic.is_on && !upstream.automatic.included.is_empty();
        if !is_automatic && dropped.is_empty() && self.login.is_in_database {
            return None;
        }
        let routines =
            if self.calls_a_routine(text) { self.follow().routines().await } else { None };
        let earlier = Some(std::mem::take(&mut self.sparing.earlier))
            .filter(|_| self.talk.in_upstream_block());
        self.sparing.earlier = tributary_scan::threats(
            text,
            &routines.unwrap_or_default(),
            earlier.unwrap_or_default(),
        );
        let mut threats = std::mem::take(&mut self.sparing.earlier.all);
        let may_last = self.talk.in_upstream_block() || has_word(text, "begin");
        threats.retain(|it| it.peril != Peril::Locked || may_last);
        threats.extend(
            (has_missed && self.talk.status() == b'T').then(|| Threat::general(Peril::KeyLost)),
        );
        self.sparing.may_have_missed = threats.iter().any(|it| it.peril != Peril::Locked);
        let (sender, backend) = (self.login.user.clone(), self.sparing.backend);
        (!threats.is_empty()).then_some(Migration {
            threats,
            sender,
            backend,
            dropped,
            can_borrow: false,
        })
    }

    /// For a batch that is about to be relayed, while PostgreSQL is idle.
    pub(super) async fn clear_way(&mut self, batch: &[u8]) -> Attempt<()> {
        let text = self.suspects_in(batch);
        if !text.is_empty() || self.sparing.may_have_missed {
            Box::pin(self.spare(&text, batch)).await?;
        }
        self.sparing.is_cleared = true;
        Ok(())
    }

    async fn spare(&mut self, text: &[u8], batch: &[u8]) -> Attempt<()> {
        self.vacate_for(text).await;
        let Some(mut migration) = self.migration(text).await else { return Ok(()) };
        let is_asked = self.may_be_asked(batch).await?;
        // Without a `LOCK`, the statements would take their snapshot as soon as ours does.
        migration.can_borrow = is_asked || self.may_run_ours(batch) && !has_word(batch, "lock");
        self.sparing.may_have_missed &= !migration.can_borrow;
        if is_asked {
            self.sparing.earlier = Threats::default();
            let may_stray = self.calls_a_routine(text)
                || ["search_path", "schema", "role "].iter().any(|it| has_word(batch, it));
            self.resolve(&mut migration.threats, may_stray).await?;
        }
        match self.login.is_in_database {
            _ if migration.threats.is_empty() => Ok(()),
            true => self.spare_for(&migration, is_asked).await,
            false if is_asked => self.spare_alone(&migration.threats).await,
            false => Ok(()),
        }
    }

    async fn spare_for(&mut self, migration: &Migration, is_asked: bool) -> Attempt<()> {
        let (follow, mut found, mut own) = (self.follow(), None, Vec::new());
        if is_asked && let Some(answer) = self.ask_catalogs(&follow.question_for(migration)).await?
        {
            let in_block = self.talk.in_upstream_block();
            let is_own = |it: &mut Obstacle| {
                it.is_removable && if in_block { it.is_locked } else { it.is_certain }
            };
            let found = found.insert(follow.obstacles(migration, answer).await);
            own.extend(found.extract_if(.., is_own));
        }
        if found.as_ref().is_none_or(|it| !it.is_empty()) {
            let has_waited = self.await_locks(found.as_deref().unwrap_or_default()).await?;
            let patience = if has_waited { SECOND_PATIENCE } else { PATIENCE };
            tokio::select! {
                left = follow.give_way(migration, found, patience) => own.extend(left),
                cancelled = self.canceller.next() => return Err(Stop::Cancelled(cancelled)),
            }
        }
        let removed = self.remove(&own).await;
        if own.iter().any(Obstacle::is_lent) {
            follow.take_back(migration).await;
        }
        removed
    }

    /// Has the session wait until its tables could be unpublished, so that its own timeouts apply and PostgreSQL
    /// sees any deadlock. It keeps no lock. Returns whether it did.
    async fn await_locks(&mut self, obstacles: &[Obstacle]) -> Attempt<bool> {
        let names = Vec::from_iter(obstacles.iter().filter(|it| it.is_certain).map(|it| &*it.name));
        if names.is_empty() {
            return Ok(false);
        }
        let lock = format!("LOCK ONLY {} IN SHARE UPDATE EXCLUSIVE MODE", names.join(", ONLY "));
        let opening = self.open_aside();
        put_own_statement(&mut self.talk.to_send, lock.as_bytes());
        Ok(self.close_aside(opening, &[0]).await?.is_ok())
    }

    async fn remove(&mut self, obstacles: &[Obstacle]) -> Attempt<()> {
        for obstacle in obstacles {
            self.canceller.check_is_not_cancelled().map_err(Stop::Cancelled)?;
            self.attempt(&self.follow().removal(obstacle)).await?;
        }
        Ok(())
    }

    /// Frees the tables that can no longer be updated.
    pub(in crate::relay) async fn mend(&mut self) -> Attempt<()> {
        self.sparing.was_refused = false;
        self.spare_alone(&[Threat::general(Peril::KeyLost)]).await
    }

    async fn spare_alone(&mut self, threats: &[Threat]) -> Attempt<()> {
        let question = self.follow().question_for_itself(threats, self.sparing.backend);
        let answer = self.ask_catalogs(&question).await?.unwrap_or_default();
        for it in answer.into_iter().filter_map(Obstacle::of) {
            if !it.is_certain && !it.is_locked {
                // There the limit would outlast our statement.
                if self.talk.in_upstream_block() {
                    continue;
                }
                let limit = format!("SET LOCAL lock_timeout = {}", HASTE.as_millis());
                put_own_statement(&mut self.talk.to_send, limit.as_bytes());
            }
            match self.attempt(&self.follow().removal(&it)).await {
                Err(Stop::Cancelled(error))
                    if !it.is_certain && error.state.as_str() == "55P03" => {}
                outcome => drop(outcome?),
            }
        }
        Ok(())
    }

    /// In a transaction, a query of ours would keep the batch from choosing another level, and its rollback would undo ours.
    fn may_run_ours(&self, batch: &[u8]) -> bool {
        self.back.lost.is_none()
            && self.talk.status() != b'E'
            && !(self.talk.in_upstream_block() && controls_transaction(batch))
    }

    /// Above `READ COMMITTED`, a question could also fix the transaction's snapshot ahead of a `LOCK`.
    async fn may_be_asked(&mut self, batch: &[u8]) -> Attempt<bool> {
        if !self.may_run_ours(batch) || self.talk.has_other_encoding {
            return Ok(false);
        }
        Ok(!self.talk.in_upstream_block()
            || self.attempt("SHOW transaction_isolation").await?
                == [[Some("read committed".into())]])
    }

    /// Gives each bare name the schema that it has in this session. If the statements `may_stray` to another
    /// path, it stands for every schema as well.
    async fn resolve(&mut self, threats: &mut Vec<Threat>, may_stray: bool) -> Attempt<()> {
        let schema = |it: &Threat| {
            format!(
                "((SELECT nspname FROM pg_catalog.pg_class c, pg_catalog.pg_namespace n
                   WHERE n.oid OPERATOR(pg_catalog.=) relnamespace AND c.oid OPERATOR(pg_catalog.=) pg_catalog.to_regclass({})))",
                literal(&identifier(&it.name))
            )
        };
        let is_bare = |it: &&mut Threat| {
            it.schema.is_empty() && !matches!(it.peril, Peril::Unknown | Peril::Cascade)
        };
        let unresolved = if may_stray { threats.clone() } else { Vec::new() };
        let bare = Vec::from_iter(threats.iter_mut().filter(is_bare));
        if !bare.is_empty() {
            let question =
                format!("VALUES {}", Vec::from_iter(bare.iter().map(|it| schema(it))).join(","));
            let schemas = self.attempt(&question).await?.into_iter().flatten();
            bare.into_iter()
                .zip(schemas)
                .for_each(|(it, schema)| it.schema = schema.unwrap_or_default());
            threats.extend(unresolved);
        }
        Ok(())
    }

    async fn ask_catalogs(&mut self, question: &str) -> Attempt<Option<Rows>> {
        let opening = self.open_aside() + self.turn_to_catalogs();
        put_own_statement(&mut self.talk.to_send, question.as_bytes());
        Ok(self.close_aside(opening, &[]).await?.ok().and_then(|mut it| it.next_rows()))
    }

    /// Returns no rows if it fails. It waits only for what the client's own statement cannot do without.
    async fn attempt(&mut self, statement: &str) -> Attempt<Rows> {
        let outcome = self.inquire(statement).await?;
        match outcome {
            Err(error) if is_interruption(&error) => Err(Stop::Cancelled(error)),
            outcome => Ok(outcome.unwrap_or_default()),
        }
    }

    /// For the statements that have been queued without that. A cancellation meanwhile finds nothing to cancel.
    pub(in crate::relay) async fn give_way(&mut self) {
        let text = std::mem::take(&mut self.sparing.suspects);
        self.vacate_for(&text).await;
        if self.login.is_in_database
            && let Some(migration) = self.migration(&text).await
        {
            self.follow().give_way(&migration, None, HASTE).await;
        }
    }

    async fn vacate_for(&mut self, text: &[u8]) {
        if !self.login.is_in_database && drops_database(text, &self.login.server.database) {
            self.follow().vacate(&self.login.name).await;
        }
    }
}

/// Whether a statement of the batch may choose its transaction's level, or roll back.
fn controls_transaction(batch: &[u8]) -> bool {
    let text_of = |message: &[u8]| {
        let names = b"QP".iter().position(|tag| *tag == message[0])?;
        Some(message[5..].split(|byte| *byte == 0).nth(names)?.to_vec())
    };
    let words = ["isolation", "rollback", "transaction", "transaction_isolation"];
    let has_one =
        |text: Vec<u8>| Tokens::new(&text, false).any(|it| words.iter().any(|word| it.is(word)));
    messages(batch).filter_map(text_of).any(has_one)
}

fn drops_database(text: &[u8], database: &str) -> bool {
    let words =
        Vec::from_iter(Tokens::new(text, false).filter(|it| !it.is("if") && !it.is("exists")));
    let is_it = |name: Token| name.is(database) || name == Token::Quoted(database.as_bytes());
    words.windows(3).any(|it| it[0].is("drop") && it[1].is("database") && is_it(it[2]))
}
