# re2, re17, ke20: tables were copied, published and unpublished for anybody

**Found by** an outside review of rights.

**How it showed.** A guest's refused `ALTER`, or a comment that quoted one, unpublished a table. A guest's temporary table got its namesake copied, and a `Describe` got a table published.

**Cause.** All three were done with Tributary's rights, and nobody asked for the sender's. Words inside every string counted.

**Fix.** PostgreSQL's catalog is asked first (`follow/src/senders.rs`). Sparing needs the owner, and an automatic cache needs a sender who may read its tables. Watching needs the rights that the query's tree demands:
a run of the query would not prove those, since an unused `WITH` is never checked. Strings count only as the body of a routine, or as what that executes (`relay/commands.rs`).

**Test.** `only_its_owners_migration_unpublishes_a_table` and `no_table_is_published_for_a_login_that_may_not_read_it`. Both fail on the build before.

**Cost.** One more query for each cache that is proposed. A migration that is passed as a string to a procedure is no longer seen coming.
