# Review of detached blocks

An independent review of [detached blocks](detached-blocks.md), on a development build and a busy machine.

## Bugs

**ALTER CONSTRAINT ended the session.** It does not lock the referenced table, so it can make a trigger immediate while a block has a deferred event for it. Resuming
the block then fired the event without a snapshot, where errors are fatal. The event is now queued as deferred, whatever the catalog says.

**A row's waiter kept the reserve backend from the row's holder.** DDL waited for two blocks, and its own waiters had all backends. One block took the reserve and waited
for a row of the other. No deadlock detector sees the wait for a backend, so the node stalled for `max_queue_wait_ms`. That wait now fails with 40001 after 1 s, if
another session needs the reserve. PostgreSQL would fail neither. Not tried: more reserve backends, which as many waiters would fill.
