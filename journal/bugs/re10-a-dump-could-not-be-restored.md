# The app's own dump could not be restored (re10)

- **Found by:** an outside review of rights.
- **How it showed:** `pg_restore` stopped at `must be member of role "tributary"`.
- **Cause:** a dump has the publication, which belonged to Tributary's role.
- **Fix:** the follower gives it to the database's owner, if it is a member of that, and makes no new one while `pg_restore` is connected.
  A test of this fix (fh7) restored through `psql`, so it also waits while that runs what looks like a dump. Another (fh4) is open: a role that leaves the owner's loses the publication too.
  A restored copy still has the publication (ke24). `pg_dump` leaves out only those of extensions, and no publication can join one.
- **Test:** `the_databases_owner_can_restore_its_dump`.
- **Cost:** a new owner changes the publication's identity, so tables are copied once more after the upgrade.
