# The changes of a large transaction shared a position

A log record has 65,534 positions for changes, and a transaction used only those of its commit. All later changes had the last one. A consumer
that stores a change's position, and after a restart skips through it, would lose the rest of that transaction.

A transaction now uses the positions of its intents first. It logs one empty intent for each further 65,534 changes, and so does a bulk job.
More bits for the change's index would shorten the life of the log's positions. Counting back from the commit would reuse other transactions' positions.

`tests/feed/test_change_positions.py` had 196,605 distinct positions for 420,003 messages before the fix.
