# Review of the fast paths of transaction blocks

No duplicate key, lost update or stale result was found. The tests are in `tests/transactions/test_open_claims.py`.

| Tried on a cluster | Result |
|---|---|
| A failover after a recall, while another node waits for the claimed key | The claimant updates and commits; the waiter gets 23505 |
| An insert of 100,001 keys that includes a claimed one | It waits, and gets 23505 |
| Deleting and inserting a claimed key in a savepoint that is rolled back | The claim stays |
| An insert after another node has replaced its function | It uses the new definition |
| A repeated SELECT or FOR UPDATE under row security, while another node replaces the policy's function and updates the row | Current results; no test was kept |
| `waterline load` into another table, which the block then writes | COMMIT failed with 40001, since [fixed](../bugs/open_claims.md) |
| Locking an absent key in a paused node's range | UPDATE and FOR UPDATE waited 0.5 s, since [fixed](../bugs/open_claims.md). The one FOR UPDATE NOWAIT that was tried took 5 ms |

**The 40001.** The log compares `reservation_lsn` with the attachments of all tables of the commit, and a block cannot run again. It should compare only the reserved tables.
Omitting the position is not known to be safe: DDL exempts some nodes from its table lock, so it does not recall their reservations.

Only read: planned shard moves, a recall during COMMIT, concurrent index builds, DDL that skips a node, and short table lock waits.

## Sync stalls in the lock recovery scenario

The scenario was wrong: it requires exact commit counts from transactions with a timeout of 600 ms, and injected sync stalls of up to 1,500 ms. Its assertions, timeouts and seeds are unchanged.
It no longer combines its two failovers with such a stall; the scenarios with random faults still inject them.
