# skip_locked_skips_unreached_rows

- **Found by:** A model that read the caveats in the project's own docs.
- **Symptom:** SKIP LOCKED omitted rows that a slow UPDATE had not reached.
- **Cause:** The UPDATE locks a batch unless it could wait for another transaction in between. A slow expression is no such wait.
- **Earlier attempts.** Two fixes were built, and both pass the test. The times are for an UPDATE of 10,000 rows, three runs of a development build on a busy machine. It takes 0.05 to 0.07 s without them.
- **Failed:** Locking row by row if the statement calls any user's or extension's function took 2.7 to 3.2 s, and leaves the bug. With a slow subquery of built-in functions, SKIP LOCKED still returned 0 rows, and PostgreSQL 7.
- **Rejected:** Always locking row by row returned those 7 too. But each plain UPDATE then took 2.3 to 2.6 s, about 45 times as long, and held its first locks that much longer.
- **Fix:** The locks of a batch are provisional. Each has a slot in the backend's mailbox. The executor's use of the cached lock claims the slot, and on a conflict the gateway revokes it, both by compare-and-swap. The owner reaches the gateway through a long poll, because page servers open no connection to clients.
- **Not built:** Publishing the statement's row index and truncating its window. Every index entry and duplicate key would need a row index, and a nested statement could use a cached lock behind the truncation. A claim in the cache look-up covers all of those.
- **Not built:** Releasing unreached rows after a timeout. NOWAIT would wait for that timeout, and a slow statement without a conflict would make more requests.
- **Cost:** Requests of the backend for 10,000 rows, before and after: UPDATE 10, DELETE 11, FOR UPDATE 6, upsert 11. The UPDATE took 31 to 57 ms before and 28 to 131 ms after, with medians of 39 and 41 ms (15 runs each, alternating in groups of five; development builds on a busy machine). A gateway keeps one poll open at each page server, and a mailbox grows by 128 KiB. By design, the first conflict on a row costs one round trip, and a revoked row one request of its holder.
- **Limits:** A batch does not revoke, so a second bulk statement takes the rows of another's batch one by one. A gateway that is silent for 2 s keeps its locks, so that NOWAIT cannot hang. The batches of foreign key triggers still take ordinary locks.
- **Test:** `tests/transactions/regressions/test_skip_locked_skips_unreached_rows.py`.
