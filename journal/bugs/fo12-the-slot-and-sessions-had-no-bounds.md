# The slot and the follower's sessions had no bounds (fo10, fo12, fo17, fo19, re13, re14)

**Found by** outside reviews of following and of rights. The tests are in `follow/footprint.rs`.

| id | how it showed | cause | fix | test |
| --- | --- | --- | --- | --- |
| fo10 | A promoted standby got a slot with no limit. | Only the first `follow` checked. | The catalog keeps `--unlimited-slot`. The follower checks before it makes a slot where it has none. | `a_promoted_standby_gets_no_slot_without_a_limit` |
| fo12 | With `*` as the synchronous standbys, the slot kept ever more log. | The next advance waited 100 times as long as the last took, and so took longer. | It waits so only while a transaction from the last one is still open, when it would free nothing. | `a_slow_advance_of_the_slot_does_not_put_off_the_next` |
| fo19 | An advance waited for a standby that was down, and blocked index builds. | It had no limit. | It is not begun until those standbys have the log, and ends after five minutes. | `the_follower_waits_in_no_query_for_a_standby_that_is_down`, from PostgreSQL 17 |
| fo17 | A database that was swapped for its clone was never followed. | The slot's database was ignored. | A slot of another database counts as lost, as does one that PostgreSQL refuses three times. | `a_database_can_be_cloned_and_swapped_for_its_clone_which_is_then_followed` |
| re13 | The database could not be cloned or renamed. | Our sessions never left. | The follower looks each second for the lock that such a statement holds, and leaves. It also looks between its two logins, a race that a rerun met once and that has no test. | the same |
| re14 | A smart shutdown never ended. | No session is told of one. | The follower logs in every ten seconds, and leaves on `57P03`. | `a_smart_shutdown_ends` |
| fa4 | A test of those two fixes: both failed again once a query had been repeated. | The appraiser of automatic caches kept a session too. | It is closed when the node's lease lapses. | `a_database_whose_queries_have_been_appraised_can_be_cloned` |
| fa6 | The same test: the database still could not be dropped. | PostgreSQL refuses at once while a slot is in use. | A node frees the slot before it relays the owner's `DROP DATABASE`. The follower is back after 250 ms, so a statement that is slower than that is still refused, as is one sent straight to PostgreSQL. | `a_followed_database_can_be_dropped_through_a_node_by_its_owner_alone` |

**Cost.** One read of `pg_locks` a second, and one login in ten seconds. With `*`, a busy server's stream stops every ten seconds. All are unmeasured.
