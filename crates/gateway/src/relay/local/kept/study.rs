//! Having PostgreSQL say what a shape of query reads, and what a prepared statement takes.
//!
//! Invariant: a query is only parsed here, and in the client's own session, so its role, its
//! `search_path` and its policies all count.

use std::sync::Arc;

use tributary_kept::{SECRETS, Shape, Study, Verdict};
use tributary_scan::Lifted;
use tributary_schema::Watchlist;
use tributary_upstream::{Message, put_message};
use tributary_value::SqlState;

use super::Keepable;
use super::aside::Failure;
use super::fill::joined;
use crate::relay::conversation::{Keeping, put_own_definition, put_own_plan, put_own_statement};
use crate::relay::local::{Attempt, OrRelay, require};
use crate::relay::{Client, RelayedSession};

/// Any role may set these. PostgreSQL then sends each statement's tree as a notice, and logs it too.
const SHOW_TREES: [&str; 3] = [
    "SET LOCAL debug_pretty_print = off",
    "SET LOCAL client_min_messages = log",
    "SET LOCAL debug_print_rewritten = on",
];
const HIDE_TREES: &str = "SET LOCAL debug_print_rewritten = off";

/// From the `ParameterDescription` among them.
fn parameter_types(replies: &[Message]) -> Option<Vec<u32>> {
    let (oids, _) = replies.iter().find(|it| it.tag == b't')?.body.get(2..)?.as_chunks();
    Some(oids.iter().map(|oid| u32::from_be_bytes(*oid)).collect())
}

/// The second is that of [`HIDE_TREES`]. Any other means that a function has run, which could have forged one.
fn tree(replies: &[Message]) -> Option<String> {
    let notices = replies.iter().filter(|it| it.tag == b'N').map(Message::error);
    let trees = Vec::from_iter(notices.filter(|it| it.message == "rewritten parse tree:"));
    <[_; 2]>::try_from(trees).ok().and_then(|[ours, _]| ours.detail)
}

impl<C: Client> RelayedSession<'_, C> {
    /// `list` is from before this call.
    pub(super) async fn study(
        &mut self,
        name: &[u8],
        lifted: &Lifted<'_>,
        list: &Watchlist,
    ) -> Attempt<Arc<Shape>> {
        let keeper = self.keeper();
        let landmark = keeper.landmark.expected(self.freshness());
        let landmark = landmark.filter(|_| keeper.allowance.is_left()).or_relay()?;
        // Other sessions relay it meanwhile.
        keeper.conclude(name, Verdict::Unknown, list);
        let verdict = self.judge(lifted, &landmark).await?;
        self.note_progress();
        Ok(keeper.conclude(name, verdict, list))
    }

    async fn judge(&mut self, lifted: &Lifted<'_>, landmark: &str) -> Attempt<Verdict> {
        let definition = lifted.definition();
        let failed = |failure: Failure| match failure.error.state.as_str() {
            _ if !failure.error.state.as_str().starts_with("42") => Verdict::Unknown,
            "42501" if !failure.is_the_clients => Verdict::Refuse(failure.error.message),
            // A missing right, table or column is no fault of the stand-ins, and may soon be there.
            "42501" | "42P01" | "42703" => Verdict::Unknown,
            _ if lifted.has_literals() => Verdict::NeedsLiterals,
            _ => Verdict::Unknown,
        };
        match self.find_secret(&definition).await? {
            Err(failure) => return Ok(failed(failure)),
            // An earlier query of the transaction may have met it.
            Ok(Some(_)) if self.talk.in_upstream_block() => return Ok(Verdict::Unknown),
            Ok(Some(name)) => {
                return Ok(Verdict::Refuse(format!(
                    "PostgreSQL would log a string or a number in the definition or a policy of {name}"
                )));
            }
            Ok(None) => {}
        }
        let opening = self.open_aside();
        self.talk.take_bearings();
        put_own_statement(&mut self.talk.to_send, b"SELECT CURRENT_USER");
        SHOW_TREES.iter().for_each(|it| put_own_statement(&mut self.talk.to_send, it.as_bytes()));
        put_own_definition(&mut self.talk.to_send, &definition, None);
        put_own_statement(&mut self.talk.to_send, HIDE_TREES.as_bytes());
        self.keeper().allowance.spend(definition.len());
        let mut replies = match self.close_aside(opening, &[]).await? {
            Ok(replies) => replies,
            Err(failure) => return Ok(failed(failure)),
        };
        let is_steady = self.check_bearings(&replies.next(), landmark).is_some();
        let role = replies.next_rows().and_then(|mut rows| rows.pop()?.pop()?).or_relay()?;
        replies.skip(SHOW_TREES.len());
        let replies = replies.next();
        self.keeper().allowance.spend(replies.iter().map(|it| it.body.len()).sum());
        let Some((tree, types)) = tree(&replies).zip(parameter_types(&replies)) else {
            return Ok(Verdict::Refuse("PostgreSQL did not show one tree for it".into()));
        };
        let recipe = match Study::of(&tree, &types) {
            Ok(study) => match study.ask_facts(self.follow(), &role).await {
                Some(Ok(facts)) => study.recipe(&facts),
                Some(Err(error)) if error.state == SqlState::INSUFFICIENT_PRIVILEGE => {
                    Err(error.message)
                }
                _ => return Ok(Verdict::Unknown),
            },
            Err(why) => Err(why),
        };
        Ok(match recipe {
            Ok(recipe) if is_steady => Verdict::Keep(Box::new(recipe), types),
            Ok(recipe) if recipe.is_permitted => Verdict::Await(recipe.relations),
            Ok(_) => Verdict::Unknown,
            Err(why) => Verdict::Refuse(why),
        })
    }

    /// The name of a relation that would bring a value into the query's tree.
    async fn find_secret(&mut self, definition: &[u8]) -> Attempt<Result<Option<String>, Failure>> {
        let opening = self.open_aside();
        put_own_plan(&mut self.talk.to_send, definition, None);
        let settings = self.turn_to_catalogs();
        put_own_statement(&mut self.talk.to_send, SECRETS.as_bytes());
        let mut replies = match self.close_aside(opening, &[0]).await? {
            Ok(replies) => replies,
            Err(failure) => return Ok(Err(failure)),
        };
        replies.skip(settings);
        Ok(Ok(replies.next_rows().or_relay()?.into_iter().flatten().flatten().next()))
    }

    /// Fails unless a statement that was prepared earlier means what its text would now. PostgreSQL keeps the
    /// types that its parameters first had, and refuses to describe it if its columns have changed.
    pub(super) async fn agree_on(&mut self, name: &[u8], query: &Keepable<'_>) -> Attempt<()> {
        let (is_withheld, number) = (self.talk.is_withheld(name), query.shape.number);
        let statement = self.talk.statement(name).or_relay()?;
        require(!statement.predates_settings)?;
        require(!(statement.predates_labels && query.recipe.may_be_given_labels))?;
        match statement.keeping {
            Keeping::Agreed(known) if known == number => return Ok(()),
            known => require(!is_withheld && known != Keeping::Disagreed(number))?,
        }
        let opening = self.open_aside();
        put_message(&mut self.talk.to_send, b'D', &[b"S", name, b"\0"]);
        let replies = Box::pin(self.close_aside(opening, &[0])).await?;
        let replies = replies.map(|mut replies| replies.next()).unwrap_or_default();
        let agrees = parameter_types(&replies).is_some_and(|types| query.types.starts_with(&types));
        let statement = self.talk.statement(name).or_relay()?;
        statement.told = agrees.then(|| joined(&replies, b"tT"));
        statement.keeping =
            if agrees { Keeping::Agreed(number) } else { Keeping::Disagreed(number) };
        require(agrees)
    }
}
