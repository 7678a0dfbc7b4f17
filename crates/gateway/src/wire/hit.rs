//! A whole request for a cached read, taken in one pass and with no portal.
//!
//! It is a simple query, or `Bind`, perhaps `Describe`, `Execute` and `Sync` of the unnamed portal.
//! Outside a transaction nothing of that portal would be left afterwards, so its parameters stay on the stack.
//! They move to the heap only if the read has to wait, for another node or for its epoch's release.
//!
//! Invariant: a request that is [declined](Outcome::Declined) leaves no output, and is then taken message by message.

use std::sync::Arc;

use smallvec::SmallVec;
use tributary_value::wire::Format;
use tributary_value::{Meter, Value, meter, panics};

use super::portal::read_bind;
use super::protocol::QUERY;
use crate::Session;
use crate::codec::{Body, HEADER_BYTES, Signal};
use crate::prepared::Prepared;
use crate::session::{Attempt, Begun, Call, Reader};

/// These are about the unnamed portal, and ask for all of its rows.
const DESCRIBE: &[u8] = b"D\0\0\0\x06P\0";
const EXECUTE_AND_SYNC: &[u8] = b"E\0\0\0\x09\0\0\0\0\0S\0\0\0\x04";

type Params = SmallVec<[Value; 4]>;
type Formats = SmallVec<[Format; 32]>;

pub enum Outcome {
    /// All but its `ReadyForQuery` is in the output.
    Answered,
    Waits(Box<Waiting>),
    /// Its cache may have been asked, and must not count it again.
    Declined,
}

/// A request whose reply has been begun.
pub struct Waiting {
    prepared: Arc<Prepared>,
    params: Params,
    formats: Formats,
    pub begun: Begun,
    /// How much of the output is for earlier requests.
    pub earlier: usize,
}

impl Waiting {
    pub fn call(&self) -> Call<'_> {
        Call { prepared: &self.prepared, params: &self.params, formats: &self.formats }
    }
}

/// For the request that `input` starts with, whose first message is a `Bind` or a `Query` of `size` bytes. Also returns
/// the request's length. `None` if it is no cached read of that form. The session must be at rest, with no
/// transaction or portal.
pub fn answer(session: &mut Session, input: &[u8], size: usize) -> Option<(Outcome, usize)> {
    let (body, later) = (Body(&input[HEADER_BYTES..size]), &input[size..]);
    if input[0] == QUERY {
        return Some((simple(session, body)?, size));
    }
    let described = later.strip_prefix(DESCRIBE);
    let rest = described.unwrap_or(later).strip_prefix(EXECUTE_AND_SYNC)?;
    Some((extended(session, body, described.is_some())?, input.len() - rest.len()))
}

fn extended(session: &mut Session, mut body: Body, describes: bool) -> Option<Outcome> {
    body.name().ok().filter(|portal| portal.is_empty())?;
    let (prepared, mut reader) = session.reader_of(body.name().ok()?)?;
    let (mut params, mut formats) = (Params::new(), Formats::new());
    let read = || panics::contain(|| read_bind(prepared, body, &mut params, &mut formats));
    Meter::new(meter::EVALUATION_STEPS).run(read).ok()?;
    let earlier = reader.out.0.len();
    reader.out.signal(Signal::BindComplete);
    Some(reply(&mut reader, prepared, (&mut params, &mut formats), describes, earlier))
}

fn simple(session: &mut Session, mut body: Body) -> Option<Outcome> {
    let text = body.text().ok()?;
    body.end().ok()?;
    // A write would only have its literals lifted twice.
    text.trim_ascii_start().starts_with(['s', 'S', 'w', 'W']).then_some(())?;
    let (prepared, params) = session.binder().recognized(text)?;
    let is_current = session.blocks.is_current(&prepared, session.caller.settings());
    if !is_current || !prepared.matches_a_cache() || prepared.certain_error.is_some() {
        return None;
    }
    session.check_not_following().ok()?;
    session.named.remove(b"");
    session.named.is_fresh = true;
    let (earlier, values) = (session.out.0.len(), (&mut params.into(), &mut Formats::new()));
    Some(reply(&mut session.reader(), &prepared, values, true, earlier))
}

fn reply(
    reader: &mut Reader,
    prepared: &Arc<Prepared>,
    (params, formats): (&mut Params, &mut Formats),
    describes: bool,
    earlier: usize,
) -> Outcome {
    if describes {
        reader.out.describe(prepared.description.as_ref(), formats);
    }
    match reader.attempt(Call { prepared, params, formats }) {
        Some(Attempt::Answered(tag)) => {
            reader.out.complete(tag);
            Outcome::Answered
        }
        Some(Attempt::Begun(begun)) if prepared.certain_error.is_none() => {
            let (params, formats) = (std::mem::take(params), std::mem::take(formats));
            let prepared = prepared.clone();
            Outcome::Waits(Box::new(Waiting { prepared, params, formats, begun, earlier }))
        }
        _ => {
            reader.out.take_back(earlier);
            Outcome::Declined
        }
    }
}
