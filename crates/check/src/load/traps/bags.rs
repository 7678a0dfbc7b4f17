//! Transactions that stay open across a migration or a `TRUNCATE`.

use std::time::Duration;

use rand::Rng;

use super::Untried;
use crate::history::{Request, Route};
use crate::load::Client;
use crate::load::session::{Session, Settings, Step};
use crate::model::traps::{Bag, COUNT_POSTINGS, create_letters};
use crate::model::{Query, Shape};

const REPEATABLE: &str = "BEGIN ISOLATION LEVEL REPEATABLE READ";

/// Adds rows: at once, or in a transaction that idles after its write, or after taking its snapshot.
pub async fn poster(mut client: Client, bag: Bag, mut untried: Untried) {
    while client.load.is_running() {
        let settings = client.some_timeout();
        let Some(mut session) = client.connect(None, settings).await else { continue };
        while client.load.is_running() && client.stays(&session) {
            let id = client.load.unique();
            let (request, writes) = (Request::Post { bag, id }, bag.post(id));
            let mut steps: Vec<_> = writes.iter().cloned().map(Step::Sql).collect();
            let reply = match client.rng.random_range(0..4) {
                0 => session.attempt(request, &writes.join(";"), &[]).await,
                1 => {
                    let look = Step::Sql("SELECT n FROM halves WHERE id = 0".into());
                    steps.splice(0..0, [look, idle(&mut client)]);
                    session.transact(request, REPEATABLE, &steps).await
                }
                _ => {
                    steps.push(idle(&mut client));
                    session.transact(request, "BEGIN", &steps).await
                }
            };
            untried.take_if(|_| reply.succeeded());
            read_back(&mut session, bag).await;
            client.rest(30).await;
        }
    }
}

/// Moves the letters under a lock, to a table or a column that was made beforehand. The table that
/// they leave is dropped only later, so that a write can still land there.
pub async fn mover(mut client: Client, mut untried: Untried) {
    let mut moves_table = true;
    while client.load.is_running() {
        let Some(mut session) = client.connect(None, Settings::default()).await else { continue };
        let next = format!("next_{}", client.load.unique());
        let (before, after, statements) = match moves_table {
            true => (
                create_letters(&next),
                format!("DROP TABLE IF EXISTS {next}, before_{next}"),
                [
                    format!("INSERT INTO {next} SELECT id, worth FROM letters"),
                    format!("ALTER TABLE letters RENAME TO before_{next}"),
                    format!("ALTER TABLE {next} RENAME TO letters"),
                ],
            ),
            false => (
                format!("ALTER TABLE letters ADD COLUMN {next} bigint"),
                format!("ALTER TABLE letters DROP COLUMN IF EXISTS {next}"),
                [
                    format!("UPDATE letters SET {next} = worth"),
                    "ALTER TABLE letters DROP COLUMN worth".into(),
                    format!("ALTER TABLE letters RENAME {next} TO worth"),
                ],
            ),
        };
        if !session.attempt(Request::Chore(before.clone()), &before, &[]).await.succeeded() {
            continue;
        }
        client.rest(150).await;
        let steps = ["LOCK TABLE letters".into()].into_iter().chain(statements).map(Step::Sql);
        let reply =
            session.transact(Request::Rework(Bag::Letters), "BEGIN", &Vec::from_iter(steps)).await;
        untried.take_if(|_| reply.succeeded());
        client.rest(250).await;
        if !session.is_broken() {
            session.attempt(Request::Chore(after.clone()), &after, &[]).await;
        }
        moves_table = client.rng.random_bool(0.7);
    }
}

/// Truncates the totals, counts the postings again, and idles before it commits.
pub async fn recounter(mut client: Client, mut untried: Untried) {
    while client.load.is_running() {
        let Some(mut session) = client.connect(None, Settings::default()).await else { continue };
        let begin = if client.rng.random_bool(0.7) { "BEGIN" } else { REPEATABLE };
        let steps = [
            Step::Sql("TRUNCATE totals".into()),
            Step::Sql(COUNT_POSTINGS.into()),
            idle(&mut client),
        ];
        let reply = session.transact(Request::Rework(Bag::Postings), begin, &steps).await;
        untried.take_if(|_| reply.succeeded());
        read_back(&mut session, Bag::Postings).await;
        client.rest(400).await;
    }
}

fn idle(client: &mut Client) -> Step {
    Step::Wait(Duration::from_millis(client.rng.random_range(10..300)))
}

async fn read_back(session: &mut Session, bag: Bag) {
    if !session.is_broken() {
        session.read(Query { shape: Shape::Bag(bag), key: None }, Route::Uncached).await;
    }
}
