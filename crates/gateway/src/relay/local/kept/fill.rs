//! Having PostgreSQL compute a result, and find what it depends on, in one round trip.
//!
//! Invariant: the client gets a fill's reply only if it is all that the query alone would have sent. After an
//! error or a notice the query is relayed, which is safe since it changes nothing.

use std::sync::Arc;

use bytes::{BufMut, Bytes, BytesMut};
use tokio::time::Instant;
use tributary_follow::Floor;
use tributary_kept::{Findings, Grounds, Kept, Key, Ticket};
use tributary_scan::names_a_moment;
use tributary_upstream::{Message, Rows, put_message};
use tributary_value::wire::Format;

use super::aside::{Replies, put_limits};
use super::{Keepable, Question, UNPAYING};
use crate::codec::{Body, messages};
use crate::relay::conversation::{
    put_own_definition, put_own_plan, put_own_read, put_own_statement,
};
use crate::relay::local::{Attempt, Draft, OrRelay, Toll, require};
use crate::relay::{Client, RelayedSession};

/// A fill is sent whole before any of its reply is read, so it has to fit in the sockets' buffers.
const MAX_BINDING_BYTES: usize = 16 << 10;

/// A scout reads some thousands of rows by their indexes, unless a table has grown or its statistics are wrong.
const SCOUT_MILLIS: u32 = 100;

/// What a fill has brought.
struct Filled {
    kept: Kept,
    /// If it can be kept: what it rests on, and the values that its recipe's settings had.
    grounds: Option<(Grounds, Vec<Option<String>>)>,
}

/// PostgreSQL's replies to a fill.
struct Returns {
    bearings: Vec<Message>,
    scouted: Rows,
    /// From the client's query on.
    replies: Replies,
}

impl Keepable<'_> {
    fn needs_scout(&self) -> bool {
        self.question.binding.is_some() && !self.recipe.scout.is_empty()
    }

    /// For its `Parse` and its `Bind`. It is given the client's parameters as they came, and then the literals.
    fn scout(&self) -> Option<[Vec<u8>; 2]> {
        let definition = definition_of(self.recipe.scout.as_bytes(), self.types)?;
        let total = u16::try_from(self.types.len()).ok()?;

        let (mut body, mut binding) = (Body(self.question.binding?), Vec::new());
        let given = self.types.len().checked_sub(self.lifted.values().count())?;
        let formats = body.formats(given, "parameters").ok()?;
        binding.put_u16(total);
        (0..total.into()).for_each(|at| {
            binding.put_u16((at < given && formats.get(at) == Format::Binary).into())
        });
        binding.put_u16(total);
        for _ in 0..body.count().ok()? {
            let length = body.int().ok()?;
            binding.put_i32(length);
            binding.put_slice(body.take(length.max(0) as usize).ok()?);
        }
        for value in self.lifted.values() {
            binding.put_u32(value.len() as u32);
            binding.put_slice(&value);
        }
        binding.put_u16(0);
        Some([definition, binding])
    }

    /// Its definition, with the types that its parameters had when it was studied.
    fn typed(&self) -> Option<Bytes> {
        let given = self.types.len().checked_sub(self.lifted.values().count())?;
        let text = Body(&self.question.definition).name().ok()?;
        definition_of(text, &self.types[..given]).map(Bytes::from)
    }

    fn may_be_given_the_time(&self) -> bool {
        self.recipe.is_given_dates
            && (self.lifted.may_name_a_moment()
                || self.question.binding.is_some_and(names_a_moment))
    }
}

/// The body of a `Parse`, from after its name.
fn definition_of(text: &[u8], types: &[u32]) -> Option<Vec<u8>> {
    let mut definition = [text, b"\0"].concat();
    definition.put_u16(u16::try_from(types.len()).ok()?);
    types.iter().for_each(|ty| definition.put_u32(*ty));
    Some(definition)
}

/// In memory of their own, which is no larger than they are.
pub(super) fn joined(messages: &[Message], tags: &[u8]) -> Bytes {
    let chosen = || messages.iter().filter(|it| tags.contains(&it.tag));
    let mut out = BytesMut::with_capacity(chosen().map(|it| 5 + it.body.len()).sum());
    chosen().for_each(|it| put_message(&mut out, it.tag, &[&it.body]));
    out.freeze()
}

impl<C: Client> RelayedSession<'_, C> {
    pub(super) async fn fill(
        &mut self,
        query: &Keepable<'_>,
        key: Key,
        ticket: Ticket,
        draft: &mut Draft,
    ) -> Attempt<Arc<Kept>> {
        let (keeper, began) = (self.keeper(), Instant::now());
        let usual = keeper.sighting(key.asked).or_relay()?;
        require(query.question.binding.is_none_or(|it| it.len() <= MAX_BINDING_BYTES))?;
        if query.shape.is_resting() {
            return Err(self.decline(&query.question.route, UNPAYING));
        } else if query.may_be_given_the_time() {
            return Err(
                self.decline(&query.question.route, "one of its values could be 'now' or 'today'")
            );
        }
        if query.recipe.reads_clock {
            // The fill then has the time of the client's own transaction.
            self.transaction_time(draft).await?;
        }
        let landmark = keeper.landmark.expected(self.freshness()).or_relay()?;
        // A fill parses the text anew, perhaps after a migration. The client goes by what it was told before.
        let told = match query.question.prepared_as {
            Some(name) => self.talk.statement(name).and_then(|it| it.told.clone()),
            None => draft.parsed.iter().find_map(|(_, statement)| statement.told.clone()),
        };
        let definition = match told.is_some() {
            true => query.typed().or_relay()?,
            false => query.question.definition.clone(),
        };
        let replies = self.send_fill(query, &definition).await?;
        let columns = |all: &Bytes| {
            let last = messages(all).last()?;
            Some(Message { tag: last[0], body: all.slice_ref(&last[5..]) }.columns())
        };
        let filled = replies.and_then(|replies| self.read_fill(query, replies, &landmark));
        let filled = filled.filter(|it| {
            told.as_ref().is_none_or(|told| columns(told) == columns(&it.kept.description))
        });
        query.shape.note_fill(began.elapsed().saturating_sub(usual * u32::from(filled.is_some())));
        self.pay(Toll::Fill, began.elapsed());
        self.note_progress();
        let Some(Filled { kept, grounds }) = filled else {
            keeper.forget_sighting(key.asked);
            self.errand.sighted = None;
            return None.or_relay();
        };
        self.seen = kept.floor.clone();
        self.freshness().look_ahead(&self.seen);
        if self.standing.is_monotonic() {
            self.owe_what_is_shown();
        }
        if query.question.binding.is_some() {
            self.shared().relaying.relayed_reads.increment();
            query.question.route.account(self.shared()).note_uncached(
                key.asked,
                began.elapsed(),
                kept.rows.len(),
            );
        }
        let kept = Arc::new(Kept { saves: usual, shape: Arc::downgrade(query.shape), ..kept });
        let is_as_keyed = |values: &[Option<String>]| {
            let mut values = query.recipe.settings.iter().zip(values);
            values.all(|(name, value)| self.setting(name) == Some(value.as_deref()))
        };
        match grounds.filter(|it| is_as_keyed(&it.1) && kept.rows.len() <= keeper.largest_reply) {
            Some((grounds, _)) => keeper.keep(key.clone(), kept.clone(), ticket, grounds),
            None => keeper.forget_sighting(key.asked),
        }
        Ok(kept)
    }

    async fn send_fill(
        &mut self,
        query: &Keepable<'_>,
        definition: &[u8],
    ) -> Attempt<Option<Returns>> {
        let scout = query.needs_scout().then(|| query.scout().or_relay()).transpose()?;
        let opening = self.open_aside();
        let (before, after) = self.talk.take_bearings_around(|out| {
            let (mut before, mut after) = (0, 0);
            if let Some([definition, binding]) = scout {
                if query.recipe.scouts_tables {
                    // This takes the query's locks in the query's order. The savepoint ends the scout's limits.
                    put_own_plan(out, &query.question.definition, None);
                    put_own_statement(out, b"SAVEPOINT scout");
                    before = 1 + put_limits(out, SCOUT_MILLIS);
                }
                put_own_definition(out, &definition, Some(&binding));
                if query.recipe.scouts_tables {
                    put_own_statement(out, b"ROLLBACK TO scout");
                    after = 1;
                }
            }
            let Question { binding, limit, .. } = query.question;
            put_own_read(out, definition, *binding, *limit);
            (before, after)
        });
        self.talk.ask_hidden(&query.recipe.relations);
        let theirs = [1, 1 + before + usize::from(query.needs_scout()) + after];
        let mut replies = match self.close_aside(opening, &theirs).await? {
            Ok(replies) => replies,
            Err(failure) => {
                if !failure.is_the_clients {
                    query.shape.note_failure();
                }
                return Ok(None);
            }
        };
        let bearings = replies.next();
        replies.skip(before);
        let scouted = if query.needs_scout() { replies.next_rows() } else { Some(Vec::new()) };
        replies.skip(after);
        Ok(scouted.map(|scouted| Returns { bearings, scouted, replies }))
    }

    /// `None` if the client cannot be given it.
    fn read_fill(
        &mut self,
        query: &Keepable,
        Returns { bearings, scouted, mut replies }: Returns,
        landmark: &str,
    ) -> Option<Filled> {
        let before = self.check_bearings(&bearings, landmark);
        let reply = replies.next();
        let mut kept = Kept { description: joined(&reply, b"tT"), ..Kept::default() };
        // A statement that is only described has no end of its own, so the bearings are among its replies.
        let (after, mut found) = match query.question.binding {
            None => (self.check_bearings(&reply, landmark), Some(Findings::default())),
            Some(_) => {
                kept.rows = joined(&reply, b"D");
                kept.count = reply.iter().filter(|it| it.tag == b'D').count() as u64;
                (self.check_bearings(&replies.next(), landmark), query.recipe.findings(&scouted))
            }
        };
        if reply.iter().any(|it| it.tag == b'N') {
            return None;
        }
        kept.lasts = found.as_mut().and_then(|found| found.lasts.take());
        let is_as_studied = after.is_some() && replies.next().is_empty();
        let grounds = before
            .filter(|_| is_as_studied)
            .zip(found)
            .map(|(snapshot, found)| (Grounds { snapshot, signs: found.signs }, found.settings));
        kept.floor = Floor { moment: self.freshness().now(), snapshot: after };
        Some(Filled { kept, grounds })
    }
}
