//! Compares the table that migrations kept rewriting with what each insert into it was told.

use std::collections::BTreeSet;

use super::History;
use crate::history::{Reply, Request};
use crate::model::Shape;
use crate::model::archive::{FIRST_SCROLLS, MIGRATION_COUNTER, SWEEP_COUNTER};
use crate::report::{Promise, Report};

pub fn check(history: &History, report: &mut Report) {
    let inserts = || {
        history.calls().filter_map(|call| match call.request {
            Request::Inscribe { id, forged } => Some((call, id, forged)),
            _ => None,
        })
    };
    for (call, _, forged) in inserts().filter(|(call, ..)| call.reply.succeeded()) {
        if forged != (call.reply == Reply::AlreadyDone) {
            report.blame(Promise::Unique, call, "only a repeated value may get 23505, and it must");
        }
    }
    for audit in history.calls().filter(|call| history.is_final(call)) {
        let (Request::Read { query, .. }, Reply::Rows(rows)) = (&audit.request, &audit.reply)
        else {
            continue;
        };
        if query.shape != Shape::Roll {
            continue;
        }
        let mut found: BTreeSet<i64> = rows.concat().into_iter().collect();
        for (call, id, _) in inserts() {
            match (&call.reply, found.remove(&id)) {
                (Reply::Done, false) => report.blame(Promise::Durable, call, "not in the table"),
                (Reply::Refused | Reply::AlreadyDone, true) => {
                    report.blame(Promise::Refused, call, "in the final table");
                }
                _ => {}
            }
        }
        if !found.into_iter().eq(-FIRST_SCROLLS..0) {
            report.blame(Promise::Migrations, audit, "it lacks a first row, or has one unsent");
        }
    }
    if inserts().next().is_some() {
        count_rewrites(history, report);
    }
}

fn count_rewrites(history: &History, report: &mut Report) {
    let mut figures = Vec::new();
    for (what, id) in [("migrations", MIGRATION_COUNTER), ("truncations", SWEEP_COUNTER)] {
        let is_one = |it: &Request| matches!(it, Request::Increment { counter } if *counter == id);
        let tried = || history.calls().filter(|call| is_one(&call.request));
        let done = tried().filter(|call| call.reply.succeeded()).count();
        if done < 2 {
            report.violation(Promise::Enough, format!("{done} {what}, of 2 needed"));
        }
        figures.push(format!("{done} {what} of {}", tried().count()));
    }
    report.measure(Promise::Migrations, figures.join(", "));
}
