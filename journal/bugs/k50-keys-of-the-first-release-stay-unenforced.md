# Some foreign keys of `cad0be8` stay unenforced (K50)

**Found by** the upgrade's design, which admitted it. **It is open, and no fix can exist.**

**How it shows.** After an upgrade, a foreign key to a whole primary key of several columns binds no write until it is declared again. Some definitions cannot be dumped until they are made again.

**Cause.** That release stored `REFERENCES t` with the shard key first, and kept neither the statement nor the order in which the primary key was written.
So `PRIMARY KEY (a, b)` and `PRIMARY KEY (b, a)` with one shard key left the same bytes, but pair the child's columns in opposite ways. The rows can fit both. A definition's lost text is the same case.

**Tried.** [Enforcing the stored pairing](a-dump-enforced-an-old-wrong-key.md) cascaded to the wrong children. The upgrade names each such key and definition in its log.
That the other keys begin to cascade is what their declarations say.
