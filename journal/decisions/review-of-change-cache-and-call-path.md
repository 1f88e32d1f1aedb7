# Review of the query server's change cache and of the gateway's call path

Neither gave a wrong answer. The runs used development builds on an overloaded machine, so they compare bytes and results, not durations.

## The change cache

| Tried | Result |
|---|---|
| Six readers at the newest and at up to 40 earlier positions, beside refunds, folds, eviction, `waterline load`, a bulk insert, `TRUNCATE`, a replaced column, a rewrite and kills of a page server | All 190 results equal the compute node's. `tests/analytics/test_change_cache_concurrency.py` keeps the test |
| Cancellation of a fetch from paused page servers, while a second statement waits | The second one is exact |
| 300 statements with one update before each and no fold, which exceeds the limit of 256 segments | Exact |
| Statements during four purges, and at positions before them | Exact |
| 23 MB of changes with a cache of 16 MiB | Exact, but each statement filled the cache under the table's lock, discarded it and fetched everything again: 306 MB of useless fetches for 16 concurrent statements, one after the other |

The last case occurs when tiering lags, which is when the page servers can least afford it. A table whose changes do not fit now bypasses the cache until the watermark advances.

By reading: no segment spans an attachment of files or a purged deletion, because page servers refuse such a base. A new timeline restarts the process, so no position is cached twice.

Open: segments are not dropped for a statement that lacks memory. While tiering is stalled, the largest changes that a scan can hold are therefore up to a seventh smaller than without the cache.

## The call path

These three risks were examined by reading only.

| Risk | Finding |
|---|---|
| A late fill of the row cache | `insert_entry` adds the changes since the read under the lock that advances the position, and discards the fill if they are unknown. Deletions and rows above 8 KiB are never filled, so callers already tolerate a missing fill |
| A call that races with a reconnect | `register_call` checks the failure under the lock that clears the senders, so the call fails or is registered in time. The connection's history is checked for each call, as before |
| A dead backend's queue | It keeps the endpoint until the next `shrink_pools`. DDL waits for that, at most 1 s, only if the backend died between counting a deferred commit and its adoption. Not changed |
