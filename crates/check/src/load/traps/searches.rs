//! Writes that have to search for their rows, sent to every node, whether or not it is in touch.

use rand::Rng;

use super::Untried;
use crate::history::{Request, SECOND};
use crate::load::Client;
use crate::load::session::{Settings, Step};

/// Gives a new holder some passes through one node, and then looks for them through the node in
/// `slot`. It looks even if the passes were refused, since a cut-off node must not say "none".
pub async fn searcher(mut client: Client, slot: usize, mut untried: Untried) {
    let settings = Settings { timeout: Some(SECOND / 4), local: false };
    while client.load.is_running() {
        let nodes = client.load.targets().len();
        let other = slot + client.rng.random_range(1..nodes.max(2));
        let Some(mut giver) = client.connect(Some(other), settings).await else { continue };
        let Some(mut session) = client.connect(Some(slot), settings).await else { continue };
        while client.load.is_running() && client.stays(&giver) && client.stays(&session) {
            let holder = client.load.unique();
            for _ in 0..client.rng.random_range(0..3) {
                let sql =
                    format!("INSERT INTO passes VALUES ({}, {holder}, 0)", client.load.unique());
                if !giver.attempt(Request::Grant { holder }, &sql, &[]).await.succeeded() {
                    break;
                }
            }
            let write = match client.rng.random_range(0..4) {
                0 => "UPDATE passes SET uses = uses + 1",
                1 => "INSERT INTO revoked SELECT id FROM passes",
                _ => "DELETE FROM passes",
            };
            let (request, sql) =
                (Request::Search { holder }, format!("{write} WHERE holder = {holder}"));
            let reply = match client.rng.random_bool(0.3) {
                true => session.transact(request, "BEGIN", &[Step::Sql(sql)]).await,
                false => session.attempt(request, &sql, &[]).await,
            };
            untried.take_if(|_| reply.succeeded());
            client.rest(20 * nodes as u64).await;
        }
    }
}
