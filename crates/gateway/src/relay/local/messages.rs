//! Running the messages of a batch, as PostgreSQL would.
//!
//! Invariant: the statements and the portal that a batch leaves behind go into its draft, and so are
//! kept only if all of it is answered.

use std::sync::Arc;

use bytes::{Bytes, BytesMut};
use smallvec::SmallVec;
use tributary_follow::is_array_of_enum;
use tributary_kept::Kept;
use tributary_scan::{Kind, Traits};
use tributary_schema::Catalog;
use tributary_upstream::put_message;
use tributary_value::wire::Format;
use tributary_value::{SqlError, SqlState, Type, Value, Zone};

use super::block::Begin;
use super::{Attempt, Draft, OrRelay, Params, Stop, require};
use crate::codec::{Body, Signal, Tag, is_instant, messages};
use crate::relay::completion::Answering;
use crate::relay::conversation::{STAND_IN, SpentPortal, Statement};
use crate::relay::explain::Explained;
use crate::relay::own::Own;
use crate::relay::routes::{Cached, Route};
use crate::relay::{Client, RelayedSession};

/// The unnamed portal.
pub struct Portal {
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
        require(self.login.following.is_some())?;
        self.errand.is_lone_read = messages(batch).filter(|it| it[0] == b'E').nth(1).is_none();
        let start = self.out.0.len();
        for message in messages(batch) {
            let (tag, mut body) = (message[0], Body(&message[5..]));
            (draft.used, draft.last) = (draft.used + message.len(), tag);
            match tag {
                b'B' => self.bind(body, batch, draft).await?,
                b'E' => {
                    let (portal, limit) = (body.name().or_relay()?, body.int().or_relay()?);
                    require(portal.is_empty() && body.0.is_empty())?;
                    let portal = self.reader.portal.take().or_relay()?;
                    self.execute(portal, limit, &batch[draft.used..], draft).await?;
                }
                b'Q' if message.len() == batch.len() => self.query(body, draft).await?,
                b'P' => self.parse(body, draft).await?,
                b'D' => self.describe(body, &batch[draft.used..], draft).await?,
                b'C' => self.close_unnamed(body, draft)?,
                // A portal outlives a `Flush`, and in a transaction a `Sync`, so PostgreSQL has to have it.
                b'S' if self.talk.in_upstream_block() || draft.begin.is_some() => {
                    require(!self.has_open_portal(draft))?
                }
                b'S' => draft.is_suspended = false,
                b'H' => {}
                _ => return Err(Stop::RelayedSession),
            }
            if draft.is_final {
                return Ok(());
            } else if !draft.is_unproven {
                draft.sound = self.out.0.len() - start;
            }
        }
        require(!(self.has_open_portal(draft) && draft.last == b'H'))?;
        if draft.last == b'H' {
            // Relayed in mid-batch, a `BEGIN` would leave all that follows to PostgreSQL.
            self.begin_upstream(draft)?;
        }
        // The transaction goes on, and only PostgreSQL can hold its `now()` still.
        let is_unheld =
            draft.last == b'H' && !self.talk.in_upstream_block() && self.back.lost.is_none();
        require(!(is_unheld && draft.time.is_some()))?;
        require(!draft.is_unproven && (draft.begin.is_none() || self.back.lost.is_some()))?;
        // Only now, so that a batch which is relayed anyway is not vetted first.
        self.trust_named_control(draft)
    }

    /// Whether the client could ask for more of the unnamed portal, in a batch that is relayed.
    fn has_open_portal(&self, draft: &Draft) -> bool {
        let action = self.reader.portal.as_ref().map(|portal| &portal.action);
        draft.is_suspended || !matches!(action, None | Some(Action::Own(_)))
    }

    fn close_unnamed(&mut self, body: Body, draft: &mut Draft) -> Attempt<()> {
        match body.0 {
            b"P\0" => {
                (self.reader.portal, draft.is_suspended, draft.portal) = (None, false, Some(None));
            }
            b"S\0" => draft.drop_unnamed(),
            _ => return Err(Stop::RelayedSession),
        }
        self.out.signal(Signal::CloseComplete);
        Ok(())
    }

    async fn query(&mut self, mut body: Body<'_>, draft: &mut Draft) -> Attempt<()> {
        let text = body.name().or_relay()?;
        require(body.0.is_empty())?;
        draft.drop_unnamed();
        (self.reader.portal, draft.portal) = (None, (self.talk.status() != b'E').then_some(None));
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
                self.script.add(text)?;
                return Ok(());
            }
            Kind::Explain { has_params: false } => {
                require(self.talk.reads_alike(text) && self.talk.status() != b'E')?;
                let definition = [text, &[0; 3]].concat().into();
                return Err(Stop::Unexplained(
                    Explained { definition, ahead: 0, is_replaceable: true }.into(),
                ));
            }
            kind => (self.other_action(kind, (text, &[]), draft)?, Params::new()),
        };
        let portal = Portal { action, params, formats: ColumnFormats::new() };
        self.describe_rows(&portal.action, &[]);
        self.execute(portal, 0, &[], draft).await
    }

    fn other_action(
        &self,
        kind: Kind,
        (text, types): (&[u8], &[u8]),
        draft: &Draft,
    ) -> Attempt<Action> {
        match kind {
            Kind::Begin(tag) if !self.talk.in_upstream_block() => {
                self.look_for_loss()?;
                Ok(Action::Begin(tag, Bytes::copy_from_slice(text)))
            }
            Kind::End(tag) if draft.begin.is_some() => Ok(Action::End(tag)),
            Kind::End(_) if self.talk.in_upstream_block() => {
                self.look_for_loss().and(Err(Stop::RelayedSession))
            }
            Kind::Own | Kind::Explain { .. } => {
                require(self.talk.reads_alike(text) && !draft.is_unproven)?;
                self.begin_upstream(draft)?;
                self.trust_named_control(draft)?;
                if self.talk.status() == b'E' {
                    let message = "current transaction is aborted, commands ignored until end of transaction block";
                    return Err(SqlError::new(SqlState::IN_FAILED_SQL_TRANSACTION, message).into());
                }
                // No cache serves another encoding, which is all that an `EXPLAIN` has to say.
                let is_foreign =
                    kind == Kind::Own && self.talk.has_other_encoding && !text.is_ascii();
                let text = if is_foreign {
                    self.decoded(text)?
                } else {
                    str::from_utf8(text).ok().or_relay()?
                };
                let own = self.understand(kind, text, types)?;
                Ok(Action::Own(Box::new(own)))
            }
            _ => Err(Stop::RelayedSession),
        }
    }

    async fn parse(&mut self, mut body: Body<'_>, draft: &mut Draft) -> Attempt<()> {
        let name = body.name().or_relay()?;
        let mut statement = Statement::new(body.0);
        require(self.talk.status() != b'E' && !draft.is_unproven)?;
        if !draft.has_dropped_unnamed && self.talk.is_parsed_again(name, body.0) {
            self.out.signal(Signal::ParseComplete);
            return Ok(());
        } else if name.is_empty() {
            draft.drop_unnamed();
        }
        match statement.traits.kind {
            Kind::Explain { .. } => draft.is_unproven = true,
            // PostgreSQL has to know every name, since SQL can use it too.
            Kind::Own if !name.is_empty() => {
                require(!self.has_open_portal(draft))?;
                self.other_action(Kind::Own, text_and_types(&statement)?, draft)?;
                Box::pin(self.prepare_stand_in(name)).await?;
                draft.is_final = true;
            }
            _ if !name.is_empty() => return Err(Stop::RelayedSession),
            Kind::Select => {
                let route = self.route(body.0).or_relay()?;
                draft.is_unproven = route.may_be_kept;
                if !route.may_be_kept {
                    self.permit(&route)?;
                    self.lock_tables(&route, draft).await?;
                    if self.talk.in_upstream_block() {
                        self.reach_floor(&route).await?;
                    }
                    statement.agreed = Some(route.clone());
                }
                statement.route = Some(route);
            }
            kind => _ = self.other_action(kind, text_and_types(&statement)?, draft)?,
        }
        draft.parsed.push((name.into(), statement));
        self.out.signal(Signal::ParseComplete);
        Ok(())
    }

    async fn prepare_stand_in(&mut self, name: &[u8]) -> Attempt<()> {
        put_message(&mut self.talk.to_send, b'P', &[name, b"\0", STAND_IN]);
        let prepared = self.collect(b"").await?;
        Ok(prepared.map(drop)?)
    }

    /// As the batch has left it so far.
    fn statement_in<'s>(&'s mut self, draft: &'s Draft, name: &[u8]) -> Attempt<&'s Statement> {
        match draft.parsed.iter().find(|it| *it.0 == *name) {
            Some((_, statement)) => Ok(statement),
            None if name.is_empty() && draft.has_dropped_unnamed => Err(Stop::RelayedSession),
            None => self.talk.statement(name).map(|it| &*it).or_relay(),
        }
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
            let Cached { has_date_literal, has_enums, .. } = *self.permit(&route)?;
            let is_outdated = self.talk.statement(name).is_some_and(|it| {
                has_date_literal && it.predates_settings || has_enums && it.predates_labels
            });
            require(self.is_agreed(name, &route) && !is_outdated)?;
            return Ok(Action::Read(route));
        }
        let statement = self.statement_in(draft, name)?.clone();
        require(self.talk.status() != b'E')?;
        if statement.may_be_freed {
            self.talk.may_have_freed = true;
            return Err(Stop::Unvetted);
        }
        draft.has_named_control |= !name.is_empty() && !statement.is_own();
        self.other_action(statement.traits.kind, text_and_types(&statement)?, draft)
    }

    async fn bind(&mut self, mut body: Body<'_>, batch: &[u8], draft: &mut Draft) -> Attempt<()> {
        let (portal, name) = (body.name().or_relay()?, body.name().or_relay()?);
        let status = self.talk.status();
        let Statement { definition, traits, .. } = self.statement_in(draft, name)?;
        if let Kind::Explain { has_params } = traits.kind {
            let (before, after) = batch.split_at(draft.used);
            let next = messages(after).find(|it| it[0] != b'D').or_relay()?;
            let mut execution = Body(&next[5..]);
            require(status != b'E' && next[0] == b'E' && execution.name() == Ok(portal))?;
            return Err(Stop::Unexplained(Box::new(Explained {
                definition: definition.clone(),
                ahead: messages(before).filter(|it| it[0] == b'E').count(),
                is_replaceable: !has_params && execution.int() == Ok(0),
            })));
        }
        require(portal.is_empty())?;
        let may_last = status != b'I' || !batch.ends_with(b"S\0\0\0\x04");
        let spent = (may_last && traits.kind == Kind::Select)
            .then(|| SpentPortal { definition: definition.clone(), binding: body.0.into() });
        let execution = messages(&batch[draft.used..]).find(|it| it[0] == b'E');
        let limit =
            execution.and_then(|it| it.last_chunk()).map_or(0, |it| i32::from_be_bytes(*it));
        let portal =
            match self.kept_statement(name, Some(body.0), limit.max(0) as u32, draft).await? {
                Some(kept) => Portal {
                    action: Action::Kept(kept),
                    params: Params::new(),
                    formats: ColumnFormats::new(),
                },
                None => self.portal_of(name, body, draft)?,
            };
        (self.reader.portal, draft.is_suspended, draft.portal) = (Some(portal), false, Some(spent));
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
        let read = read_bind(body, types, columns, self.standing.zone(), catalog);
        let (params, formats) =
            if matches!(action, Action::Own(_)) { read? } else { read.or_relay()? };
        Ok(Portal { action, params, formats })
    }

    async fn describe(
        &mut self,
        mut body: Body<'_>,
        rest: &[u8],
        draft: &mut Draft,
    ) -> Attempt<()> {
        let (what, name) = (body.byte().or_relay()?, body.name().or_relay()?);
        let portal = match (what, name) {
            (b'P', b"") => self.reader.portal.take().or_relay()?,
            (b'S', _) => {
                if matches!(self.statement_in(draft, name)?.traits.kind, Kind::Explain { .. }) {
                    draft.is_unproven = true;
                    return Ok(());
                }
                // A vetting would fix the snapshot of a transaction, which a `Describe` alone does not.
                let is_alone = draft.parsed.is_empty() && !rest.starts_with(b"B");
                let is_own = self.statement_in(draft, name)?.is_own();
                require(
                    is_own
                        || !(is_alone
                            && self.talk.in_upstream_block()
                            && self.talk.locked.is_empty()),
                )?;
                draft.has_described |= self.statement_in(draft, name)?.traits.kind == Kind::Select;
                // Its values may have no kept result. Only a lock would keep PostgreSQL's columns as they are told.
                let will_hold =
                    self.talk.in_upstream_block() || messages(rest).any(|it| it[0] == b'B');
                require(will_hold || self.keepable(name, draft).is_none())?;
                if let Some(kept) = self.kept_statement(name, None, 0, draft).await? {
                    self.out.0.extend_from_slice(&kept.description);
                    return Ok(());
                }
                let action = self.action_of(name, draft)?;
                if let Action::Read(route) = &action {
                    self.reach_floor(route).await?;
                }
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

    async fn execute(
        &mut self,
        portal: Portal,
        limit: i32,
        rest: &[u8],
        draft: &mut Draft,
    ) -> Attempt<()> {
        let Portal { action, params, formats } = portal;
        let tag = match action {
            Action::Read(route) => {
                self.lock_tables(&route, draft).await?;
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
                return self.front.unsent.cover(self.out.0.len()).or_relay();
            }
            Action::Begin(tag, text) => {
                let may_answer_more = self.has_caches()
                    || rest.starts_with(b"H")
                    || self.traits_in(rest).any(|it| it.kind == Kind::Own);
                require(draft.begin.is_none() && may_answer_more)?;
                let may_end = self.traits_in(rest).any(|it| matches!(it.kind, Kind::End(_)));
                draft.begin = Some(Begin { text, until: draft.used, may_end });
                Tag::plain(tag)
            }
            Action::End(tag) => draft.begin.take().map(|_| Tag::plain(tag)).or_relay()?,
            Action::Own(own) => {
                require(!draft.is_unproven)?;
                let next = messages(rest).map(|it| it[0]).find(|tag| !b"CH".contains(tag));
                let is_last = draft.last == b'Q' || next == Some(b'S');
                let (rows, tag) = Box::pin(self.run_own(&own, &params, is_last)).await?;
                draft.is_final = true;
                Box::pin(self.put_own_rows(rows, own.fields(), &formats)).await?;
                // The end of a simple query may have to wait for a commit of ours.
                let (mut end, answering) =
                    (BytesMut::new(), (draft.last == b'Q').then_some(Answering::Query));
                put_message(&mut end, b'C', &[tag.as_bytes(), b"\0"]);
                self.front.completion.show(&end, answering, &mut self.out.0);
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

impl Draft {
    fn drop_unnamed(&mut self) {
        self.parsed.retain(|(name, _)| !name.is_empty());
        self.has_dropped_unnamed = true;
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
pub(super) fn read_bind(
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
