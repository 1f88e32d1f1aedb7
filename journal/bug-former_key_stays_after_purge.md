# The values of a dropped primary key outlast a purge (open)

- **Found in** the project's own docs, for a key that was dropped under format 1. That form was not reproduced, for lack of such a build. It also happens in the current format if the column is overwritten instead of dropped.
- **Cause:** dropping the constraint rewrites nothing, so each row keeps its key, which holds the old values. Only a later DROP COLUMN rewrites the table, and format 1 did not record which columns were the key.
- **Why it is open:** new keys change every index of the table, so only PostgreSQL can do it, under an exclusive lock, which a purge must not take. Rewriting at DROP CONSTRAINT would make an instant statement as long as the table, and would not reach existing tables. Neither was built. `VACUUM FULL` and a purge remove the values.
- **Test:** `tests/regressions/test_former_key_stays_after_purge.py`, expected to fail.
