# rule_action_misses_old_version

- **Found by:** A model that read the caveats in the project's own docs.
- **Symptom:** A rule's first action waits for a row and updates it. Its second sees one version, where PostgreSQL shows that of the snapshot too.
- **Cause:** An own write hides the committed version of its key.
- **Open,** and not attempted. Scans, index entries and row handles all assume one visible row for each primary key.
- **Test:** `tests/regressions/test_rule_action_misses_old_version.py`.
