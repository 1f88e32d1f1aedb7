# Review of detached blocks

An independent review of [detached blocks](detached-blocks.md), on a development build and a busy machine.

## Bugs

**ALTER CONSTRAINT ended the session.** It does not lock the referenced table, so it can make a trigger immediate while a block has a deferred event for it. Resuming
the block then fired the event without a snapshot, where errors are fatal. The event is now queued as deferred, whatever the catalog says.
