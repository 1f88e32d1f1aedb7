# Review of undo and branches

A model that had not written [undo by time](undo-by-time.md) or [branches](branches.md) read them, and tried them on small clusters.

## What broke

- [Ending the history](../bugs/end_of_history_misses_holders.md) left erased values in files. Its option, `--end-history`, followed one table's name but ends the history of all, so it was renamed.
- [A relative time in a connection option](../bugs/pooled_backend_keeps_relative_read_time.md) gave a stale answer.
- [`restore-table`](../bugs/restored_table_has_wrong_owner_and_sequence.md) chose the owner by name, and lost sequence options.
- [`branch delete --config`](../bugs/branch_delete_ignores_running_branch.md) destroyed a running branch. The bucket cannot show that an idle cluster runs, so the operator confirms it.
- After `upgrade finalize`, an idle cluster still refused times, because its manifest had version 5.
- The storage of an abandoned index waited for half of the retention, which had become 12 hours. It is one hour again.

## What held

| Trial | Result |
|---|---|
| A repeated report at five times, across folds and ADD COLUMN, with and without offloading | The answers of those times |
| Updates and deletes of a branch's inherited rows, a compaction, and `restore-table` in the branch | Three engines agreed, and the parent did not change |
| `branch create` killed after each of four steps, and `delete` after each of three | Each continued |
| A branch of a position of cluster version 5 | It starts in version 5, and can be finalized |
| `restore-table` of 115 MB with a log of 64 MiB, in which one UPDATE of the table failed | Restored |
| Enum, domain, virtual, identity and dropped columns; no column; quotes in names; inheritance; forced row security | Equal rows, and no grants |
| An erased row in a pack | The command waited, and the pack was deleted |

## A long history

One table under single-row writes, with `fold_interval_ms = 20`, reached 16,779 manifests: about half of a day's. The built-in store then had 100,039 files in 475 MB, most of it
the rounding of small files to 4 KiB. The metadata service used 90 MB of memory and the page server 98 MB, and each restarted in 1.1 s; the store restarted in 1.6 s.
