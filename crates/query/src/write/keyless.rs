//! The rows that a transaction adds to a table with no primary key, such as a log.
//!
//! Their hidden keys are drawn at random, so nobody else can have one or wait for it. They need no lock and no lookup. And
//! any key will do, so they get one on a shard that the transaction has to do with anyway, which may save it spanning shards.
//!
//! Invariant: the transaction has locked a row on that shard, so its commit still fails if it has lost its table's lock.

use tributary_shard::has_drawn_keys;
use tributary_value::{Row, Value, key};

use super::writer::Writer;
use crate::locks::Locking;
use crate::tables::encoded_key;

/// More are left as they fall, so that they spread.
const MOST_ROWS: usize = 8;
/// Draws of a key, for each shard. Shards differ in size, and a small one may be missed.
const TRIES: usize = 8;

impl Writer<'_> {
    pub(super) fn place_keyless(&mut self, locking: &Locking<'_>, rows: &mut [Row]) {
        let table = self.table();
        // Numbers that were drawn keep their rows' locks, which a holder of the table has to meet.
        if !has_drawn_keys(table) || rows.len() > MOST_ROWS || self.write.has_effects {
            return;
        }
        let Some(home) = locking.home() else { return };
        let (host, membership) = (locking.engine.host(), locking.engine.cluster().membership());
        for row in rows {
            let key = &mut row[table.key[0]];
            for _ in 0..TRIES * membership.shards().len() {
                if membership.shard_of(key::shard_hash(key)) == home {
                    break;
                }
                *key =
                    Value::random_uuid(u128::from(host.random()) << 64 | u128::from(host.random()));
            }
            self.known.insert((table.id, encoded_key(table, row)), None);
        }
    }
}
