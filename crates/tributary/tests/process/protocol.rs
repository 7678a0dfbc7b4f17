//! Holds each conversation with both Tributary and PostgreSQL, and expects the same replies.
//!
//! A line of a conversation is a message to send (see [`encode`]), or `< T`: send all that came
//! before at once, then read through a reply tagged `T`. A blank line is `< Z`.

use tributary_testkit::Postgres;

use crate::cluster::Cluster;
use crate::raw::{Raw, encode};

fn converse(conversation: &str) {
    let (cluster, postgres) = (Cluster::start(1), Postgres::start());
    let ours = Raw::start(cluster.port(0), "tributary");
    compare(conversation, ours, Raw::start(postgres.port(), "postgres"));
}

pub fn compare(conversation: &str, mut ours: Raw, mut theirs: Raw) {
    let (mut lines, mut differences) = (Vec::new(), String::new());
    for line in conversation.lines().chain([""]).filter(|line| !line.starts_with('#')) {
        if let Some(sql) = line.strip_prefix("Ours ") {
            let replies = ours.query(sql);
            let mut answers = replies.iter().filter(|reply| *reply != "N ");
            assert!(answers.next().is_some_and(|it| it.starts_with('C')), "{sql}: {replies:?}");
        } else if !line.is_empty() && !line.starts_with('<') {
            lines.push(line);
        } else if !line.is_empty() || !lines.is_empty() {
            let bytes: Vec<u8> = lines.iter().flat_map(|line| encode(line)).collect();
            let [got, expected] = [&mut ours, &mut theirs].map(|server| {
                server.send(&bytes);
                server.read_through(line.strip_prefix("< ").unwrap_or("Z"))
            });
            if got != expected {
                differences +=
                    &format!("\n{}\n     got {got:?}\nexpected {expected:?}\n", lines.join("\n"));
            }
            lines.clear();
        }
    }
    assert!(differences.is_empty(), "{differences}");
}

#[test]
fn simple_queries() {
    converse(include_str!("conversations/simple"));
}

#[test]
fn extended_queries() {
    converse(include_str!("conversations/extended"));
}

#[test]
fn pipelined_writes() {
    converse(include_str!("conversations/pipelines"));
}

#[test]
fn transactions_and_settings() {
    converse(include_str!("conversations/transactions"));
}

#[test]
fn copy() {
    converse(include_str!("conversations/copy"));
}
