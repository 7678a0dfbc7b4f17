//! Puts Quillhouse's rows in a simulated cluster, and then builds its caches.
//!
//! Votes are only ever counted, so all but a few for each thread are left out, to save memory.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::try_join_all;
use tributary_bench::quillhouse::{Data, schema};
use tributary_epoch::ShardId;
use tributary_value::{Value, key};

use crate::{Fleet, Verdict};

const ROWS_AT_ONCE: usize = 2000;

pub async fn load(fleet: &Fleet, data: &Data) -> Verdict {
    let mut operator = fleet.connect(0).ok_or("the first node is not serving")?;
    for statement in schema("CREATE TABLE") {
        operator.execute(statement, &[]).await.map_err(|error| error.to_string())?;
    }
    let (users, threads) = (1..=data.users as i64, 1..=data.threads as i64);
    insert(fleet, "users", users.clone().map(|id| (id, quote(data.name(id, 0))))).await?;
    let follows = users.flat_map(|id| data.followees(id).into_iter().map(move |whom| (id, whom)));
    insert(fleet, "follows", follows).await?;
    let thread = |id| {
        let (board, author, title) = (data.board(id), data.author(id), quote(data.title(id, 0)));
        (id, format!("{board}, {author}, {title}, '', {}", time(data.posted_at(id))))
    };
    insert(fleet, "threads", threads.clone().map(thread)).await?;
    let comment = |thread, id| {
        let (author, body) = (data.commenter(thread, id), quote(data.comment(thread, id, 0)));
        (thread, format!("{id}, {author}, {body}, {}", time(data.commented_at(thread, id))))
    };
    let comments = |thread| (1..=data.comments(thread)).map(move |id| comment(thread, id));
    insert(fleet, "comments", threads.clone().flat_map(comments)).await?;
    let voters = |thread| 0..i64::from((data.votes(thread) / 8 + 1).ilog2()).max(1);
    insert(fleet, "votes", threads.flat_map(|id| voters(id).map(move |user| (id, user)))).await?;
    for statement in schema("CREATE CACHE") {
        // Building one outlasts a connection's patience, and goes on without it.
        let node = fleet.node(0).ok_or("the first node has stopped")?;
        let mut session = node.gateway.session();
        let building = node.host.run(async move { session.execute(statement, &[]).await });
        building.await.ok_or("the first node has stopped")?.map_err(|error| error.to_string())?;
    }
    tokio::time::sleep(Duration::from_secs(1)).await;
    Ok(())
}

/// Each row is its shard key and the rest of its values. Every statement stays on one shard.
async fn insert(
    fleet: &Fleet,
    table: &str,
    rows: impl Iterator<Item = (i64, impl std::fmt::Display)>,
) -> Verdict {
    let membership = fleet.membership().ok_or("no node is serving")?;
    let mut shards = BTreeMap::<ShardId, Vec<String>>::new();
    for (key, rest) in rows {
        let shard = membership.shard_of(key::shard_hash(&Value::Int(key)));
        shards.entry(shard).or_default().push(format!("({key}, {rest})"));
    }
    let fill = async |(machine, rows): (usize, Vec<String>)| -> Verdict {
        let mut connection = fleet.connect(machine).ok_or("a node is not serving")?;
        for rows in rows.chunks(ROWS_AT_ONCE) {
            let statement = format!("INSERT INTO {table} VALUES {}", rows.join(","));
            connection.execute(&statement, &[]).await.map_err(|error| error.to_string())?;
        }
        Ok(())
    };
    let machines = fleet.members().into_iter().cycle();
    try_join_all(machines.zip(shards.into_values()).map(fill)).await.map(drop)
}

fn quote(text: &str) -> String {
    format!("'{}'", text.replace('\'', "''"))
}

fn time(unix_micros: i64) -> String {
    format!("to_timestamp({})", unix_micros / 1_000_000)
}
