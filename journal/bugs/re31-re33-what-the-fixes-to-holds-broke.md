# What the fixes to held replies broke (re31, re32, re33)

**Found by** a test of the fixes for [rb2](rb2-rb3-a-hold-misled-the-idle-timer.md) and for [errors that were held twice](an-error-was-held-twice.md).

| | how it showed | cause | fix |
| --- | --- | --- | --- |
| re31 | A client that sent `Terminate` behind a write lost the end of its long reply. | The `Flush` that stops the idle timer followed the `Terminate`, and PostgreSQL's machine reset the connection. | Nothing is sent for a client that is leaving. |
| re32 | `SET CONSTRAINTS` failed for a commit that the caches lacked, even after the `ROLLBACK`. | It was not taken to read. Only the needless hold of the `ROLLBACK` had covered that. | It reads. |
| re33 | A listener that pipelines was notified before the caches had the commit. | A notification that came with a question of ours was sent before its wait. The timer's `Sync` had made such questions common. | The wait follows each such question. The timer is stopped only where a transaction may be open. |

**Test.** In `crates/tributary/tests/process/follow/`: `a_client_that_has_said_goodbye_gets_all_of_a_held_result`, `by_a_check_of_deferred_constraints` and `a_notification_that_comes_with_our_own_question_waits_for_the_caches`. Each failed before.
