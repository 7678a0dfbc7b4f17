//! How a node that is cut off learns from PostgreSQL that nobody follows, so that it waits out no leases.
//!
//! It cannot ask the [register](super::register), nor tell dead nodes from a majority that goes on without it. But each
//! lease comes of a follower's snapshot, which takes a connection, and PostgreSQL lists those. A follower takes none
//! until its connection has [aged](FOLLOWERS_AGE), so a look that finds no old one also holds for a moment to come.
//!
//! Invariant: no follower takes a snapshot within the stretch of an [`Absence`]. A lease from before it ends
//! a second into it, and one from after it shows all that was committed by its end.

use std::ops::Range;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};
use tributary_upstream::Connection;

use super::{Freshness, LEASE, LocalTime, RENEWAL};
use crate::follower::leaving::{KNOCK, LOOK, check_database};

/// How old a follower's connection is at its first snapshot, at least.
pub(crate) const FOLLOWERS_AGE: Duration = Duration::from_millis(300);
/// Younger connections are not counted, since health checks open some for a moment.
const COUNTED_AGE: Duration = Duration::from_millis(50);
/// For how long a look holds: less than the difference of those two.
const FORESIGHT: Duration = Duration::from_millis(230);
const BETWEEN_LOOKS: Duration = Duration::from_millis(40);

#[derive(Default)]
pub struct Absence(Mutex<Range<LocalTime>>);

impl Absence {
    /// For a look that was `asked` then, and has `now` found no follower.
    fn extend(&self, asked: LocalTime, now: LocalTime) {
        let mut stretch = self.0.lock();
        *stretch = if now < stretch.end { stretch.start } else { now }..asked.plus(FORESIGHT);
    }

    /// Whether any lease that counts from `now` on shows what has been committed so far.
    pub fn has_outlasted_leases(&self, now: LocalTime) -> bool {
        let stretch = self.0.lock();
        (stretch.start.plus(LEASE)..stretch.end).contains(&now)
    }
}

impl Freshness {
    /// It never ends.
    pub(super) async fn watch_for_absence(&self) {
        loop {
            sleep(RENEWAL).await;
            while self.0.cluster.is_cut_off() {
                if self.look_for_followers().await.is_none() {
                    sleep(LEASE).await;
                }
            }
        }
    }

    /// While this node is cut off, until the next login is due, which a server that is shutting down refuses.
    /// `None` if PostgreSQL fails to answer, or another session needs the database to itself.
    async fn look_for_followers(&self) -> Option<()> {
        let upstream = self.0.cluster.catalog().upstream.clone()?;
        let mut connection = timeout(LEASE, Connection::open(&upstream.server)).await.ok()?.ok()?;
        let naming = connection.query("SET application_name = 'tributary lookout'");
        timeout(LEASE, naming).await.ok()?.ok()?;
        let followers = format!(
            "SELECT FROM pg_stat_activity WHERE application_name = 'tributary' AND datname = current_database()
             AND (backend_start < now() - interval '{} ms') IS NOT FALSE",
            COUNTED_AGE.as_millis()
        );
        let (opened, mut checked) = (Instant::now(), Instant::now());
        while self.0.cluster.is_cut_off() && opened.elapsed() < KNOCK {
            if checked.elapsed() >= LOOK {
                timeout(LEASE, check_database(&mut connection)).await.ok()?.ok()?;
                checked = Instant::now();
            }
            let asked = self.now();
            if timeout(LEASE, connection.query(&followers)).await.ok()?.ok()?.is_empty() {
                self.0.absence.extend(asked, self.now());
                sleep(BETWEEN_LOOKS).await;
            } else {
                sleep(RENEWAL).await;
            }
        }
        Some(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_second_of_looks_without_a_gap_outlasts_the_leases() {
        let at = |millis| LocalTime::default().plus(Duration::from_millis(millis));
        let absence = Absence::default();
        for asked in (100..1500).step_by(100) {
            absence.extend(at(asked), at(asked + 1));
            assert_eq!(absence.has_outlasted_leases(at(asked + 2)), asked >= 1100);
        }
        assert!(!absence.has_outlasted_leases(at(1700)));
        // A follower may have come and gone before this answer.
        absence.extend(at(1500), at(1700));
        assert!(!absence.has_outlasted_leases(at(1701)));
    }
}
