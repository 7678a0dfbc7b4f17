//! What each new backend is asked: what its login came to, and how full PostgreSQL is.
//!
//! Invariant: by default, no session is parked until PostgreSQL is within a reserve of refusing logins.

use bytes::BytesMut;

use super::backend::Backend;
use crate::relay::conversation::put_own_statement;

const QUESTION: &str = include_str!("census.sql");
/// How many logins may be under way beyond a pool's size.
pub const LOGINS: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Size {
    pub backends: usize,
    pub logins: usize,
}

/// Until the first login has ended.
impl Default for Size {
    fn default() -> Size {
        Size { backends: 2 * LOGINS, logins: LOGINS }
    }
}

pub struct Census {
    /// The run of the server, the role, the database, and the settings that those two give a login.
    pub identity: String,
    /// How many connections PostgreSQL allows ordinary roles, and how many more.
    allowed: i64,
    free: i64,
    nodes: i64,
}

impl Census {
    /// `None` if the backend must not be shared.
    pub async fn take(backend: &mut Backend, nodes: usize) -> Option<Census> {
        let mut batch = BytesMut::new();
        put_own_statement(&mut batch, QUESTION.as_bytes());
        let row = backend.run(batch).await.ok()?.ok()?.pop()?;
        let [identity, allowed, used] = row.try_into().ok()?;
        let (allowed, used): (i64, i64) = (allowed?.parse().ok()?, used?.parse().ok()?);
        Some(Census {
            identity: identity?,
            allowed,
            free: allowed - used,
            nodes: nodes.max(1) as i64,
        })
    }

    /// For a node that has this many backends `open`. The others may be growing too, so each takes only
    /// its part of what is free. One that has less than an equal share may use half of the reserve, which
    /// makes those that have more shrink.
    pub fn size(&self, open: usize) -> Size {
        let Census { allowed, free, nodes, .. } = *self;
        let reserve = (allowed / 16).max(2 * nodes);
        let leaving = |kept: i64| open as i64 + (free - kept + nodes - 1).div_euclid(nodes);
        let share = ((allowed - 2 * reserve) / nodes).min(leaving(reserve / 2));
        Size {
            backends: leaving(reserve).max(share).max(1) as usize,
            logins: ((reserve / nodes / 2) as usize).min(LOGINS),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn backends(open: usize, free: i64, nodes: i64) -> usize {
        Census { identity: String::new(), allowed: 97, free, nodes }.size(open).backends
    }

    #[test]
    fn one_node_of_three_may_take_nearly_all_and_gives_back_to_a_newcomer() {
        assert!(backends(80, 15, 3) > 80);
        assert_eq!(backends(89, 6, 3), 89);
        assert!(backends(1, 5, 3) > 1);
        assert!(backends(89, 3, 3) < 89);
    }
}
