//! A whole request for a cached read, answered in one pass and with no portal.
//!
//! It is a simple query, or `Bind`, perhaps `Describe`, `Execute` and `Sync` of the unnamed portal.
//! Outside a transaction nothing of that portal would be left afterwards, so its parameters stay on the stack.
//!
//! Invariant: a request that is not answered here leaves no output, and is then taken message by message.

use smallvec::SmallVec;
use tributary_value::wire::Format;
use tributary_value::{Meter, Value, meter, panics};

use super::portal::read_bind;
use super::protocol::QUERY;
use crate::Session;
use crate::codec::{Body, HEADER_BYTES, Signal};
use crate::session::Call;

/// These are about the unnamed portal, and ask for all of its rows.
const DESCRIBE: &[u8] = b"D\0\0\0\x06P\0";
const EXECUTE_AND_SYNC: &[u8] = b"E\0\0\0\x09\0\0\0\0\0S\0\0\0\x04";

pub enum Outcome {
    /// All but its `ReadyForQuery` is in the output. The request had so many bytes.
    Answered(usize),
    /// Its cache was asked, and must not count it again.
    Missed,
}

/// For the request that `input` starts with, whose first message is a `Bind` or a `Query` of `size` bytes.
/// `None` if it is no cached read of that form. The session must be at rest, with no transaction or portal.
pub fn answer(session: &mut Session, input: &[u8], size: usize) -> Option<Outcome> {
    let (body, start) = (Body(&input[HEADER_BYTES..size]), session.out.0.len());
    let (is_hit, rest) = if input[0] == QUERY {
        (simple(session, body)?, &input[size..])
    } else {
        let described = input[size..].strip_prefix(DESCRIBE);
        let rest = described.unwrap_or(&input[size..]).strip_prefix(EXECUTE_AND_SYNC)?;
        (extended(session, body, described.is_some())?, rest)
    };
    if !is_hit {
        session.out.take_back(start);
        return Some(Outcome::Missed);
    }
    Some(Outcome::Answered(input.len() - rest.len()))
}

fn extended(session: &mut Session, mut body: Body, describes: bool) -> Option<bool> {
    body.name().ok().filter(|portal| portal.is_empty())?;
    let statement = session.binder().statement(body.name().ok()?).ok()?;
    let statement = statement.0.matches_a_cache().then(|| statement.clone())?;
    let mut params = SmallVec::<[Value; 4]>::new();
    let mut formats = SmallVec::<[Format; 32]>::new();
    let read = || panics::contain(|| read_bind(&statement.0, body, &mut params, &mut formats));
    Meter::new(meter::EVALUATION_STEPS).run(read).ok()?;
    session.out.signal(Signal::BindComplete);
    let call = Call { prepared: &statement.0, params: &params, formats: &formats };
    Some(reply(session, call, describes))
}

fn simple(session: &mut Session, mut body: Body) -> Option<bool> {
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
    Some(reply(session, Call { prepared: &prepared, params: &params, formats: &[] }, true))
}

fn reply(session: &mut Session, call: Call, describes: bool) -> bool {
    if describes {
        session.out.describe(call.prepared.description.as_ref(), call.formats);
    }
    session.reader().hit(call).map(|tag| session.out.complete(tag)).is_some()
}
