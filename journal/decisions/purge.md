# Purging deleted data

## Problem

One deleted row of 200,000 stayed in its file and its index for good, since only 10% of deletes caused a rewrite.

## Options

| Option | Verdict |
|---|---|
| Rewrite a file one retention period after its first delete | Refunds touch every file, so 60 TB would be rewritten every two hours. |
| A fixed 28 days | Right for 60 TB, and needlessly long for most databases. |
| **The size divided by 1 MiB/s, between the retention period and 28 days** | Chosen. |

The delay counts from the file's creation, not from the delete. That gives the same bound and needs no time in delete files. At 60 TB it
costs up to 25 MB/s, which is 620 bytes for each of 40,000 transactions a second (computed).

## What else held the data

Found by reading, and by a test that decompresses every object of the bucket and searches for a marker:

- The exceptional values of a dropped column survived compaction.
- In an idle database the last fold's manifest had no successor, so its history files and dropped tables stayed.
- Rows kept their keys after the key's column was dropped. Such a table is now rewritten. A primary key that was dropped before
  descriptors had SQL types is not known, and needs `VACUUM FULL`.
- Moved keys. Deleting them through the log would need the user rows' locks, so they expire in the manifest, by whole files.
- Planner statistics, both the current rows and the catalog's history entries. ANALYZE keeps the statistics of an empty table.
- Page servers' layers kept a dropped column until its row was rewritten. Merges and purges now clear it, in resident copies too. A
  refreshed copy inherits the oldest purge time of its inputs; otherwise a busy table's copy would never be due.
