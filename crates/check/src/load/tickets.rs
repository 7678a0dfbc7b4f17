//! The clients that draw numbers from sequences, through every node.
//!
//! Invariant: each node begins as the holder of one sequence, and has a client at all times. So a fault
//! of any node is the fault of a holder that is being asked.

use anyhow::Result;
use rand::Rng;

use super::{Client, Connection, Target};

pub async fn prepare(targets: &[Target]) -> Result<()> {
    for (sequence, target) in targets.iter().enumerate() {
        let connection = Connection::open(target).await?;
        connection.text(&format!("CREATE SEQUENCE tickets{sequence}")).await?;
        connection.text(&format!("SELECT nextval('tickets{sequence}')")).await?;
    }
    Ok(())
}

/// Asks a node only for its first sequence. While that node is cut off, a drawer spends most of its time in
/// waiting for the others. This one is slow enough for the node's numbers to last until there is a new holder.
pub async fn regular(mut client: Client, slot: usize) {
    let sql = format!("SELECT nextval('tickets{slot}')");
    while client.load.is_running() {
        let settings = client.some_settings();
        let Some(mut session) = client.connect(Some(slot), settings).await else { continue };
        while client.load.is_running() && session.is_usable() {
            session.draw(slot, &sql).await;
            client.rest(200).await;
        }
    }
}

/// Mostly one number at a time. Some statements draw several, and some cannot say how many beforehand.
pub async fn drawer(mut client: Client, slot: usize, sequences: usize) {
    while client.load.is_running() {
        let settings = client.some_settings();
        let Some(mut session) = client.connect(Some(slot), settings).await else { continue };
        while client.load.is_running() && session.is_usable() {
            let sequence = client.rng.random_range(0..sequences);
            let next = format!("nextval('tickets{sequence}')");
            let sql = match client.rng.random_range(0..10) {
                0 => format!("SELECT {next} FROM generate_series(1, 3)"),
                1 => format!("SELECT CASE WHEN i > 1 THEN {next} END FROM generate_series(2, 5) i"),
                _ => format!("SELECT {next}"),
            };
            session.draw(sequence, &sql).await;
            client.rest(25).await;
        }
    }
}
