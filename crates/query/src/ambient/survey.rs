//! What a statement asks about the running cluster: its sessions, their locks, and the sizes of tables.
//!
//! Evaluation cannot wait for other nodes, so it stops, they are asked, and it starts again.
//!
//! Invariant: no session is signalled until the evaluation that chose it has succeeded.

use std::collections::BTreeMap;

use tributary_system::backends::{ACTIVITY, Backend, Backends, LOCKS};
use tributary_system::sizes::{SIZES, Sizes};
use tributary_value::{AmbientCall, Row, Signal, SqlError, SqlResult, Value};

use super::{Ambience, State, Want};

/// What to ask the nodes.
#[derive(Clone, Copy)]
pub(super) enum Topic {
    /// All, or the one with this pid.
    Backends(Option<i64>),
    Sizes,
}

/// What they have said.
#[derive(Default)]
pub(super) struct Findings {
    /// With the only pid that was asked about, if it was one.
    backends: Option<(Option<i64>, Backends)>,
    sizes: Option<Sizes>,
    signals: BTreeMap<(u32, bool), (Signal, Backend)>,
}

/// Whether [`Ambience::surveyed_rows`] has the system relation of this name.
pub(super) fn is_surveyed(name: &str) -> bool {
    [ACTIVITY, LOCKS, SIZES].contains(&name)
}

impl State<'_> {
    fn lack<T>(&mut self, topic: Topic) -> SqlResult<T> {
        self.wanted.get_or_insert(Want::Survey(topic));
        Err(SqlError::refused("the nodes have not been asked"))
    }

    /// With `only`, they need include no other.
    fn backends(&mut self, only: Option<i64>) -> SqlResult<&Backends> {
        match self.findings.as_ref().and_then(|it| it.backends.as_ref()).map(|it| it.0) {
            Some(asked) if asked.is_none() || asked == only => {
                let found = self.findings.as_ref().and_then(|it| it.backends.as_ref());
                Ok(&found.expect("it was there above").1)
            }
            Some(_) => self.lack(Topic::Backends(None)),
            None => self.lack(Topic::Backends(only)),
        }
    }

    fn sizes(&mut self) -> SqlResult<&Sizes> {
        if self.findings.as_ref().is_none_or(|it| it.sizes.is_none()) {
            return self.lack(Topic::Sizes);
        }
        Ok(self.findings.as_ref().and_then(|it| it.sizes.as_ref()).expect("they were there above"))
    }

    pub(super) fn signal(&mut self, signal: Signal, args: &[Value]) -> SqlResult<Value> {
        let pid = args[0].as_int().unwrap_or_default();
        let Some(target) = self.backends(Some(pid))?.target(signal, pid)?.cloned() else {
            self.session.warnings.push(format!("PID {pid} is not a PostgreSQL backend process"));
            return Ok(false.into());
        };
        let signals = &mut self.findings.get_or_insert_default().signals;
        signals.insert((target.pid, signal == Signal::Terminate), (signal, target));
        Ok(true.into())
    }
}

impl Ambience<'_> {
    pub(super) fn surveyed_rows(&self, name: &str) -> SqlResult<Vec<Row>> {
        let (catalog, mut state) = (self.shown_catalog()?, self.state.lock());
        match name {
            SIZES => Ok(state.sizes()?.rows(&catalog)),
            _ => Ok(state.backends(None)?.rows(name, &catalog)),
        }
    }

    /// Answers `BlockingPids` or `Size`.
    pub(super) fn surveyed_value(&self, call: AmbientCall, args: &[Value]) -> SqlResult<Value> {
        let (catalog, mut state) = (self.shown_catalog()?, self.state.lock());
        match call {
            AmbientCall::Size(measure) => state.sizes()?.call(measure, &args[0], &catalog),
            _ => Ok(state.backends(None)?.blocking_pids(args[0].as_int().unwrap_or_default())),
        }
    }

    pub(super) async fn survey(&self, topic: Topic) -> SqlResult<()> {
        if self.catalog.upstream.is_some() {
            let error =
                SqlError::unsupported("asking a cluster that follows about sessions or sizes");
            return Err(
                error.with_hint("Ask PostgreSQL, in a query that names no table of Tributary's.")
            );
        }
        match topic {
            Topic::Backends(only) => {
                let (backends, warnings) = self.environment.backends(only).await?;
                let mut state = self.state.lock();
                state.session.warnings.extend(warnings);
                state.findings.get_or_insert_default().backends = Some((only, backends));
            }
            Topic::Sizes => {
                let sizes = tributary_shard::sizes(self.engine.host(), self.engine.cluster()).await;
                let sizes = sizes.ok_or_else(|| SqlError::refused("a shard cannot be reached"))?;
                let sizes = sizes.into_iter().map(|(id, it)| (id, [it.bytes, it.rows]));
                self.state.lock().findings.get_or_insert_default().sizes =
                    Some(Sizes(sizes.collect()));
            }
        }
        Ok(())
    }

    /// After an evaluation that has ended in `result`.
    pub(super) async fn send_signals<T>(&self, result: SqlResult<T>) -> SqlResult<T> {
        let signals = self.state.lock().findings.as_mut().map(|it| std::mem::take(&mut it.signals));
        if let Some(signals) = signals.filter(|it| !it.is_empty() && result.is_ok()) {
            self.environment.signal(signals.into_values().collect()).await?;
        }
        result
    }
}
