# owner_name_spoofs_dump_header

- **Found by:** A model that tested the fixes of migrate and load.
- **Symptom:** The report of `migrate` ran the function of an owner named `-` or `tenant; Owner: postgres` as the superuser.
- **Cause:** The owner was read from `pg_dump`'s comment, which quotes nothing and replaces line ends.
- **Fix:** `split_dump` fails if an `OWNER TO` statement has a name that the comment cannot represent. A query in the report was rejected, because a role can be renamed after the dump.
- **Cost:** Such an owner must be renamed before a migration.
- **Tests:** `tests/operations/regressions/test_owner_name_spoofs_dump_header.py`.
