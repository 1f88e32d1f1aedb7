# Undo by time, and a day of history

**Problem.** An operator found the LSN of a mistake by bisection, had two hours to do it, and needed a second cluster to get one table back.

## `waterline.read_time`

Resolving the time at each query would read up to 32 deltas. Resolving it whenever the setting is assigned fails silently when a session moves to another backend
after the time has expired, since PostgreSQL drops such a value, and the session would read the present. So SET resolves it once and stores the LSN in the value.

## `restore-table`

| Option | Verdict |
|---|---|
| A new descriptor over the retained files | No copy. But a file's name and its entry in the manifest have its table's id, the new table would need the old one's dropped columns and type OIDs, and the collector's rule forbids naming an old file again. Not built. |
| `pg_dump --table` from a past catalog | It cannot rename the table or its indexes. |
| **Statements generated from the past catalog, and one COPY** | Chosen. It is atomic, and its files are new, so garbage collection needs no rule. Its time is that of a load. A branch serves larger tables. |

PostgreSQL refuses to report the state of a dropped sequence, also at a past position, so those states come from the manifest.

## What a day costs

At 40,000 transactions a second a run wrote 470 bytes for each to the bucket, which is 1.6 TB a day. About 90 are folds, and about as much stays live, so 1.3 TB is history (computed).
Purges add up to 2.1 TB at 60 TB. Together that is 6% of such a database, but five times a day's growth. **The goal of a small history is not met.** The options:

| Option | Keeps | Verdict |
|---|---|---|
| **Every manifest** | 1.3 TB, and the purges | Chosen. Exact, and every position is branchable without a copy. |
| Only the first manifest of each watermark | Nearly the same | Few files live for less than one fold. |
| A pin every 15 minutes beyond two hours | Not measured. It drops the small files, but not a large table's rewrites or the purges | A time would select a state up to 15 minutes earlier, which is a wrong answer to the question asked. Users can do this with `pin create`. |
| Later manifests, plus history files with the rows that compactions drop | Each dead version once: the minimum | A past position would be inside large files with later rows, which a branch and the catalog must rewrite. |
| A pin every hour, plus the folds' own files | 0.3 TB of folds, and the pins' files | Exact, and branchable. But a fold's position deletes refer to compaction outputs that would be gone, so folds must also write key deletes, and a read meets up to 1,200 folds uncompacted. The most promising. Not built. |

## Ending the history

The history of one table cannot end alone: its rows are in packs with other tables' files, its bounds in every manifest, and its samples in the catalog's files.
Raising the floor from the command would pass recent snapshots and running compactions, and would not delete files above the oldest manifest's `min_new_file_id`.
So the metadata service runs its usual collection with a retention of 30 s until those files are gone.

The first version waited for every lease. One earlier DuckDB query then held it for two hours, since a catalog's lease outlasts its client. Those leases now move to the purge's position.

## An old snapshot

A session's lease keeps every later position, because it stands for all of a node's transactions. A transaction's first two positions are now tracked apart, and after half of the retention
period each gets the lease of a pin's reader, which needs no new record. **Cost:** once the floor has passed it, such a transaction gets 72000 if it follows a row that was changed since.
A running scan, and a transaction under `waterline.read_lsn`, still keep all later files.
