# Statements that made a request for each row

## Problem

A plain UPDATE locked its rows in batches, but an `updated_at` trigger, a foreign key action, MERGE or SKIP LOCKED made it wait one to four times a row.

## Changes and their gains

Storage requests for a statement on 2,000 rows, from one run of `tests/transactions/test_requests_per_row.py` on cd63ffc and one after the changes. A plain
UPDATE makes 6, including background requests.

| Statement | Before | After | Change |
|---|---|---|---|
| UPDATE with an `updated_at` trigger | 4,058 | 5 | An allowlist of tokens recognizes a trigger that cannot wait or skip its row |
| UPDATE of a foreign key column | 2,022 | 7 | Updates form runs as inserts do, and record which foreign keys they changed |
| ON DELETE SET NULL | 6,071 | 41 | The children are locked as for CASCADE, in the mode of an update |
| A parent with SET NULL and CASCADE children | 10,487 | 73 | The children's locks are provisional, so the parent's other triggers may wait between them |
| Upsert with an `updated_at` trigger | 3,043 | 8 | The same allowlist of triggers |
| DELETE by `ctid = ANY` | 4,042 | 7 | The listed versions are read together, and the scan may run ahead |
| DELETE of a subquery with SKIP LOCKED | 4,040 | 8 | A batch is as large as the rest of the LIMIT |
| `LIMIT 1500 FOR UPDATE` | 1,526 | 4 | The same |
| MERGE | 2,023 | 5 | Each input row's action is computed ahead |
| MERGE with conditions and inserts | 1,359 | 10 | The same, with the keys of the inserted rows |

## Rejected designs

None of these was measured.

- **Batching under any BEFORE trigger.** The row must be only locked while the trigger runs, since it may return NULL, and the upgrade for the write must be sent
  before any wait. A trigger can wait for a table lock without passing a hook. So a trigger that runs SQL still costs two requests a row.
- **Locking all matched rows of a MERGE provisionally.** A lock that is never claimed stops being revocable when its slot is overwritten, so a large MERGE with
  a condition would hold rows that PostgreSQL leaves free.
- **Halving a SKIP LOCKED batch at a conflict**, as other batches do. The head of a job queue is usually locked, so each skipped row would cost three requests
  instead of one. After a conflict the statement goes row by row until it gets one, and then doubles its batches.

## Not changed

A contended job queue gains nothing. Six workers that deleted 3,000 jobs, 20 at a time, made 42,804 requests before and 42,733 after: each row that is
skipped, or was deleted since the snapshot, still costs one.

A short range of keys is one request to the gateway, which asks all page servers in parallel. Reading it as points would reach all of them too, because shards
are hashes.
