//! Making PostgreSQL flush its log, which it does for a commit that has logged something.
//!
//! Invariant: a flush leaves nothing in the database, runs no code of the app's, and logs nothing that a slot's
//! consumer is sent.

/// The message is logged, and then rolled back, since some consumers stop at one. Other ways leave a mark: a
/// temporary table keeps `VACUUM` from lowering the database's age, and a large object leaves dead rows in the catalogs.
pub const FLUSH: &str =
    "BEGIN; SAVEPOINT flush; SELECT pg_logical_emit_message(true, 'tributary', '');
    ROLLBACK TO flush; COMMIT";
