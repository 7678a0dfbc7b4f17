# Commands on a cluster that had been following went wrong in silence (ot3, ot5, ot6, ot7)

**Found by** an outside test of the operator's tools. The tests are in `follow/reruns.rs`.

| id | how it showed | cause | fix |
| --- | --- | --- | --- |
| ot3 | After `follow` as a new role, a table that lost its key stayed published, and its updates failed. | The first role still owned the publication. | A new role is refused, with the `ALTER PUBLICATION` that it needs. |
| ot5 | After `unfollow`, and `follow` of another database, a pool missed its own writes. | Its older sessions took their database for one with no caches. | Sessions end when the followed database changes. |
| ot6 | `cluster up --exclude` did nothing, and the table was copied. | Those flags were read only with `--follow`. | They are refused without it. |
| ot7 | `unfollow` left a slot on a former primary. | It tidied only the current server. | It tries every host of the URL, and names the slot for each that fails. |

**Cost.** `unfollow` waits up to three seconds for a silent host.
