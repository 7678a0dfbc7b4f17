//! What Tributary adds to an `EXPLAIN`.
//!
//! Invariant: PostgreSQL runs every one that it can parse, so only the rows of its reply are ours to change.

use std::sync::Arc;

use bytes::{Bytes, BytesMut};
use tokio::time::timeout;
use tributary_follow::Candidate;
use tributary_scan::after_first_word;
use tributary_value::wire::{Format, write_data_row};
use tributary_value::{Type, Value};

use super::local::{Attempt, Stop};
use super::routes::Route;
use super::{Client, RelayedSession};
use crate::codec::Body;
use crate::queries::SURVEY_PATIENCE;

/// An `EXPLAIN` in a batch that is about to be relayed.
pub struct Explained {
    /// As in a `Parse`, from after the name.
    pub definition: Bytes,
    /// How many statements the batch runs before it.
    pub ahead: usize,
    /// Whether a cache's plan may take the place of PostgreSQL's. Otherwise one line is added.
    pub is_replaceable: bool,
}

pub struct Footnote {
    lines: Vec<String>,
    ahead: usize,
    is_instead: bool,
}

impl Footnote {
    /// For each reply that the client would be shown. Returns whether it is left out.
    pub fn amend(&mut self, message: &[u8], out: &mut BytesMut) -> bool {
        match message[0] {
            b'C' | b'I' | b's' if self.ahead > 0 => self.ahead -= 1,
            b'D' => return self.ahead == 0 && self.is_instead,
            b'C' => {
                self.is_instead = false;
                for line in self.lines.drain(..).filter(|_| message[5..] == *b"EXPLAIN\0") {
                    write_data_row(out, [(&Value::text(line), Type::Text, Format::Text)]);
                }
            }
            _ => {}
        }
        false
    }
}

fn query_of(explain: &str) -> &str {
    after_first_word(explain).trim().trim_end_matches(';')
}

fn reason(why: String) -> Vec<String> {
    vec![format!("Sent to PostgreSQL: {why}")]
}

impl<C: Client> RelayedSession<'_, C> {
    /// For a simple query with parameters, which PostgreSQL would refuse.
    pub(super) async fn explain_shape(&mut self, text: &str) -> Attempt<Vec<String>> {
        let sql = query_of(text);
        Ok(self.served_by(sql, self.route_text(sql)).await?.unwrap_or_else(reason))
    }

    /// A cache's plan, or else the reason after PostgreSQL's, so that tools find what they expect.
    pub(super) async fn add_footnote(&mut self, explained: &Explained) -> Attempt<()> {
        let &Explained { ref definition, ahead, is_replaceable } = explained;
        let text = Body(definition).text().map_err(|_| Stop::RelayedSession)?;
        let sql = query_of(text);
        let route = self.route(&[sql.as_bytes(), &definition[text.len()..]].concat());
        let plan = self.served_by(sql, route).await?;
        let is_instead = is_replaceable && plan.is_ok();
        let mut lines = plan.unwrap_or_else(reason);
        if !is_instead {
            lines.truncate(1);
        }
        if self.talk.has_other_encoding {
            lines.iter_mut().for_each(|line| *line = line.replace(|it: char| !it.is_ascii(), "?"));
        }
        self.front.footnote = Some(Footnote { lines, ahead, is_instead });
        Ok(())
    }

    async fn served_by(
        &mut self,
        sql: &str,
        route: Option<Arc<Route>>,
    ) -> Attempt<Result<Vec<String>, String>> {
        if let Some(objection) = route.as_ref().and_then(|it| it.objection.clone()) {
            return Ok(Err(objection));
        }
        let shared = self.shared();
        let Some((route, cached)) = route.as_ref().and_then(|it| Some((it, it.cached.as_ref()?)))
        else {
            return Ok(Err(self.why_uncached(sql).await));
        };
        if !self.talk.is_plain() {
            return Ok(Err("this transaction has written, locked, or set something".into()));
        }
        if let Some(objection) = self.vetted(route)?.objection(cached) {
            return Ok(Err(objection.into()));
        }
        let Some((matched, _)) = cached.prepared.cache(&shared.views) else {
            return Ok(Err("its cache is being built".into()));
        };
        if !self.is_fresh_enough() {
            return Ok(Err(format!("the caches are {:.1?} behind", self.freshness().lag())));
        }
        let shards = shared.cluster.membership().shards().len();
        let plan = tributary_plan::explain(&cached.prepared.catalog, &matched.cache, shards);
        Ok(Ok([format!("Served by cache {}", matched.cache.name)]
            .into_iter()
            .chain(plan)
            .chain([tributary_view::describe_program(&matched.cache)])
            .collect()))
    }

    async fn why_uncached(&self, sql: &str) -> String {
        let Ok(scratch) = timeout(SURVEY_PATIENCE, self.follow().scratch(sql)).await else {
            return "no cache is in use for it".into();
        };
        match scratch.and_then(|scratch| Ok((Candidate::of(sql, &scratch)?, scratch))) {
            Err(error) => format!("it cannot be cached: {}", error.message),
            Ok((Candidate { problem: Some(problem), .. }, _)) => problem,
            Ok((candidate, scratch)) => {
                match candidate.wanted_as(&scratch, &mut Default::default()) {
                    Some((name, wanted)) => {
                        let state =
                            wanted.problem.as_deref().unwrap_or("its tables are being copied");
                        format!("cache {name} is not in use: {state}")
                    }
                    None => "no cache has its shape".into(),
                }
            }
        }
    }
}
