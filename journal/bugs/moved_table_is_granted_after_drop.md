# A history position vended credentials for dropped storage that had left the grant

Found by a model that tested the project's reports of its fixes.

- **Symptom.** After `SET SCHEMA private`, an insert and a `DROP TABLE` or a rewrite, a pin again gave an analytics user credentials that read the new row's file.
- **Cause.** The [earlier fix](moved_table_stays_granted.md) checked only storage ids that still exist.
- **Fix.** For dropped storage, `catalog/grants.rs` finds the last descriptor in the retained manifests and checks the grants against it. If the manifest of the drop has been collected, it checks the last pin that has the table, and narrows the credentials to key prefixes that exclude the later files which await collection.
- **Rejected.** Refusing all dropped storage would end reads of a pin after TRUNCATE. Always narrowing the prefixes can exceed one session policy, and some engines use only one session.
- **Cost.** The first request for dropped storage with a token that has grants reads the checkpoints after the position and the deltas between two of them (not measured). Iceberg metadata of later positions, which holds bounds, shares the table's prefix until it expires. Its names have 128 random bits, and the credentials cannot list.
- **Test.** `tests/analytics/regressions/test_moved_table_is_granted_after_drop.py`. `test_drop_below_retention` failed in 2 of 15 runs, because the collector deleted the file that the test had put back. It now also makes deletions fail, and passed 36 of 36 runs.

## A later failure of the test

It probably failed once more, and the traceback was lost. These runs of the file's six tests used cd63ffc on a busy machine.

| Condition | Failed |
|---|---|
| Unchanged, or with random delays of up to 5 s between the test's steps | 0 of 408 |
| Random nodes paused for up to 3 s; in some runs also a slow object store and fold intervals from 20 ms | 1 of 192 |
| A page server paused for 2 s at each statement | 0 of 18 |
| A page server paused for 5 s during a statement that is extended by 4 s | 11 of 12 |
| The same, with the change below | 0 of 12 |

- **Cause.** Every failure was 40001, "locks were lost", in a set-up statement whose page server had failed over. That error is correct.
  It is the only failure mode found, and nothing proves that it was the original one. Any test that does not retry can fail this way.
- **Change.** The set-up statements are retried after 40001. No assertion is.
- **Wrong guesses.** A standby catalog with an old manifest: the test's cluster has one metadata service. DuckDB's replacement of narrowed credentials:
  469 reads of one cluster passed. Reading the collector, the grant check and the local object store showed no race.
