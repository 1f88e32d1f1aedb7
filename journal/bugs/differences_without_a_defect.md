# Three differences from PostgreSQL that are no defects

- **Found by:** A model that tested the core, in random programs that ran on both systems.
- **`suppress_redundant_updates_trigger` skipped more rows.** The function compares tuples byte by byte, with their number of attributes. A heap tuple from before an ADD COLUMN has fewer, so PostgreSQL updates it although no value changes, until VACUUM FULL. Here the old tuple is built from decoded values and is complete. No real change was skipped, also of a default to null, of `1.0` to `1.00` or of `0` to `-0`, in hot or cold rows (`tests/transactions/test_redundant_updates.py`).
- **A function's query did not wait for the lock of a partition that its value excludes.** A generic plan locks all partitions, and a custom plan does not. In each `plan_cache_mode`, after ten calls on one session, both systems waited in the same cases. The program ran in `auto`, where the choice depends on the number of earlier executions. Here DDL on any table resets that number, and sessions share it. That is the likely cause; the program itself was not run again.
- **An older REPEATABLE READ snapshot got 40001 after `numeric(12,2)` to `numeric`.** Reproduced. The SQL compatibility guide lists this rewrite, and the transactions guide gives 40001 for a snapshot from before a rewrite that changes a type. A higher precision rewrites nothing, and the read succeeds.
