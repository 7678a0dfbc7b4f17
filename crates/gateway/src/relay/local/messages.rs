//! Running the messages of a batch, as PostgreSQL would.
//!
//! Invariant: the statements and the `BEGIN` that a batch leaves behind go into its draft, and so are
//! kept only if all of it is answered.

use std::sync::Arc;

use bytes::{BufMut, Bytes};
use smallvec::SmallVec;
use tributary_follow::is_array_of_enum;
use tributary_kept::Kept;
use tributary_schema::Catalog;
use tributary_value::wire::Format;
use tributary_value::{SqlError, SqlState, Type, Value, Zone};

use super::{Attempt, Draft, OrRelay, Params, Stop, require};
use crate::codec::{Body, Signal, Tag, is_instant, messages};
use crate::relay::conversation::Statement;
use crate::relay::own::Own;
use crate::relay::routes::{Cached, Route};
use crate::relay::scan::{Kind, Traits};
use crate::relay::{Client, RelayedSession};

/// The unnamed portal.
pub(super) struct Portal {
    action: Action,
    params: Params,
    formats: ColumnFormats,
}

type ColumnFormats = SmallVec<[Format; 16]>;

enum Action {
    Read(Arc<Route>),
    Kept(Arc<Kept>),
    Begin(&'static str, Bytes),
    End(&'static str),
    Own(Box<Own>),
}

impl<C: Client> RelayedSession<'_, C> {
    pub(super) async fn run_batch(&mut self, batch: &[u8], draft: &mut Draft) -> Attempt<()> {
        if self.reader.is_skipping {
            return Ok(());
        }
        self.reader.is_lone_read = messages(batch).filter(|it| it[0] == b'E').nth(1).is_none();
        for message in messages(batch) {
            let (tag, mut body) = (message[0], Body(&message[5..]));
            match tag {
                b'B' => self.bind(body, draft).await?,
                b'E' => {
                    let (portal, limit) = (body.name().or_relay()?, body.int().or_relay()?);
                    require(portal.is_empty() && body.0.is_empty())?;
                    let portal = self.reader.portal.take().or_relay()?;
                    self.execute(portal, limit, draft).await?;
                }
                b'Q' if message.len() == batch.len() => self.query(body, draft).await?,
                b'P' => self.parse(body, draft)?,
                b'D' => self.describe(body, draft).await?,
                b'C' => self.close_unnamed(body, draft)?,
                // A portal outlives a `Flush`, and in a transaction a `Sync`, so PostgreSQL has to have it.
                b'S' if self.talk.in_upstream_block() || draft.begin.is_some() => {
                    require(!self.has_open_portal(draft))?
                }
                b'S' => draft.is_suspended = false,
                b'H' => {}
                _ => return Err(Stop::RelayedSession),
            }
        }
        let is_flushed = || messages(batch).last().is_some_and(|last| last[0] == b'H');
        require(!(self.has_open_portal(draft) && is_flushed()))?;
        require(!draft.is_unproven)?;
        // Only now, so that a batch which is relayed anyway is not vetted first.
        if draft.has_named_control && !draft.has_own && self.talk.may_have_freed {
            require(!self.talk.has_other_encoding)?;
            return Err(Stop::Unvetted);
        }
        Ok(())
    }

    /// Whether the client could ask for more of the unnamed portal, in a batch that is relayed.
    fn has_open_portal(&self, draft: &Draft) -> bool {
        let action = self.reader.portal.as_ref().map(|portal| &portal.action);
        draft.is_suspended || !matches!(action, None | Some(Action::Own(_)))
    }

    fn close_unnamed(&mut self, body: Body, draft: &mut Draft) -> Attempt<()> {
        match body.0 {
            b"P\0" => {
                // Otherwise it may be for a portal that PostgreSQL has.
                require(!self.talk.in_upstream_block() || draft.reads > 0 || draft.has_own)?;
                (self.reader.portal, draft.is_suspended) = (None, false);
            }
            b"S\0" => {
                let parsed = draft.parsed.iter().position(|(name, _)| name.is_empty());
                draft.parsed.remove(parsed.or_relay()?);
                // PostgreSQL must not be left with an earlier one.
                require(self.talk.statement(b"").is_none())?;
            }
            _ => return Err(Stop::RelayedSession),
        }
        self.out.signal(Signal::CloseComplete);
        Ok(())
    }

    async fn query(&mut self, mut body: Body<'_>, draft: &mut Draft) -> Attempt<()> {
        let text = body.name().or_relay()?;
        require(body.0.is_empty())?;
        let (action, params) = match Traits::of(text).kind {
            Kind::Select => {
                let text = str::from_utf8(text).ok().or_relay()?;
                let (route, params) = self.route_query(text).or_relay()?;
                if route.may_be_kept {
                    (Action::Kept(Box::pin(self.kept_query(route, text, draft)).await?), params)
                } else {
                    self.permit(&route)?;
                    (Action::Read(route), params)
                }
            }
            Kind::Script => {
                require(self.talk.reads_alike(text))?;
                self.begin_script(text);
                return Ok(());
            }
            kind => (self.other_action(kind, (text, &[]), draft)?, Params::new()),
        };
        let portal = Portal { action, params, formats: ColumnFormats::new() };
        self.describe_rows(&portal.action, &[]);
        self.execute(portal, 0, draft).await
    }

    fn other_action(
        &self,
        kind: Kind,
        (text, types): (&[u8], &[u8]),
        draft: &mut Draft,
    ) -> Attempt<Action> {
        match kind {
            Kind::Begin(tag) => Ok(Action::Begin(tag, Bytes::copy_from_slice(text))),
            Kind::End(tag) => Ok(Action::End(tag)),
            Kind::Own | Kind::Explain { .. } => {
                require(self.talk.reads_alike(text))?;
                // PostgreSQL would plan it without them.
                require(kind == Kind::Own || draft.settings.is_empty())?;
                // An `EXPLAIN` is passed on as it came, and no cache serves another encoding.
                let is_foreign =
                    kind == Kind::Own && self.talk.has_other_encoding && !text.is_ascii();
                let text = if is_foreign {
                    self.decoded(text)?
                } else {
                    str::from_utf8(text).ok().or_relay()?
                };
                let own = self.understand(kind, text, types)?;
                draft.has_own = true;
                Ok(Action::Own(Box::new(own)))
            }
            _ => Err(Stop::RelayedSession),
        }
    }

    fn parse(&mut self, mut body: Body, draft: &mut Draft) -> Attempt<()> {
        let name = body.name().or_relay()?;
        let mut statement = Statement::new(body.0);
        require(self.talk.status() != b'E' && !draft.is_unproven)?;
        // PostgreSQL has to know every name, since SQL can use it too.
        require(name.is_empty() || (statement.is_own() && self.talk.statement(name).is_none()))?;
        match statement.traits.kind {
            Kind::Select => {
                let route = self.route(body.0).or_relay()?;
                draft.is_unproven = route.may_be_kept;
                if !route.may_be_kept {
                    self.permit(&route)?;
                    statement.agreed = Some(route.clone());
                }
                statement.route = Some(route);
            }
            Kind::Explain { has_params: true } => {
                return Err(Stop::Unexplained(statement.definition));
            }
            kind => _ = self.other_action(kind, text_and_types(&statement)?, draft)?,
        }
        draft.parsed.retain(|(earlier, _)| **earlier != *name);
        draft.parsed.push((name.into(), statement));
        self.out.signal(Signal::ParseComplete);
        Ok(())
    }

    fn action_of(&mut self, name: &[u8], draft: &mut Draft) -> Attempt<Action> {
        let drafted =
            draft.parsed.iter().find(|(it, _)| **it == *name).map(|(_, statement)| statement);
        if let Some(route) = drafted.and_then(|statement| statement.route.clone()) {
            return Ok(Action::Read(route));
        }
        if drafted.is_none()
            && let Some(route) = self.route_statement(name)
        {
            let has_date_literal = self.permit(&route)?.has_date_literal;
            let is_outdated = self.talk.statement(name).is_some_and(|it| it.predates_settings);
            require(self.is_agreed(name, &route) && !(has_date_literal && is_outdated))?;
            return Ok(Action::Read(route));
        }
        let statement =
            drafted.cloned().or_else(|| self.talk.statement(name).cloned()).or_relay()?;
        if statement.traits.kind == (Kind::Explain { has_params: true }) {
            return Err(Stop::Unexplained(statement.definition));
        }
        draft.has_named_control |= !name.is_empty() && !statement.is_own();
        self.other_action(statement.traits.kind, text_and_types(&statement)?, draft)
    }

    async fn bind(&mut self, mut body: Body<'_>, draft: &mut Draft) -> Attempt<()> {
        require(body.name().or_relay()?.is_empty())?;
        let name = body.name().or_relay()?;
        let portal = match self.kept_statement(name, Some(body.0), draft).await? {
            Some(kept) => Portal {
                action: Action::Kept(kept),
                params: Params::new(),
                formats: ColumnFormats::new(),
            },
            None => self.portal_of(name, body, draft)?,
        };
        (self.reader.portal, draft.is_suspended) = (Some(portal), false);
        self.out.signal(Signal::BindComplete);
        Ok(())
    }

    fn portal_of(&mut self, name: &[u8], body: Body, draft: &mut Draft) -> Attempt<Portal> {
        let action = self.action_of(name, draft)?;
        let (types, columns) = action.signature();
        let catalog = match &action {
            Action::Own(own) => own.catalog(),
            _ => action.cached().map(|cached| &*cached.prepared.catalog),
        };
        let read = read_bind(body, types, columns, self.reader.zone(), catalog);
        let (params, formats) =
            if matches!(action, Action::Own(_)) { read? } else { read.or_relay()? };
        Ok(Portal { action, params, formats })
    }

    async fn describe(&mut self, mut body: Body<'_>, draft: &mut Draft) -> Attempt<()> {
        let (what, name) = (body.byte().or_relay()?, body.name().or_relay()?);
        let portal = match (what, name) {
            (b'P', b"") => self.reader.portal.take().or_relay()?,
            (b'S', _) => {
                if let Some(kept) = self.kept_statement(name, None, draft).await? {
                    self.out.0.extend_from_slice(&kept.description);
                    return Ok(());
                }
                let action = self.action_of(name, draft)?;
                require(!action.signature().0.iter().copied().any(is_array_of_enum))?;
                self.out.describe_params(action.signature().0);
                if !self.describe_rows(&action, &[]) {
                    self.out.signal(Signal::NoData);
                }
                return Ok(());
            }
            _ => return Err(Stop::RelayedSession),
        };
        if !self.describe_rows(&portal.action, &portal.formats) {
            self.out.signal(Signal::NoData);
        }
        self.reader.portal = Some(portal);
        Ok(())
    }

    /// Returns whether it has any.
    fn describe_rows(&mut self, action: &Action, formats: &[Format]) -> bool {
        match (action.cached(), action) {
            (Some(cached), _) => cached.describe(formats, &mut self.out),
            (_, Action::Kept(kept)) => self.out.0.extend_from_slice(&kept.description),
            (_, Action::Own(own)) if own.description.is_some() => {
                self.out.describe(own.description.as_ref(), formats)
            }
            _ => return false,
        }
        true
    }

    async fn execute(&mut self, portal: Portal, limit: i32, draft: &mut Draft) -> Attempt<()> {
        let Portal { action, params, formats } = portal;
        let in_block = self.talk.in_upstream_block() || draft.begin.is_some();
        let tag = match action {
            Action::Read(route) => {
                let start = self.out.0.len();
                let rows = self.read(&route, &params, &formats, draft).await?;
                draft.reads += 1;
                draft.is_suspended |= self.end_rows(start, rows, limit);
                return Ok(());
            }
            Action::Kept(kept) => {
                let start = self.out.0.len();
                self.out.0.extend_from_slice(&kept.rows);
                draft.is_suspended |= self.end_rows(start, kept.count, limit);
                return self.unsent.cover(self.out.0.len()).or_relay();
            }
            Action::Begin(tag, text) => {
                require(!in_block && self.has_caches())?;
                (draft.begin, draft.has_begun) = (Some(text), true);
                Tag::plain(tag)
            }
            Action::End(tag) => {
                draft.settings.clear();
                draft.begin.take().map(|_| Tag::plain(tag)).or_relay()?
            }
            Action::Own(own) => {
                // After this statement, the batch could not start again for a read that follows it.
                if self.must_renew_vetting() {
                    Box::pin(self.renew_vetting()).await?;
                }
                if let Some(begin) = draft.begin.take_if(|_| own.is_transactional()) {
                    (self.talk.withheld_begin, draft.is_final) = (None, true);
                    Box::pin(self.ask_upstream(&String::from_utf8_lossy(&begin))).await?;
                }
                let (rows, tag) = Box::pin(self.run_own(&own, &params)).await?;
                draft.is_final = true;
                Box::pin(self.put_own_rows(rows, own.fields(), &formats)).await?;
                self.out.message(b'C', |body| body.put_slice(&[tag.as_bytes(), b"\0"].concat()));
                return Ok(());
            }
        };
        self.out.complete(tag);
        Ok(())
    }

    /// Ends the `rows` from `start` in the output. Returns whether the portal has stopped at its `limit`.
    fn end_rows(&mut self, start: usize, rows: u64, limit: i32) -> bool {
        if limit <= 0 || rows < limit as u64 {
            self.out.complete(Tag::counted("SELECT", rows));
            return false;
        }
        let shown: usize =
            messages(&self.out.0[start..]).take(limit as usize).map(<[u8]>::len).sum();
        self.out.0.truncate(start + shown);
        self.out.signal(Signal::PortalSuspended);
        true
    }
}

impl Action {
    fn cached(&self) -> Option<&Cached> {
        if let Action::Read(route) = self { route.cached.as_deref() } else { None }
    }

    /// The types of its parameters, and how many columns it has.
    fn signature(&self) -> (&[Type], usize) {
        match (self.cached(), self) {
            (Some(cached), _) => (&cached.prepared.params, cached.prepared.fields().len()),
            (_, Action::Own(own)) => (&own.params, own.fields().len()),
            _ => (&[], 0),
        }
    }
}

fn text_and_types(statement: &Statement) -> Attempt<(&[u8], &[u8])> {
    let text = statement.text().or_relay()?;
    Ok((text, &statement.definition[text.len() + 1..]))
}

/// The rest of a `Bind`, from after its names.
fn read_bind(
    mut body: Body,
    types: &[Type],
    columns: usize,
    zone: Option<&Zone>,
    catalog: Option<&Catalog>,
) -> Result<(Params, ColumnFormats), SqlError> {
    let codes = body.formats(types.len(), "parameters")?;
    if body.count()? != types.len() {
        return Err(SqlError::new(SqlState::PROTOCOL_VIOLATION, "wrong number of parameters"));
    }
    let value = |(at, ty): (usize, &Type)| match (zone, codes.get(at)) {
        (Some(zone), Format::Text) if is_instant(*ty) => {
            let text = body.value(Type::Text, Format::Text)?;
            text.as_str().map_or(Ok(Value::Null), |text| zone.parse(text, *ty))
        }
        (_, format) => match catalog {
            Some(catalog) => body.value_in(catalog, *ty, format),
            None => body.value(*ty, format),
        },
    };
    let params = types.iter().enumerate().map(value).collect::<Result<_, _>>()?;
    let codes = body.formats(columns, "columns")?;
    body.end()?;
    Ok((params, (0..columns).map(|at| codes.get(at)).collect()))
}
