//! The HTTP port of a secure node: the same routes, behind TLS and the passwords of SQL's roles.
//!
//! Invariant: only the probes answer without a password, or without TLS. The check wraps the
//! whole router, so a route cannot be added outside it.
//!
//! Monitoring matters most when a node cannot tell which roles there are, and in front of a PostgreSQL it
//! has none. So `/metrics` also has a password of its own, which is a file beside the certificates.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use axum::Router;
use axum::extract::{Request, State};
use axum::http::{HeaderMap, StatusCode, header};
use axum::middleware::{Next, from_fn, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use base64::prelude::*;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Mutex, OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;
use tributary_host::Counter;
use tributary_security::NodeSecrets;

use crate::http::{METRICS, PATIENCE, PROBES, Process, accept, converse};

/// The first byte of TLS, which starts no HTTP request.
const TLS_HANDSHAKE: u8 = 0x16;
const METRICS_USER: &str = "metrics";

struct Guard {
    process: Arc<Process>,
    secrets: Arc<NodeSecrets>,
    turns: Turns,
    failed_logins: Counter,
}

/// Keeps the checking of passwords to one thread. A check takes a millisecond, but a role can give
/// itself a password that takes hundreds. So only one request of each role queues at a time.
struct Turns {
    of_all: Arc<Semaphore>,
    by_role: Mutex<BTreeMap<String, Weak<Semaphore>>>,
}

impl Turns {
    fn new() -> Turns {
        Turns { of_all: Semaphore::new(1).into(), by_role: Mutex::default() }
    }

    async fn take(&self, role: &str) -> Option<[OwnedSemaphorePermit; 2]> {
        let mut by_role = self.by_role.lock().await;
        by_role.retain(|_, turn| turn.strong_count() > 0);
        let own = by_role.get(role).and_then(Weak::upgrade);
        let own = own.unwrap_or_else(|| Semaphore::new(1).into());
        by_role.insert(role.into(), Arc::downgrade(&own));
        drop(by_role);
        let own = own.acquire_owned().await.ok()?;
        Some([self.of_all.clone().acquire_owned().await.ok()?, own])
    }
}

pub async fn serve(
    listener: TcpListener,
    routes: Router,
    process: Arc<Process>,
    secrets: Arc<NodeSecrets>,
) {
    let host = process.host.clone();
    let failed_logins = tributary_gateway::failed_logins(&host, "http");
    let guard = Guard { process, secrets: secrets.clone(), turns: Turns::new(), failed_logins };
    let plain = routes.clone().layer(from_fn(only_probes));
    let guarded = routes.layer(from_fn_with_state(Arc::new(guard), demand_password));
    let serve = |stream| {
        let (secrets, plain, guarded) = (secrets.clone(), plain.clone(), guarded.clone());
        async move { serve_connection(stream, &secrets, plain, guarded).await }
    };
    accept(&host, listener, serve).await;
}

async fn serve_connection(
    stream: TcpStream,
    secrets: &NodeSecrets,
    plain: Router,
    guarded: Router,
) -> anyhow::Result<()> {
    let mut first = [0];
    timeout(PATIENCE, stream.peek(&mut first)).await??;
    match first {
        [TLS_HANDSHAKE] => {
            converse(timeout(PATIENCE, secrets.for_clients.accept(stream)).await??, guarded).await
        }
        _ => converse(stream, plain).await,
    }
}

async fn only_probes(request: Request, next: Next) -> Response {
    if PROBES.contains(&request.uri().path()) {
        return next.run(request).await;
    }
    (StatusCode::FORBIDDEN, "use https://\n").into_response()
}

async fn demand_password(
    State(guard): State<Arc<Guard>>,
    request: Request,
    next: Next,
) -> Response {
    let path = request.uri().path();
    if PROBES.contains(&path) || guard.admits(path, request.headers()).await {
        return next.run(request).await;
    }
    let challenge = [(header::WWW_AUTHENTICATE, "Basic realm=\"Tributary\", charset=\"UTF-8\"")];
    (StatusCode::UNAUTHORIZED, challenge, "log in as one of Tributary's own roles\n")
        .into_response()
}

impl Guard {
    async fn admits(&self, path: &str, headers: &HeaderMap) -> bool {
        let Some((user, password)) = credentials(headers) else { return false };
        let turn = self.turns.take(&user).await;
        // A node that has not joined, or is cut off, knows only the built-in role.
        let catalog = match self.process.node.get() {
            Some(node) => node.gateway.catalog_for_login(&user).await.unwrap_or_default(),
            None => Default::default(),
        };
        let verifier = tributary_gateway::verifier_of(&user, &self.secrets, &catalog);
        let own = self.secrets.metrics.clone().filter(|_| user == METRICS_USER && path == METRICS);
        let mut verifiers = own.into_iter().chain([verifier]);
        let check = move || turn.is_some_and(|_turn| verifiers.any(|it| it.accepts(&password)));
        let admitted = self.process.host.blocking(check).await;
        self.failed_logins.add((!admitted).into());
        admitted
    }
}

fn credentials(headers: &HeaderMap) -> Option<(String, String)> {
    let (scheme, encoded) = headers.get(header::AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    let decoded = String::from_utf8(BASE64_STANDARD.decode(encoded).ok()?).ok()?;
    let (user, password) = decoded.split_once(':')?;
    scheme.eq_ignore_ascii_case("basic").then(|| (user.into(), password.into()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_role_waits_for_one_check_of_another_however_many_that_asks_for() {
        let (turns, order) = (Turns::new(), Mutex::new(Vec::new()));
        let check = async |role| {
            let _turn = turns.take(role).await;
            tokio::task::yield_now().await;
            order.lock().await.push(role);
        };
        tokio::join!(biased; check("hog"), check("hog"), check("hog"), check("admin"));
        assert_eq!(order.into_inner(), ["hog", "admin", "hog", "hog"]);
    }
}
