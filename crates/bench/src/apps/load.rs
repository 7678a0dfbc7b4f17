//! Creates an application's tables and fills them by `COPY`, and makes its indexes or its caches.

use std::collections::HashSet;
use std::io::Write;
use std::sync::Arc;

use anyhow::{Context, Result};
use bytes::Bytes;
use futures::SinkExt;
use futures::future::try_join_all;
use tokio_postgres::Client;

use super::{App, World};
use crate::client::{Target, allow_batches, connect};
use crate::machine::spawn_local_thread;

/// What one `COPY` carries.
const CHUNK_BYTES: usize = 1 << 20;

/// Returns the number of rows.
pub async fn fill(target: &Target, world: &Arc<World>) -> Result<u64> {
    execute(&connect(&target.sql[0]).await?, &world.app.schema).await?;
    let copiers = (0..world.app.tables.len()).map(|table| {
        let (address, world) = (target.sql[table % target.sql.len()].clone(), world.clone());
        spawn_local_thread(None, async move || {
            let client = connect(&address).await?;
            allow_batches(&client).await;
            let copied = copy(&client, &world, table).await;
            copied.with_context(|| format!("cannot load {}", world.app.tables[table].name))
        })
    });
    Ok(try_join_all(copiers).await?.into_iter().sum())
}

pub async fn create_indexes(client: &Client, app: &App) -> Result<()> {
    execute(client, &app.indexes).await?;
    Ok(client.batch_execute("VACUUM (FREEZE, ANALYZE)").await?)
}

pub async fn create_caches(client: &Client, app: &App) -> Result<()> {
    let cached = app.statements.iter().filter(|statement| statement.cached);
    let create = cached.map(|query| format!("CREATE CACHE {} AS {}", query.name, query.sql));
    execute(client, &create.collect::<Vec<_>>()).await
}

async fn execute(client: &Client, statements: &[String]) -> Result<()> {
    for statement in statements {
        client.batch_execute(statement).await.with_context(|| format!("{statement:.60} failed"))?;
    }
    Ok(())
}

async fn copy(client: &Client, world: &World, index: usize) -> Result<u64> {
    let table = &world.app.tables[index];
    let stored = table.columns.iter().enumerate().filter(|(_, (name, _))| !name.starts_with('_'));
    let (columns, names): (Vec<_>, Vec<_>) =
        stored.map(|(column, (name, _))| (column, format!("\"{name}\""))).unzip();
    let statement = format!("COPY \"{}\" ({}) FROM STDIN", table.name, names.join(", "));
    let (mut chunk, mut seen, mut rows) = (Vec::new(), HashSet::new(), 0);
    let last = world.loaded(index) as i64;
    for id in 1..=last {
        let cell = |column: &usize| world.cell(index, *column, id);
        let key: Vec<_> = table.distinct.iter().map(cell).collect();
        if key.is_empty() || seen.insert(key) {
            columns.iter().try_for_each(|column| write!(chunk, "{}\t", cell(column)))?;
            chunk.pop();
            chunk.push(b'\n');
        }
        if chunk.len() >= CHUNK_BYTES || id == last {
            let mut sink = std::pin::pin!(client.copy_in(&statement).await?);
            sink.send(Bytes::from(std::mem::take(&mut chunk))).await?;
            rows += sink.finish().await?;
        }
    }
    Ok(rows)
}
