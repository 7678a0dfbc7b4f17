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
