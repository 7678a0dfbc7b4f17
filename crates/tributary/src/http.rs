//! A node's HTTP port, for the dashboard, probes and monitoring. It answers from the moment the
//! process starts.
//!
//! Invariant: every connection stays a stranger to its [`Door`], and makes way if there are too
//! many, so that idle sockets can neither block a probe nor use up the descriptors.
//!
//! A node that is protected only by listening on loopback answers only to loopback's names. A web page
//! could otherwise have its own name lead here, and read the dashboard.

use std::net::IpAddr;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use axum::extract::{Request, State};
use axum::http::uri::Authority;
use axum::http::{StatusCode, header};
use axum::middleware::{Next, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Extension, Router};
use hyper::ext::ReasonPhrase;
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tributary_epoch::NodeState;
use tributary_host::door::Door;
use tributary_host::{Host, tcp};
use tributary_node::Node;
use tributary_security::NodeSecrets;

/// The browser is to load nothing from elsewhere.
const POLICY: &str = "default-src 'self'; img-src data:; frame-ancestors 'none'";

/// Or a sixteenth of the descriptors, if that is fewer.
const MAX_CONNECTIONS: usize = 256;
/// For a handshake, and for each request to arrive.
pub const PATIENCE: Duration = Duration::from_secs(10);

/// Why a node is not ready, if all is well with the cluster itself.
pub const NO_POSTGRES: &str = "cannot reach PostgreSQL\n";
/// They tell nothing of the data, and anyone may ask.
pub const PROBES: [&str; 4] = ["/healthz", "/readyz", "/upz", "/weight"];
pub const METRICS: &str = "/metrics";

/// A running process, which becomes a node once it has joined its cluster.
pub struct Process {
    pub host: Host,
    pub secrets: Option<Arc<NodeSecrets>>,
    pub node: OnceLock<Node>,
    pub stopping: OnceLock<()>,
}

impl Process {
    pub fn new(host: Host, secrets: Option<Arc<NodeSecrets>>) -> Process {
        Process { host, secrets, node: OnceLock::new(), stopping: OnceLock::new() }
    }
}

pub async fn serve(listener: TcpListener, process: Arc<Process>, is_insecure: bool) {
    let files = tributary_dashboard::FILES.into_iter();
    let routes = files
        .fold(Router::new(), |routes, (path, kind, content)| {
            let headers = [(header::CONTENT_TYPE, kind), (header::CONTENT_SECURITY_POLICY, POLICY)];
            routes.route(path, get((headers, content)))
        })
        .route("/dashboard/overview", get(overview))
        .route("/healthz", get(async || "ok\n"))
        .route("/readyz", get(ready))
        .route("/upz", get(up))
        .route("/weight", get(weight))
        .route(METRICS, get(metrics));
    let routes = routes.with_state(process.clone());
    if let Some(secrets) = process.secrets.clone() {
        return crate::https::serve(listener, routes, process, secrets).await;
    }
    let guard = from_fn_with_state(process.clone(), only_by_local_names);
    let routes = if is_insecure { routes } else { routes.layer(guard) };
    accept(&process.host, listener, |stream| converse(stream, routes.clone())).await;
}

/// A browser always says by what name it came. The node's own is one that its operator chose.
async fn only_by_local_names(
    State(process): State<Arc<Process>>,
    request: Request,
    next: Next,
) -> Response {
    let own = process.host.address().as_str().parse::<Authority>().ok();
    let is_local = |authority: Authority| {
        let name = authority.host().trim_matches(['[', ']']).to_ascii_lowercase();
        name.parse::<IpAddr>().is_ok_and(|ip| ip.to_canonical().is_loopback())
            || name.trim_end_matches('.').rsplit('.').next() == Some("localhost")
            || own.as_ref().is_some_and(|own| own.host().eq_ignore_ascii_case(&name))
    };
    let mut names = request.headers().get_all(header::HOST).iter();
    let is_local = names.all(|name| Authority::try_from(name.as_bytes()).is_ok_and(is_local));
    if is_local || PROBES.contains(&request.uri().path()) {
        return next.run(request).await;
    }
    let advice = "use localhost, or start the node with --certs-dir or --insecure\n";
    (StatusCode::FORBIDDEN, advice).into_response()
}

pub async fn accept<F>(host: &Host, listener: TcpListener, serve: impl Fn(TcpStream) -> F)
where
    F: Future<Output = anyhow::Result<()>> + Send + 'static,
{
    let mut door = Door::new(listener, MAX_CONNECTIONS.min(tcp::descriptors() / 16));
    loop {
        let (stream, seat) = door.accept().await;
        _ = stream.set_nodelay(true);
        host.spawn(seat.hold(serve(stream)));
    }
}

pub async fn converse(
    stream: impl AsyncRead + AsyncWrite + Unpin,
    routes: Router,
) -> anyhow::Result<()> {
    let mut http = http1::Builder::new();
    http.timer(TokioTimer::new()).header_read_timeout(PATIENCE);
    Ok(http.serve_connection(TokioIo::new(stream), TowerToHyperService::new(routes)).await?)
}

async fn overview(State(process): State<Arc<Process>>) -> Result<impl IntoResponse, StatusCode> {
    let node = process.node.get().ok_or(StatusCode::SERVICE_UNAVAILABLE)?;
    Ok(([(header::CONTENT_TYPE, "application/json")], node.dashboard.overview().await))
}

/// The node's weight for a load balancer, or why it should be sent no clients.
async fn standing(process: &Process) -> Result<u8, &'static str> {
    match process.node.get() {
        _ if process.stopping.get().is_some() => Err("stopping\n"),
        None => Err("waiting to join a cluster\n"),
        Some(node) if !node.gateway.may_answer() => Err("cut off from the sequencer\n"),
        Some(node) if !node.gateway.follow().freshness().can_serve().await => Err(NO_POSTGRES),
        Some(node) if !node.shards.is_warm() => Err("warming up\n"),
        Some(node) => match node.gateway.weight() {
            0 => Err("overloaded, while other nodes have room\n"),
            weight => Ok(weight),
        },
    }
}

/// The status line has it too, since HAProxy's `agent-check` reads only the first line of an answer.
async fn weight(State(process): State<Arc<Process>>) -> impl IntoResponse {
    let weight = format!("{}%", standing(&process).await.unwrap_or(0));
    let reason = ReasonPhrase::try_from(weight.as_bytes()).expect("it is plain text");
    (Extension(reason), weight + "\n")
}

/// A stopped shard is named, but leaves the node ready. All nodes see it alike, and a balancer that took them
/// all away would stop the sound shards too.
async fn ready(State(process): State<Arc<Process>>) -> impl IntoResponse {
    let (code, verdict) = match standing(&process).await {
        Ok(_) => (StatusCode::OK, "ready\n"),
        Err(why) => (StatusCode::SERVICE_UNAVAILABLE, why),
    };
    let stoppages = process.node.get().into_iter().flat_map(|node| node.cluster.stoppages());
    (code, stoppages.fold(verdict.to_owned(), |text, stoppage| format!("{text}{stoppage}\n")))
}

/// Without a lease or words, what it knows of its own state may be from before it restarted.
async fn up(State(process): State<Arc<Process>>) -> impl IntoResponse {
    let is_up = |Node { cluster, .. }: &Node| {
        cluster.is_in_step()
            && cluster
                .membership()
                .node(cluster.node_id())
                .is_some_and(|it| it.state == NodeState::Up)
    };
    match process.stopping.get().is_none() && process.node.get().is_some_and(is_up) {
        true => (StatusCode::OK, "up\n"),
        false => (StatusCode::SERVICE_UNAVAILABLE, "not caught up\n"),
    }
}

async fn metrics(State(process): State<Arc<Process>>) -> impl IntoResponse {
    let text = process.host.metrics().render() + crate::usage::render().as_str();
    ([(header::CONTENT_TYPE, "text/plain; version=0.0.4")], text)
}
