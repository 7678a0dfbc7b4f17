//! Preparing statements, and a session's names for them.
//!
//! Invariant: a statement runs against its session's catalog. It is bound again when that has
//! changed, keeping the parameter and result types that the client was told.

use std::sync::Arc;

use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use tributary_sql::{Arguments, Parsed, Statement, Template};
use tributary_value::{SqlError, SqlResult, SqlState, Type, Value};

use super::{Call, Done, Session, settings};
use crate::prepared::Prepared;
use crate::wire::Tag;

/// No more statements are named while those that are take this much.
const MAX_NAMED_BYTES: usize = 128 << 20;
/// Parsing more than this would hold up the other connections of a thread.
const INLINE_PARSE_BYTES: usize = 32 << 10;

/// One session's reference to a shared statement. Portals count references to this instead, so
/// connections on different cores do not write to the same counter.
pub struct Held(pub Arc<Prepared>);

/// Of a statement or portal. Usually it is empty, and an empty slice on the heap points to no
/// mapped page, which makes a vectorised `memcmp` of it take a hundred times as long.
pub type Name = SmallVec<[u8; 24]>;

#[derive(Default)]
pub struct Named {
    statements: FxHashMap<Name, Arc<Held>>,
    bytes: usize,
}

impl Named {
    fn get(&self, name: &[u8]) -> SqlResult<&Arc<Held>> {
        self.statements.get(name).ok_or_else(|| no_such_statement(name))
    }

    fn insert(&mut self, name: &[u8], prepared: Arc<Prepared>) {
        self.remove(name);
        self.bytes += name.len() + prepared.weight();
        self.statements.insert(name.into(), Arc::new(Held(prepared)));
    }

    fn remove(&mut self, name: &[u8]) -> bool {
        let Some(held) = self.statements.remove(name) else { return false };
        self.bytes -= name.len() + held.0.weight();
        true
    }
}

fn no_such_statement(name: &[u8]) -> SqlError {
    let message = format!("prepared statement \"{}\" does not exist", name.escape_ascii());
    SqlError::new(SqlState::INVALID_SQL_STATEMENT_NAME, message)
}

impl Session {
    /// The statement, if some connection has prepared it since the catalog last changed.
    pub(crate) fn shared_statement(
        &self,
        text: &str,
        declared: &[Option<Type>],
    ) -> Option<Arc<Prepared>> {
        let prepared = self.shared.statements.get(text, declared, self.catalog_version())?;
        self.admit(prepared.parsed.as_ref()).is_ok().then_some(prepared)
    }

    /// [`Session::shared_statement`], once this node has caught up.
    pub(crate) async fn known(
        &mut self,
        text: &str,
        declared: &[Option<Type>],
    ) -> SqlResult<Option<Arc<Prepared>>> {
        self.catch_up_to_bind().await?;
        Ok(self.shared_statement(text, declared))
    }

    pub(crate) async fn parse(&mut self, text: &str) -> SqlResult<Vec<Parsed>> {
        if text.len() <= INLINE_PARSE_BYTES {
            return tributary_sql::parse(text);
        }
        let text = text.to_owned();
        self.off_the_worker(move || tributary_sql::parse(&text)).await
    }

    /// Parses or binds a large statement. If that is cancelled it keeps its turn until it ends.
    async fn off_the_worker<T: Send + 'static>(
        &mut self,
        work: impl FnOnce() -> SqlResult<T> + Send + 'static,
    ) -> SqlResult<T> {
        let shared = &self.shared;
        let turn = shared.parsing_turns.clone().acquire_owned();
        let turn = self.interrupts.guard(self.locals.deadline, turn).await?;
        self.interrupts.cancellable(shared.host.blocking(move || (work(), drop(turn)).0)).await?
    }

    pub(crate) async fn prepare(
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
    pub(crate) async fn templated(&mut self, text: &str) -> Option<(Arc<Prepared>, Vec<Value>)> {
        let template = Template::of(text)?;
        let prepared = match self.shared_statement(&template.text, &template.declared) {
            Some(prepared) => prepared,
            None => {
                let parsed = tributary_sql::parse(&template.text).ok()?.pop();
                self.bind_and_share(&template.text, parsed, &template.declared).await.ok()?
            }
        };
        if prepared.reads_zone && self.locals.settings.zone().is_some() {
            return None;
        }
        let params = template.arguments(&prepared.params, &prepared.catalog)?;
        (prepared.write.is_some() || prepared.matches_a_cache()).then_some((prepared, params))
    }

    pub(crate) async fn bind_and_share(
        &mut self,
        text: &str,
        parsed: Option<Parsed>,
        declared: &[Option<Type>],
    ) -> SqlResult<Arc<Prepared>> {
        let prepared = self.bind(parsed, declared).await?;
        self.share(text, declared, &prepared);
        Ok(prepared)
    }

    pub(crate) async fn bind(
        &mut self,
        parsed: Option<Parsed>,
        declared: &[Option<Type>],
    ) -> SqlResult<Arc<Prepared>> {
        self.admit(parsed.as_ref())?;
        self.refresh_catalog();
        let catalog = self.catalog();
        let prepared =
            if parsed.as_ref().is_some_and(|parsed| parsed.text().len() > INLINE_PARSE_BYTES) {
                let declared = declared.to_vec();
                self.off_the_worker(move || Prepared::bind(parsed, &declared, catalog, None))
                    .await?
            } else {
                Prepared::bind(parsed, declared, catalog, None)?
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
                prepared.description = Some(self.cursors.description(name)?.clone());
            }
            Statement::Show { name } if name != "all" && name != settings::TOKEN => {
                self.locals.settings.get(name).ok_or_else(|| settings::unrecognized(name))?;
            }
            _ => {}
        }
        Ok(Arc::new(prepared))
    }

    fn share(&self, text: &str, declared: &[Option<Type>], prepared: &Arc<Prepared>) {
        // The first two depend on the session, and the last may hold a password.
        if !matches!(
            prepared.statement,
            Statement::Execute { .. } | Statement::Fetch { .. } | Statement::Role(_)
        ) && prepared.catalog.version == self.shared.cluster.catalog_version()
        {
            self.shared.statements.insert(text, declared, prepared);
        }
    }

    /// Whether it was bound for this catalog and, if that matters, for this time zone.
    pub(super) fn is_current(&self, prepared: &Prepared) -> bool {
        prepared.catalog.version == self.catalog_version()
            && (!prepared.reads_zone || prepared.zone.as_ref() == self.locals.settings.zone())
    }

    /// A replacement for `old`, if the catalog has changed or it is meant for another time zone.
    pub(super) fn rebound(&self, old: &Prepared) -> SqlResult<Option<Arc<Prepared>>> {
        if self.is_current(old) {
            return Ok(None);
        }
        let zone = self.locals.settings.zone();
        let declared: Vec<_> = old.params.iter().copied().map(Some).collect();
        let text = old.parsed.as_ref().map_or("", Parsed::text);
        // No client's text holds a NUL.
        let in_zone = zone.map(|zone| format!("{text}\0{}", zone.name()));
        let text = in_zone.as_deref().unwrap_or(text);
        let new = match self.shared_statement(text, &declared) {
            Some(new) => new,
            None => {
                let new = Prepared::bind(old.parsed.clone(), &declared, self.catalog(), zone)?;
                let new = self.finish_binding(new)?;
                self.share(text, &declared, &new);
                new
            }
        };
        same_result(old, &new)?;
        Ok(Some(new))
    }

    /// A named statement, good for the current catalog.
    pub(crate) fn statement(&mut self, name: &[u8]) -> SqlResult<&Arc<Held>> {
        let held = self.named.get(name)?;
        self.admit(held.0.parsed.as_ref())?;
        if let Some(new) = self.rebound(&held.0)? {
            self.named.insert(name, new);
        }
        self.named.get(name)
    }

    /// Only the empty name may be given again without being freed first.
    pub(crate) fn name_statement(&mut self, name: &[u8], prepared: Arc<Prepared>) -> SqlResult<()> {
        if !name.is_empty() && self.named.statements.contains_key(name) {
            let message = format!("prepared statement \"{}\" already exists", name.escape_ascii());
            return Err(SqlError::new(SqlState::DUPLICATE_PREPARED_STATEMENT, message));
        }
        if !name.is_empty() && self.named.bytes > MAX_NAMED_BYTES {
            let message = "too many statements are prepared on this connection";
            return Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
        }
        self.named.insert(name, prepared);
        Ok(())
    }

    pub(crate) fn deallocate(&mut self, name: &[u8]) -> bool {
        self.named.remove(name)
    }

    /// Leaves the unnamed statement, which may be the one that asked for this.
    pub(super) fn deallocate_all(&mut self) {
        if let Some(unnamed) = std::mem::take(&mut self.named).statements.get(&b""[..]) {
            self.named.insert(b"", unnamed.0.clone());
        }
    }

    pub(super) fn deallocate_named(&mut self, name: Option<&str>) -> SqlResult<Tag> {
        match name.map(str::as_bytes) {
            Some(name) if self.deallocate(name) => Ok(Tag::plain("DEALLOCATE")),
            Some(name) => Err(no_such_statement(name)),
            None => {
                self.deallocate_all();
                Ok(Tag::plain("DEALLOCATE ALL"))
            }
        }
    }

    /// SQL's `EXECUTE`.
    pub(super) async fn execute_named(
        &mut self,
        name: &str,
        arguments: &Arguments,
        call: Call<'_>,
    ) -> SqlResult<Done> {
        let prepared = &self.statement(name.as_bytes())?.0.clone();
        if matches!(prepared.statement, Statement::Execute { .. }) {
            return Err(SqlError::unsupported("EXECUTE of an EXECUTE"));
        }
        same_result(call.prepared, prepared)?;
        let arguments =
            arguments.bind(&prepared.catalog, &prepared.params, self.locals.settings.zone())?;
        let params = &self.constants(&arguments, &prepared.catalog).await?;
        let call = Call { prepared, params, formats: call.formats };
        if prepared.description.is_some() {
            return Box::pin(self.run_now(call)).await.map(Done::Complete);
        }
        Box::pin(self.run(call, true)).await
    }
}

fn same_result(old: &Prepared, new: &Prepared) -> SqlResult<()> {
    if old.fields() == new.fields() {
        return Ok(());
    }
    Err(SqlError::new(SqlState::NOT_SUPPORTED, "cached plan must not change result type"))
}
