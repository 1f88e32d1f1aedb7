# Review of the row locator and the load of resident tables

A model that wrote neither [the locator](locating-replaced-rows.md) nor [the load](loading-resident-tables.md) read them, and tried them on an unoptimized build. It found no wrong answer.

| Tried | Result |
|---|---|
| 18 tables of 9,000 rows, with negative, extreme, composite, fractional, text and deferrable keys, two of them bulk-loaded. Five rounds of updates, deletes and reinserts, with changes of primary keys and their types, compactions, and damaged and truncated index files | The query server and DuckDB matched a model, and `verify` passed |
| Refunds on a branch from inside a fold, on its parent, and after `restore-table`, with and without gaps in the ids | Three engines matched |
| A compaction that no fold follows | [The replaced file's index stayed](../bugs/idle_transcoder_keeps_purged_keys.md) |
| An interrupted load of a bulk-loaded table, beside deletes and reinserts, a dropped and an added column, TRUNCATE, or eviction; also with 80 MB in rows of 200 KB | The rows were right with the store down |
| A purge beside an interrupted load | [It timed out](../bugs/interrupted_load_blocks_purge.md) |
| A replica that gets a copy after the first failed attempt | [No transfer](../bugs/interrupted_load_prevents_transfer.md) |
| `resident_disk_percent` at 45, with a changing copy in 39% of the layers' budget | The copy stayed. The server wrote 169 MB of layers while it evicted 28 MB |

Not tried: a full index disk, a standby's sweep, a restore in place, shard moves during a load, and the load's peak memory.

## The lost check of LSNs

It cannot cause a wrong answer by itself. If a write names a wrong LSN and the one admitted file has the key's live version, the fold deletes that version, as it would with
`accept_missing_versions_through_lsn`. The table is right, but a lost update no longer stops the watermark, and the log that shows it is truncated. In a compacted file, whose LSN bounds are wide, that is the usual case.
If the admitted file has only a dead version, the live one stays, and reports count the row twice. That needs a write that names an already replaced version, which is a bug elsewhere.

## Open, by reading

- The final merge of an interrupted load needs space for a second copy. With layers at the eviction threshold of 70%, a copy above 15% of the budget fails there, and starts again.
- A declared table that fails ends the pass, so no larger declared table, busy table or catalog table is loaded until it succeeds.
- While requests for one file get status 503, the prefetch of keys delays each new manifest on a page server by three timeouts of 6 s. Transfers to that server failed for 30 s meanwhile.
