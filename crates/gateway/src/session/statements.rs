//! Preparing statements, and a session's names for them.
//!
//! Invariant: a statement runs against its session's catalog. It is bound again when that has
//! changed, keeping the parameter and result types that the client was told.

use std::sync::Arc;

use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use tokio::sync::Semaphore;
use tributary_sql::{Parsed, Statement, Template};
use tributary_value::heap::{self, Claim};
use tributary_value::share::Share;
use tributary_value::{SqlError, SqlResult, SqlState, Type, Value, Zone};

use super::block::Blocks;
use super::caller::{Caller, Locals};
use super::catalog::catch_up_to_bind;
use super::cursors::Cursors;
use super::settings;
use crate::Shared;
use crate::codec::Tag;
use crate::prepared::Prepared;

/// No more statements are named while those that are take this much.
const MAX_NAMED_BYTES: usize = 128 << 20;
/// What a name takes beside its bytes.
const ENTRY_BYTES: usize = 128;
/// They take four lines of the processor's cache.
const AT_HAND: usize = 8;
/// Parsing more than this would hold up the other connections of a thread.
const INLINE_PARSE_BYTES: usize = 32 << 10;

/// One session's reference to a shared statement. Portals count references to this instead, so
/// connections on different cores do not write to the same counter.
pub struct Held(pub Arc<Prepared>);

/// Of a statement or portal. Usually it is empty, and an empty slice on the heap points to no
/// mapped page, which makes a vectorised `memcmp` of it take a hundred times as long.
pub type Name = SmallVec<[u8; 24]>;

/// A name that is short enough, and then zeros, which no name has.
type ShortName = [u8; 24];

fn shortened(name: &[u8]) -> Option<ShortName> {
    let mut short = ShortName::default();
    short.get_mut(..name.len())?.copy_from_slice(name);
    Some(short)
}

#[derive(Default)]
pub struct Named {
    statements: FxHashMap<Name, Arc<Held>>,
    /// The first few of those that were run as cached reads. They come into the processor's cache with their session,
    /// where each look into the table would miss it three times over.
    at_hand: [Option<(ShortName, Arc<Prepared>)>; AT_HAND],
    bytes: usize,
    /// Of the names and their entries. Each statement has a claim of its own.
    own_bytes: usize,
    claim: Claim,
    /// Whether the statement under way has no name, and its text came since the last `ReadyForQuery`.
    pub is_fresh: bool,
    /// Of the cached reads that it has named since the node became crowded.
    overdraft: usize,
}

impl Named {
    fn get(&self, name: &[u8]) -> SqlResult<&Arc<Held>> {
        self.statements.get(name).ok_or_else(|| no_such_statement(name))
    }

    /// For a `Bind`: the statement, if it matches a cache. It may be of an older catalog.
    #[inline]
    pub fn cached_read(&mut self, name: &[u8]) -> Option<&Arc<Prepared>> {
        self.is_fresh &= name.is_empty();
        if let Some(place) = self.place_at_hand(name) {
            return self.at_hand[place].as_ref().map(|(_, prepared)| prepared);
        }
        let prepared = Some(&self.statements.get(name)?.0).filter(|it| it.matches_a_cache())?;
        if let Some(short) = shortened(name).filter(|_| !name.is_empty())
            && let Some(free) = self.at_hand.iter_mut().find(|it| it.is_none())
        {
            *free = Some((short, prepared.clone()));
        }
        Some(prepared)
    }

    #[inline]
    fn place_at_hand(&self, name: &[u8]) -> Option<usize> {
        let short = shortened(name)?;
        self.at_hand.iter().position(|it| it.as_ref().is_some_and(|(name, _)| *name == short))
    }

    fn insert(&mut self, name: &[u8], prepared: Arc<Prepared>) {
        self.remove(name);
        self.bytes += name.len() + prepared.weight();
        self.own_bytes += name.len() + ENTRY_BYTES;
        self.statements.insert(name.into(), Arc::new(Held(prepared)));
    }

    /// Only the empty name may be given again without being freed first.
    fn add(&mut self, name: &[u8], prepared: Arc<Prepared>) -> SqlResult<()> {
        if !name.is_empty() && self.statements.contains_key(name) {
            let message = format!("prepared statement \"{}\" already exists", name.escape_ascii());
            return Err(SqlError::new(SqlState::DUPLICATE_PREPARED_STATEMENT, message));
        }
        if !name.is_empty() && self.bytes > MAX_NAMED_BYTES {
            let message = "too many statements are prepared on this connection";
            return Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
        }
        if !name.is_empty() {
            self.check_room_for(&prepared)?;
            self.claim.resize(self.own_bytes + name.len())?;
        } else if !prepared.matches_a_cache() {
            // It too may stay for days, so it is kept out of the room that cached reads need.
            heap::check_room(prepared.bytes())?;
        }
        self.insert(name, prepared);
        Ok(())
    }

    /// A cached read is not refused for what the connection has prepared before.
    fn check_room_for(&mut self, prepared: &Prepared) -> SqlResult<()> {
        if !prepared.matches_a_cache() {
            return heap::check_room(self.bytes + prepared.bytes());
        }
        let overdraft = prepared.bytes() + if heap::is_crowded() { self.overdraft } else { 0 };
        heap::check_reserve(overdraft.min(self.bytes + prepared.bytes()))?;
        self.overdraft = overdraft;
        Ok(())
    }

    /// Leaves the unnamed statement, which may be the one that asked for this.
    pub fn clear(&mut self) {
        if let Some(unnamed) = std::mem::take(self).statements.get(&b""[..]) {
            self.insert(b"", unnamed.0.clone());
        }
    }

    pub fn deallocate(&mut self, name: Option<&str>) -> SqlResult<Tag> {
        match name.map(str::as_bytes) {
            Some(name) if self.remove(name) => Ok(Tag::plain("DEALLOCATE")),
            Some(name) => Err(no_such_statement(name)),
            None => {
                self.clear();
                Ok(Tag::plain("DEALLOCATE ALL"))
            }
        }
    }

    pub fn remove(&mut self, name: &[u8]) -> bool {
        let Some(held) = self.statements.remove(name) else { return false };
        if let Some(place) = self.place_at_hand(name) {
            self.at_hand[place] = None;
        }
        self.bytes -= name.len() + held.0.weight();
        self.own_bytes -= name.len() + ENTRY_BYTES;
        _ = self.claim.resize(self.own_bytes);
        true
    }
}

fn no_such_statement(name: &[u8]) -> SqlError {
    let message = format!("prepared statement \"{}\" does not exist", name.escape_ascii());
    SqlError::new(SqlState::INVALID_SQL_STATEMENT_NAME, message)
}

/// The statements that a node's sessions have in common, as one session sees them.
#[derive(Clone, Copy)]
pub struct Common<'a> {
    pub shared: &'a Shared,
    pub blocks: &'a Blocks,
}

impl Common<'_> {
    /// The statement, if some connection has prepared it since the catalog last changed.
    pub fn get(&self, text: &str, declared: &[Option<Type>]) -> Option<Arc<Prepared>> {
        let prepared = self.shared.statements.get(text, declared, self.blocks.catalog_version())?;
        self.blocks.admit(prepared.parsed.as_ref()).is_ok().then_some(prepared)
    }

    pub fn share(&self, text: &str, declared: &[Option<Type>], prepared: &Arc<Prepared>) {
        // The first two depend on the session, and the last may hold a password.
        if !matches!(
            prepared.statement,
            Statement::Execute { .. } | Statement::Fetch { .. } | Statement::Role(_)
        ) && prepared.catalog.version == self.shared.cluster.catalog_version()
        {
            self.shared.statements.insert(text, declared, prepared);
        }
    }

    /// A replacement for `old`, if the catalog has changed or it is meant for another time zone.
    pub fn rebound(
        &self,
        old: &Prepared,
        locals: &Locals,
        finish: impl FnOnce(Prepared) -> SqlResult<Arc<Prepared>>,
    ) -> SqlResult<Option<Arc<Prepared>>> {
        if self.blocks.is_current(old, &locals.settings) {
            return Ok(None);
        }
        if old.spells_interval && locals.settings.style().has_iso_intervals {
            let construct = "making text or JSON of an interval under IntervalStyle = 'iso_8601'";
            let hint = "Select the interval itself, or SET LOCAL IntervalStyle = 'postgres'.";
            return Err(SqlError::unsupported(construct).with_hint(hint));
        }
        let zone = locals.settings.zone();
        if let Some(literals) = &old.literal_zone {
            let new = finish(locals.plan(|| old.pinned(self.blocks.catalog(), zone, literals))?)?;
            return same_result(old, &new).map(|()| Some(new));
        }
        let declared: Vec<_> = old.params.iter().copied().map(Some).collect();
        let text = old.parsed.as_ref().map_or("", Parsed::text);
        // No client's text holds a NUL.
        let in_zone = zone.map(|zone| format!("{text}\0{}", zone.name()));
        let text = in_zone.as_deref().unwrap_or(text);
        let new = match self.get(text, &declared) {
            Some(new) => new,
            None => {
                let (parsed, catalog) = (old.parsed.clone(), self.blocks.catalog());
                let new =
                    finish(locals.plan(|| Prepared::bind(parsed, &declared, catalog, zone))?)?;
                self.share(text, &declared, &new);
                new
            }
        };
        same_result(old, &new)?;
        Ok(Some(new))
    }
}

/// Parses and binds a session's statements.
pub struct Binder<'a> {
    pub shared: &'a Shared,
    pub caller: &'a mut Caller,
    pub blocks: &'a mut Blocks,
    pub named: &'a mut Named,
    pub cursors: &'a Cursors,
}

impl<'a> Binder<'a> {
    pub fn common(&self) -> Common<'_> {
        Common { shared: self.shared, blocks: self.blocks }
    }

    /// See [`Common::rebound`].
    pub fn rebound(&self, old: &Prepared) -> SqlResult<Option<Arc<Prepared>>> {
        self.common().rebound(old, &self.caller.locals, |new| self.finish_binding(new))
    }

    /// [`Common::get`], once this node has caught up.
    pub async fn known(
        &mut self,
        text: &str,
        declared: &[Option<Type>],
    ) -> SqlResult<Option<Arc<Prepared>>> {
        catch_up_to_bind(self.caller, self.blocks).await?;
        if !self.caller.is_vouched_for()
            && let Some(prepared) = self.common().get(text, declared)
        {
            self.vouch_for_types(&prepared).await?;
        }
        Ok(self.common().get(text, declared))
    }

    /// As in PostgreSQL, all of a script is parsed within one timeout.
    pub async fn parse(&mut self, text: &str) -> SqlResult<Vec<Parsed>> {
        if text.len() <= INLINE_PARSE_BYTES {
            return tributary_sql::parse_in_passing(text);
        }
        let text = text.to_owned();
        let parse = move || tributary_sql::parse(&text);
        self.off_the_worker(&self.shared.parsing_turns, parse).await
    }

    /// Parses or binds a large statement, until nobody waits for it.
    async fn off_the_worker<T: Send + 'static>(
        &mut self,
        turns: &Arc<Semaphore>,
        work: impl FnOnce() -> SqlResult<T> + Send + 'static,
    ) -> SqlResult<T> {
        let shared = &self.shared;
        let (turn, canceller) =
            (turns.clone().acquire_owned().await, self.caller.canceller.clone());
        let waiting = Arc::new(());
        let waiter = Arc::downgrade(&waiting);
        let is_wanted = move || waiter.strong_count() > 0;
        let share = Share::current();
        let work = move || (share.run(|| canceller.plan_while(is_wanted, work)), drop(turn)).0;
        // The work may be long in noticing: the parser cannot, and its thread may be short of a core.
        shared.host.blocking(work).await
    }

    pub async fn prepare(
        &mut self,
        text: &str,
        declared: &[Option<Type>],
    ) -> SqlResult<Arc<Prepared>> {
        if let Some(prepared) = self.known(text, declared).await? {
            return Ok(prepared);
        }
        let mut statements = self.parse(text).await?;
        if statements.len() > 1 {
            let message = "cannot insert multiple commands into a prepared statement";
            return Err(SqlError::new(SqlState::SYNTAX_ERROR, message));
        }
        self.bind_and_share(text, statements.pop(), declared).await
    }

    /// A write or a cached read with its literals as parameters, and their values. `None` leaves
    /// the text to be bound as it is: for its errors, or for a cache that has the same literals.
    pub async fn templated(&mut self, text: &str) -> Option<(Arc<Prepared>, Vec<Value>)> {
        let template = Template::of(text)?;
        let prepared = match self.common().get(&template.text, &template.declared) {
            Some(prepared) => prepared,
            None => {
                let parsed = tributary_sql::parse_in_passing(&template.text).ok()?.pop();
                self.bind_and_share(&template.text, parsed, &template.declared).await.ok()?
            }
        };
        self.filled_in(template, prepared)
    }

    /// The statement that a simple query is, and its arguments, if nothing has to be parsed for that.
    pub fn recognized(&self, text: &str) -> Option<(Arc<Prepared>, Vec<Value>)> {
        if let Some(prepared) = self.common().get(text, &[]) {
            return prepared.params.is_empty().then_some((prepared, Vec::new()));
        }
        let template = Template::of(text)?;
        let prepared = self.common().get(&template.text, &template.declared)?;
        self.filled_in(template, prepared)
    }

    fn filled_in(
        &self,
        template: Template,
        prepared: Arc<Prepared>,
    ) -> Option<(Arc<Prepared>, Vec<Value>)> {
        if prepared.reads_zone && self.caller.settings().zone().is_some() {
            return None;
        }
        let params = template.arguments(&prepared.params, &prepared.catalog)?;
        let is_wanted = prepared.write.is_some() || prepared.matches_a_cache();
        (is_wanted && prepared.constants.error(&params).is_none()).then_some((prepared, params))
    }

    pub async fn bind_and_share(
        &mut self,
        text: &str,
        parsed: Option<Parsed>,
        declared: &[Option<Type>],
    ) -> SqlResult<Arc<Prepared>> {
        let prepared = self.bind(parsed, declared).await?;
        self.common().share(text, declared, &prepared);
        Ok(prepared)
    }

    pub async fn bind(
        &mut self,
        parsed: Option<Parsed>,
        declared: &[Option<Type>],
    ) -> SqlResult<Arc<Prepared>> {
        self.blocks.admit(parsed.as_ref())?;
        if !self.caller.is_vouched_for() {
            match Box::pin(self.bind_now(parsed.clone(), declared)).await {
                Ok(prepared) => {
                    self.vouch_for_types(&prepared).await?;
                    if prepared.catalog.version == self.blocks.catalog_version() {
                        return Ok(prepared);
                    }
                }
                Err(_) => Box::pin(self.caller.vouch_for_error(parsed.as_ref())).await?,
            }
        }
        self.bind_now(parsed, declared).await
    }

    /// See [`Caller::vouch_for`].
    pub async fn vouch_for(&mut self, prepared: &Prepared) -> SqlResult<()> {
        if !self.caller.is_vouched_for() {
            Box::pin(self.caller.vouch_for(prepared)).await?;
        }
        self.blocks.refresh_catalog();
        Ok(())
    }

    /// The same before it is prepared, which fixes the types of any parameters and results for good.
    async fn vouch_for_types(&mut self, prepared: &Prepared) -> SqlResult<()> {
        let has_types = !prepared.params.is_empty() || prepared.description.is_some();
        if has_types { self.vouch_for(prepared).await } else { Ok(()) }
    }

    /// The same for the statement of this name, if there is one.
    pub async fn vouch_for_named(&mut self, name: &[u8]) -> SqlResult<()> {
        let Ok(held) = self.named.get(name).cloned() else { return Ok(()) };
        self.vouch_for(&held.0).await
    }

    async fn bind_now(
        &mut self,
        parsed: Option<Parsed>,
        declared: &[Option<Type>],
    ) -> SqlResult<Arc<Prepared>> {
        self.blocks.refresh_catalog();
        let catalog = self.blocks.catalog();
        let prepared =
            if parsed.as_ref().is_some_and(|parsed| parsed.text().len() > INLINE_PARSE_BYTES) {
                let declared = declared.to_vec();
                let bind = move || Prepared::bind(parsed, &declared, catalog, None);
                self.off_the_worker(&self.shared.binding_turns, bind).await?
            } else {
                self.caller.locals.plan(|| Prepared::bind(parsed, declared, catalog, None))?
            };
        self.finish_binding(prepared)
    }

    /// Binds the statements whose result depends on the session.
    fn finish_binding(&self, mut prepared: Prepared) -> SqlResult<Arc<Prepared>> {
        match &prepared.statement {
            Statement::Execute { name, .. } => {
                let target = self.named.get(name.as_bytes())?;
                prepared.description = target.0.description.clone();
            }
            Statement::Fetch { name, skips: false, .. } => {
                prepared.description = self.cursors.description(name).cloned();
            }
            Statement::Show { name } if name != "all" && name != settings::TOKEN => {
                self.caller.settings().get(name).ok_or_else(|| settings::unrecognized(name))?;
            }
            _ => {}
        }
        Ok(Arc::new(prepared))
    }

    /// Gives a statement a name. Its literals go on meaning the times that they do now, as in
    /// PostgreSQL, whatever zone the session takes later.
    pub fn name(&mut self, name: &[u8], mut prepared: Arc<Prepared>) -> SqlResult<()> {
        if prepared.has_local_literal && !name.is_empty() {
            let zone = self.caller.settings().zone();
            let literals = zone.cloned().map_or_else(|| Zone::named("UTC"), Ok)?;
            let pin = || prepared.pinned(prepared.catalog.clone(), zone, &literals);
            prepared = self.finish_binding(self.caller.locals.plan(pin)?)?;
        }
        self.named.is_fresh |= name.is_empty();
        self.named.add(name, prepared)
    }

    /// A named statement, good for the current catalog.
    pub fn statement(self, name: &[u8]) -> SqlResult<&'a Arc<Held>> {
        self.named.is_fresh &= name.is_empty();
        let held = self.named.get(name)?;
        self.blocks.admit(held.0.parsed.as_ref())?;
        if let Some(new) = self.rebound(&held.0)? {
            self.named.insert(name, new);
        }
        self.named.get(name)
    }
}

pub fn same_result(old: &Prepared, new: &Prepared) -> SqlResult<()> {
    if old.fields() == new.fields() { Ok(()) } else { Err(reshaped()) }
}

/// What to tell the client of a statement that failed with `error`, if it [is fresh](Named::is_fresh).
///
/// PostgreSQL keeps a table locked from parsing such a statement to running it, so its result never
/// changes in between. Its client knows of no plan to make again, but may send it again.
pub fn as_told(error: SqlError, is_fresh: bool) -> SqlError {
    match is_fresh && error == reshaped() {
        true => SqlError::refused("the columns that the statement returns have just been altered"),
        false => error,
    }
}

fn reshaped() -> SqlError {
    SqlError::new(SqlState::NOT_SUPPORTED, "cached plan must not change result type")
}
