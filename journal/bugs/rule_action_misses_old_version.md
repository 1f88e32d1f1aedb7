# rule_action_misses_old_version

- **Found by:** A model that read the caveats in the project's own docs.
- **Symptom:** A rule's first action waits for a row and updates it. Its second sees one version, where PostgreSQL shows that of the snapshot too.
- **Cause:** An own write hides the committed version of its key.
- **Fix:** A scan fails with 40001 if its range has such a key, as it does for a reinserted key in REPEATABLE READ. The target of an UPDATE or DELETE is exempt, because it agrees with PostgreSQL. The same applies to an insert of a key that was deleted meanwhile.
- **Cost:** One lookup in memory for each scan. Only a snapshot that is older than a version which it sees replaced reads the written keys, once for each table and action. A scan of a secondary index fails even if it would not have reached the key. The tests of this bug and of `rule_reads_stale_index_entry`, whose second action also missed the old version, now expect 40001.
- **Earlier:** Two fixes that show both versions were built. They were compared with stock PostgreSQL for 13 second actions.
- **Failed:** Scans, point reads and index scans also returned the committed version if an own write had replaced a newer one. After an UPDATE or DELETE, 18 of 26 cases agreed, against 7 before. But a second action that updates or deletes, which agrees today, failed with 27000, and a bitmap scan lost the own version.
- **Also failed:** Following the old version to the own write under its lock, and keeping both versions in a bitmap scan, repaired those. With four changes by the holder, all 104 cases after an UPDATE or DELETE agreed, but only 26 of 52 after an upsert. That exposed [a late snapshot](rule_action_follows_wait.md); the comparison was not repeated with its fix. By the code, two gaps remain: an insert records no replaced version, and a scan that continues in another pass does so after its last key, which skips the second version. A mistake in the condition would show duplicate primary keys to queries without rules, so it was not kept.
- **Test:** `tests/transactions/regressions/test_rule_action_misses_old_version.py`.
