# A history position vended credentials for dropped storage that had left the grant

Found by a model that tested the project's reports of its fixes.

- **Symptom.** After `SET SCHEMA private`, an insert and a `DROP TABLE` or a rewrite, a pin again gave an analytics user credentials that read the new row's file.
- **Cause.** The [earlier fix](bug-moved_table_stays_granted.md) checked only storage ids that still exist.
- **Fix.** For dropped storage, `catalog/grants.rs` finds the last descriptor in the retained manifests and checks the grants against it. If the manifest of the drop has been collected, it checks the last pin that has the table, and narrows the credentials to key prefixes that exclude the later files which await collection.
- **Rejected.** Refusing all dropped storage would end reads of a pin after TRUNCATE. Always narrowing the prefixes can exceed one session policy, and some engines use only one session.
- **Cost.** The first request for dropped storage with a token that has grants reads the checkpoints after the position and the deltas between two of them (not measured). Iceberg metadata of later positions, which holds bounds, shares the table's prefix until it expires. Its names have 128 random bits, and the credentials cannot list.
- **Test.** `tests/regressions/test_moved_table_is_granted_after_drop.py`. `test_drop_below_retention` failed in 2 of 15 runs, because the collector deleted the file that the test had put back. It now also makes deletions fail, and passed 36 of 36 runs.
