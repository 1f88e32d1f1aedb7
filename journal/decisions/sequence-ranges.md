# Sequence ranges

These now serve only CACHE 2 or more. For CACHE 1 see [ordered-sequences.md](ordered-sequences.md).

## Problem

A sequence value may be used only once it is durable, which costs a round trip to the log. The default `CACHE 1` would put
that on every inserted row, and a COPY could not pass a few thousand rows a second.

## Options

- **Honour CACHE exactly, per backend.** Ordered like PostgreSQL, but bulk loads of ordinary `serial` tables pay per row.
- **A fixed large range per node.** Fast, but two nodes hand out 1 and 65,537, and each restart skips as much. Applications
  and their tests notice, and a `smallserial` is exhausted at once.
- **An adaptive range per node (chosen).** It starts at CACHE and doubles while a range lasts under 250 ms, up to 65,536
  values or 1/4096 of the sequence. It shrinks again with idle time. A slowly used sequence is dense and ordered across
  nodes. From 128 values on, the target is 3 s instead: at four ranges a second, each one stalled all of a node's new orders
  for a commit's latency, and its key reservation cost a scan on every page server.

Only the last was built; the others were rejected on the reasoning above.

## Details that mattered

- One backend at a time refills. Otherwise a session can get a lower value after a higher one.
- A sequence's storage id is its relfilenumber. ALTER SEQUENCE already gives it a new one, which makes RESTART
  transactional and discards every node's range. Until the commit, PostgreSQL's own code runs on the local page, which also
  covers `ADD COLUMN ... GENERATED AS IDENTITY`.
- The log creates an unknown sequence on first use. A node that had missed an ALTER SEQUENCE would therefore restart the old
  id from its start value, so each refill is followed by a check of the schema position.
- Identity columns bypass the function manager, and COPY also bypasses the planner hook. Changing the relation cache's
  tuple descriptor for the duration of a COPY was rejected, because an invalidation would undo it silently. COPY FROM
  into a table with an identity column is started by the extension instead.
