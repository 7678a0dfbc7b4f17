# Publications that the follower cannot reach (fh4, ke24; partly open)

- **Found by:** a test of the fix for [re10](re10-a-dump-could-not-be-restored.md), and an outside review of kept results (ke24).
- **How it showed:** a table lost its key, and its updates failed for good. Either `REASSIGN OWNED` or a `REVOKE` had taken the publication from Tributary's role, or the database was a restored copy.
- **Cause:** only the follower mended that, and only in its own database.
- **Fix:** a session that gets that error through a node unpublishes such tables by its own right, once its transaction has ended. In another database, it also does so ahead of a migration (`relay/local/sparing.rs`).
- **Test:** `a_session_frees_a_table_that_the_follower_no_longer_may`, and `a_restored_copy_of_the_publication_gives_way_too`.
- **Cost:** one write still fails. A statement that could take a key costs other databases' sessions a question too.
- **Still open:** both scripts, whose statements pass no node, and `unfollow` without the right. A publication has one owner, whom a dump names: Tributary's role would bring back re10.
  A lasting `SECURITY DEFINER` function would outlive the handover, but would be in every dump, and keep a right that an administrator has revoked. Nothing of Tributary's runs where a copy is used directly.
