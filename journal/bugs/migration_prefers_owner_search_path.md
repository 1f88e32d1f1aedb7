# migration_prefers_owner_search_path

- **Found by:** A model that tested the late fixes.
- **Symptom:** The NOLOGIN owner of a table had a `search_path` of its own, and the rows were written under the default one. The cutover succeeded with 5 in a generated column that is 20 in the source. If the path of the owner lacks the function, the copy fails after a report without a warning.
- **Cause:** `format_write_script` prefers the entry of the owner in `role_search_paths`, although that setting applies only to logins of the owner, and not to SET ROLE or to other writers.
- **Proposed fix:** Copy the stored values of generated columns, or compare them before the cutover. At least, append the path of the database to that of the owner, which repairs the failed copy, and warn if the two differ. Ignoring the setting of a NOLOGIN role repairs this test, but not an owner that only logs in for DDL, and `test_owner_search_path` relies on such a role.
- **Regression:** Yes, of 0ff461a6. The test passes on a build before that commit. 39505730 fails the copy of this schema with an error, under any path of the owner.
- **Tests:** `tests/operations/regressions/test_migration_prefers_owner_search_path.py`.
