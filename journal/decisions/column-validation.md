# Validation at the log leader, by column

**Problem.** Between machines a function call took about six round trips, where the client's and the commit's make three. The
extra ones were the read position that validated the cached reads (two or three), and the read of the customer, which
another compute node had nearly always updated since. A speculation also raced for the customer's lock. With the workload's
skew the chance that two orders share a customer is 1.7 in 10,000, so at 150,000 orders a second and a window of 15 ms four
speculations in ten would fail, each at a cost of about six more round trips. These figures are estimates.

## Options

| Option | Outcome |
|---|---|
| Commit with no lock, and let the leader resolve conflicts, as FoundationDB does | Rejected. It would have to abort the holder of a row lock, which READ COMMITTED never does, and the leader cannot check that an inserted key is absent. |
| Lock the customer with the read that misses | Rejected. The insert checks then need a round trip of their own, and the lock is held for longer. |
| Send whole rows to every cache | Rejected earlier for its bytes; see [the row cache](row-cache-and-speculation.md). |
| Read an outdated cached row, and compare its columns when the row is locked | Designed, not built. It needs a second path for rows that are never locked and a back-off for reads that do change. In the flash sale a rejected commit would also break the chain of hand-overs, which called for a third mode. |
| **Let each write name the columns that it changed** | Chosen. It costs one or two bytes per update and needs no guessing: the cache stays exact, so it also serves interactive transactions. |

## The design

- The backend compares each updated row with the version that its lock returned, and sends a 32-bit mask with the commit.
- The leader keeps the recent changes in hash chains. It rejects a commit if a column that it read has changed, and
  it logs neither the reads nor the masks. A new leader knows no earlier change, so it rejects every read from before its term.
- Each gateway gets the same changes, at most once a millisecond while it commits and without a majority round. It adds the
  masks to its cached rows, and keeps its own chains to bring a late fill up to date. Before, such a fill was discarded, so
  the hottest rows were the least likely to be cached.
- An UPDATE of a row whose current version is not cached takes the real lock, with a hand-over if there is one, and the
  speculation goes on. That is the same one round trip as a noted lock, one more sleep, and no race.

Three details came from reasoning about it:

- A read of no column, as in `SELECT 1 FROM t WHERE id = $1`, would intersect no mask and so survive a delete. Existence has its own
  bit. So has the version, for an update that changes nothing.
- An outdated read can lead a speculation to wait for a lock that the real execution would not need, perhaps for ever. A
  timeout would send the waiters of a hot row to the back of its queue, so a wait of 100 ms validates the reads instead.
- The planner gives the inner side of a nested loop all of a table's columns, which made the price look-up depend on the stock.
