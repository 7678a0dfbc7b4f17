//! Piping `COPY` from the source to the cluster, a large table in several pieces at once.
//!
//! Invariant: a table counts as copied only if the cluster took as many rows as the source sent.

use std::cell::{Cell, RefCell};
use std::pin::pin;

use anyhow::Context;
use bytes::{Bytes, BytesMut};
use futures::future::try_join_all;
use futures::stream::LocalBoxStream;
use futures::{SinkExt, StreamExt, TryStreamExt};
use tokio_postgres::{Client, Row};

use crate::define::is_trouble;
use crate::source::{Part, Table, is_still_at, select_from};
use crate::stage::Stage;
use crate::{Lane, Progress, reason};

/// 8 MiB, at PostgreSQL's usual size of a block.
const PIECE_BLOCKS: i64 = 1024;
const MESSAGE_BYTES: usize = 64 << 10;

enum Piece {
    /// What to `COPY`. No stranger can change what it names, or it is not planned.
    Copy(String),
    /// An array of each row's fields as text, and what to select that from.
    Query { fields: String, from: String },
}

/// SQL for the text of a value. A cast could be a user's, where `format` uses the type's output
/// function, as `COPY` does.
pub fn field_of(value: &str) -> String {
    format!("CASE WHEN num_nulls({value}) = 0 THEN format('%s', {value}) END")
}

/// What to read, so that each row is given once. The last of a part has no upper end. A query is
/// planned, and that can run a stranger's functions, where copying a table by its name cannot.
fn pieces(table: &Table) -> impl Iterator<Item = (&Part, Piece)> {
    let columns: Vec<_> = table.columns.iter().map(|column| column.name.as_str()).collect();
    let fields = Vec::from_iter(columns.iter().copied().map(field_of)).join(", ");
    let (fields, columns) = (format!("ARRAY[{fields}]::text[]"), columns.join(", "));
    table.parts.iter().flat_map(move |part| {
        let only = if part.is_partitioned { "" } else { "ONLY " };
        let (fields, from) = (fields.clone(), format!("{only}{}", part.path));
        let select = format!("SELECT {columns} FROM {from}");
        let copied =
            part.recipe.as_ref().map_or(columns.clone(), |recipe| recipe.stored.join(", "));
        let whole = match copied.is_empty() {
            true => part.path.clone(),
            false => format!("{} ({copied})", part.path),
        };
        let last = if part.stranger.is_some() { 0 } else { part.blocks / PIECE_BLOCKS };
        (0..=last).map(move |piece| {
            let (start, end) = (piece * PIECE_BLOCKS, (piece + 1) * PIECE_BLOCKS);
            let what = match piece {
                _ if last == 0 && part.is_queried() => {
                    return (part, Piece::Query { fields: fields.clone(), from: from.clone() });
                }
                _ if last == 0 => whole.clone(),
                _ if piece == last => format!("({select} WHERE ctid >= '({start},0)')"),
                _ => format!("({select} WHERE ctid >= '({start},0)' AND ctid < '({end},0)')"),
            };
            (part, Piece::Copy(what))
        })
    })
}

/// No rows yet, or why they cannot be read at all.
fn check_readable(table: &Table) -> Result<u64, String> {
    let mut queried = table.parts.iter().filter(|part| part.is_queried());
    let stranger = queried.find_map(|part| part.stranger.as_ref().or(part.unbound_owner.as_ref()));
    stranger.map_or(Ok(0), |role| {
        Err(format!("reading it could run functions of the role {role}; import it as that role"))
    })
}

/// For each table, how many rows it has, or why they could not all be copied. The `spare`
/// connection to the source is needed if any part has a recipe. Trouble on either side is no fault
/// of a table's, and ends it all.
pub async fn copy(
    lanes: &[Lane],
    spare: Option<&Client>,
    stage: &Stage,
    tables: &[Table],
    progress: impl Fn(Progress),
) -> anyhow::Result<Vec<Result<u64, String>>> {
    let estimated_rows = tables.iter().map(|table| table.estimated_rows as u64).sum();
    let (rows, counts) =
        (Cell::new(0), RefCell::new(Vec::from_iter(tables.iter().map(check_readable))));
    let sent = |more: u64| {
        rows.set(rows.get() + more);
        progress(Progress::Copying { rows: rows.get(), estimated_rows });
    };
    let numbered = tables.iter().enumerate();
    let work = RefCell::new(numbered.flat_map(|(at, it)| pieces(it).map(move |piece| (at, piece))));
    let next = || work.borrow_mut().find(|(at, _)| counts.borrow()[*at].is_ok());
    let run = async |lane: &Lane| {
        while let Some((at, (part, piece))) = next() {
            let table = &tables[at];
            let copied = match pipe(lane, spare, part, &piece, &stage.name_of(table), &sent).await {
                Ok(None) => Err("another table has taken its name".into()),
                Ok(Some((sent, taken))) if sent == taken => Ok(taken),
                Ok(Some((sent, taken))) => {
                    Err(format!("{sent} rows were sent, but {taken} were taken"))
                }
                Err(error) if is_trouble(&error) => {
                    return Err(error).with_context(|| format!("cannot copy {}", table.name));
                }
                Err(error) => {
                    // An error in the source would otherwise spoil the snapshot for other tables.
                    lane.source.batch_execute("ROLLBACK TO piece").await?;
                    Err(reason(&error))
                }
            };
            let count = &mut counts.borrow_mut()[at];
            *count = count.clone().and_then(|so_far| Ok(so_far + copied?));
        }
        Ok(())
    };
    try_join_all(lanes.iter().map(run)).await?;
    Ok(counts.into_inner())
}

/// Returns how many rows were sent, and how many were taken, unless the part has lost its name.
async fn pipe(
    Lane { source, target }: &Lane,
    spare: Option<&Client>,
    part: &Part,
    piece: &Piece,
    table: &str,
    progress: impl Fn(u64),
) -> Result<Option<(u64, u64)>, tokio_postgres::Error> {
    source.batch_execute("SAVEPOINT piece").await?;
    let Some(mut lines) = read(source, part, piece).await? else { return Ok(None) };
    if let Some(recipe) = &part.recipe {
        lines = recipe.complete(spare.expect("it is opened for any recipe"), lines);
    }
    let mut sink = pin!(target.copy_in::<_, Bytes>(&format!("COPY {table} FROM STDIN")).await?);
    let (mut message, mut sent, mut reported) = (BytesMut::new(), 0, 0);
    while let Some(line) = lines.try_next().await? {
        message.extend_from_slice(&line);
        sent += 1;
        if message.len() >= MESSAGE_BYTES {
            sink.send(message.split().freeze()).await?;
            progress(sent - std::mem::replace(&mut reported, sent));
        }
    }
    sink.send(message.freeze()).await?;
    progress(sent - reported);
    let taken = sink.finish().await?;
    source.batch_execute("RELEASE piece").await?;
    Ok(Some((sent, taken)))
}

pub type Lines<'a> = LocalBoxStream<'a, Result<Bytes, tokio_postgres::Error>>;

/// The rows in `COPY`'s format, unless the part has lost its name.
async fn read(
    source: &Client,
    part: &Part,
    piece: &Piece,
) -> Result<Option<Lines<'static>>, tokio_postgres::Error> {
    Ok(match piece {
        Piece::Copy(_) if !is_still_at(source, part.oid, &part.path).await? => None,
        // PostgreSQL sends each row in a message of its own.
        Piece::Copy(what) => {
            Some(source.copy_out(&format!("COPY {what} TO STDOUT")).await?.boxed_local())
        }
        Piece::Query { fields, from } => {
            let rows = select_from(source, part.oid, fields, from).await?;
            rows.map(|rows| rows.map(|row| line_of(&row?)).boxed_local())
        }
    })
}

fn line_of(row: &Row) -> Result<Bytes, tokio_postgres::Error> {
    let fields: Vec<Option<&str>> = row.try_get(1)?;
    Ok((Vec::from_iter(fields.into_iter().map(escape)).join("\t") + "\n").into())
}

/// A field as `COPY` reads it.
pub fn escape(field: Option<&str>) -> String {
    let Some(text) = field else { return "\\N".into() };
    text.replace('\\', "\\\\").replace('\t', "\\t").replace('\n', "\\n").replace('\r', "\\r")
}
