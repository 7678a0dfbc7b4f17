//! `tributary follow` and `unfollow`. A node does the work, since it is the nodes that have to reach
//! PostgreSQL.

use std::convert::Infallible;

use anyhow::{Result, anyhow};
use tributary_follow::Status;
use tributary_schema::Server;
use tributary_value::SqlResult;

use crate::admin::Peer;

#[derive(clap::Args)]
pub struct Follow {
    /// Such as postgres://user:password@host:5432/database?sslmode=verify-full&sslrootcert=ca.crt
    #[arg(value_name = "POSTGRES_URL")]
    url: String,
    #[command(flatten)]
    options: Options,
    #[command(flatten)]
    at: Peer,
}

/// How to follow. What is not given stays as it was.
#[derive(clap::Args)]
#[group(id = "following")]
pub struct Options {
    /// Begin although max_slot_wal_keep_size is not set, so that a stopped cluster can fill PostgreSQL's disk
    #[arg(long)]
    unlimited_slot: bool,
    /// Make and drop caches by what they save PostgreSQL [default: on, when following begins]
    #[arg(long, value_parser = ["on", "off"], env = "TRIBUTARY_AUTO_CACHE")]
    auto_cache: Option<String>,
    /// Hold nothing of this table of PostgreSQL's, or of its partitions
    #[arg(long, value_name = "TABLE", value_delimiter = ',')]
    exclude: Vec<String>,
    /// Let this table be published and cached unasked, or with SCHEMA.* all of a schema's. It undoes an --exclude
    #[arg(long, value_name = "TABLE", value_delimiter = ',', env = "TRIBUTARY_INCLUDE")]
    include: Vec<String>,
    #[arg(long, hide = true, value_parser = refuse_pool)]
    pool: Option<Infallible>,
}

impl Options {
    /// Whether they ask for more than the environment does, which may be meant for other commands.
    pub fn are_given(&self) -> bool {
        let differs = |value: &str, variable| {
            !value.is_empty() && std::env::var(variable).as_deref() != Ok(value)
        };
        self.unlimited_slot
            || !self.exclude.is_empty()
            || differs(&self.include.join(","), "TRIBUTARY_INCLUDE")
            || differs(self.auto_cache.as_deref().unwrap_or_default(), "TRIBUTARY_AUTO_CACHE")
    }
}

fn refuse_pool(_: &str) -> Result<Infallible, &'static str> {
    Err("each client has its own connection to PostgreSQL. Leave --pool out. \
         For more clients than PostgreSQL allows, put PgBouncer in front of the nodes (docs/pooling.md)")
}

impl Follow {
    pub async fn run(self) -> Result<()> {
        start(&self.at, server(&self.url)?, &self.options).await
    }
}

pub fn server(url: &str) -> Result<Server> {
    tributary_upstream::parse_url(url).map_err(|message| anyhow!(message))
}

fn advise(advice: SqlResult<Vec<String>>) -> Result<()> {
    for advice in advice.map_err(|error| anyhow!(error.message))? {
        eprintln!("note: {advice}");
    }
    Ok(())
}

pub async fn start(at: &Peer, server: Server, options: &Options) -> Result<()> {
    let named =
        |names: &[String]| names.iter().filter(|it| !it.trim().is_empty()).cloned().collect();
    let choices = tributary_follow::Choices {
        may_be_unlimited: options.unlimited_slot,
        is_automatic: options.auto_cache.as_ref().map(|it| it == "on"),
        exclude: named(&options.exclude),
        include: named(&options.include),
    };
    let name = format!("database {} at {}:{}", server.database, server.host, server.port);
    let advice = tributary_follow::follow(&at.host().await?, &at.peer, server, choices).await;
    advise(advice)?;
    println!("following {name}; a table is copied when a cache first needs it");
    Ok(())
}

#[derive(clap::Args)]
pub struct Unfollow {
    #[command(flatten)]
    at: Peer,
}

impl Unfollow {
    pub async fn run(self) -> Result<()> {
        let stopped = tributary_follow::unfollow(&self.at.host().await?, &self.at.peer).await;
        advise(stopped)?;
        println!("no longer following; the slot and the publication are gone");
        Ok(())
    }
}

/// For `tributary status`.
pub fn describe(status: &Status) -> String {
    let Status { server, slot, follower, trouble, lag_seconds, slot_bytes, tables, included } =
        status;
    let (node, held) = (follower.unwrap_or(0), slot_bytes.unwrap_or(0) as f64 / f64::from(1 << 20));
    let mut lines = vec![format!(
        "\nnode {node} follows {server}: lag {lag_seconds:.1} s; slot {slot} holds {held:.1} MiB"
    )];
    lines.extend(trouble.iter().map(|trouble| format!("not streaming: {trouble}")));
    let included = if included.is_empty() { "no table".into() } else { included.join(", ") };
    lines.push(format!("included: {included}"));
    lines.push(format!("\n{:<30}state", "table"));
    lines.extend(tables.iter().map(|it| format!("{:<29} {:<10}{}", it.name, it.state, it.detail)));
    lines.join("\n") + "\n"
}
