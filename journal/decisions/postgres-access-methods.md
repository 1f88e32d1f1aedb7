# The table and index access methods

**Problem.** PostgreSQL's executor assumes a heap: a row version has a 48-bit address that stays valid, indexes never see
deletes, and a scan is not told which columns are needed. Storage is keyed, remote, and holds no dead index entries.

## Decisions

| Question | Options | Choice and reason |
|---|---|---|
| What a `ctid` is | (a) An index into a deduplicated map, as in the prototype. (b) The offset of a copy of the version in an append-only buffer that spills to a file. | (b). Memory is bounded for any statement, and deferred triggers can fetch old versions without a request. Deduplication, which SQL that compares `ctid` needs, starts only once a session mentions the column. |
| How a scan learns its columns and whether it needs handles | (a) A CustomScan node. (b) Hints written into the scan's slot after ExecutorStart. | (b). Plans keep their usual nodes, and EvalPlanQual and WHERE CURRENT OF work unchanged. The planner gives scans all columns unless a system column is needed, so the path hook marks `tableoid` as needed. |
| Which key a table has, when its primary key is created after it | (a) A stored key specification. (b) Derive it from the catalog, and rewrite the table when a primary key is built. | (b). No extra state to replicate. Dropping a primary key costs nothing, since keys are opaque. The price: ADD PRIMARY KEY copies the table, and a rewriting ALTER TABLE buffers its rows twice. |
| A concurrent change of a primary key or partition | (a) Treat it as a delete. (b) Fail with 40001. (c) Record the new key in a system table. | (c). (a) silently skips the row, and (b) cannot tell it from a real delete. The records first lived in the primary key index's storage, which missed partitions without a primary key. |
| Types with no Iceberg equivalent | (a) Raw datums. (b) Canonical text. | (b). Analytics can read it, and it is independent of the CPU architecture. It costs an output and an input function call for each value. |
| Bulk UPDATE and DELETE | (a) One lock request a row. (b) Evaluate the filter ahead and lock 1,024 rows a request, without waiting. | (b), falling back to (a) for a batch that meets a lock, so that it cannot deadlock where scan order would not. The gain was not measured by itself. |

## What went wrong

- **pgrx 0.18 loses error fields.** It rebuilds every error that crosses a Rust frame, without context, position, constraint
  name or a custom SQLSTATE. With executor hooks, that is nearly every error. The comparison with heap tables almost hid it,
  because the heap side runs under the same hooks; one deferred constraint, raised outside them, differed. pgrx 0.17 rethrows
  the original error, so the crate is pinned to it.
- **ON CONFLICT DO NOTHING kept the existing row locked.** PostgreSQL's isolation suite blocked on it. The lock request now
  releases a key that turns out to exist.
- **A deferred duplicate check leaked values under row-level security.** A foreign key check carried it, and ran as the
  table's owner. The report now uses the inserting user's privileges.
- **Validating a new foreign key without SELECT privilege failed.** That path asks about the visibility of a row whose scan had
  made no handle.

## PostgreSQL's isolation suite

49 specifications about row locks, EvalPlanQual, ON CONFLICT, MERGE, foreign keys and SERIALIZABLE were run from outside the
repository, with the tester's blocking probe replaced by one that also counts a statement that has run for 400 ms. 39 matched
exactly at the first run. The differences were the first lock bug above, rows that moved between partitions, 23505 for 40001
in SERIALIZABLE (all fixed), and those that `docs/guide/transactions.md` lists.
