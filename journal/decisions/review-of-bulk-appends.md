# Review of large appends as files, and of the streaming load

A model that had not written them read the changes, and ran development builds at load averages of 160 to 330.

## Appends to tables with rows

No wrong answer or loss was found, so the path stays on.

| Tried | Result |
|---|---|
| Keys deleted just before, a cached absence on another node, unique, partial and GIN indexes, savepoints, write skew, REPEATABLE READ across a delete and an append | Correct. `test_bulk_append_isolation.py` has them |
| 17 appends to a resident table beside orders and refunds, with a kill of each page server and four pauses of the transcoder | No error, and all three engines had the exact totals. The longest order with its refund took 1.2 s, and 0.9 s on another table |
| A concurrent and a plain index build beside appends and deletes | Exact, also by `waterline verify` |
| An append to a published table | It takes the general path, and the feed has every row |
| An order just after an append, with 50 ms of object store latency | 0.39, 0.48 and 0.39 s, against 0.02 to 0.12 s on another table |
| The transcoder stops between the commit and its fold | The table's reads and writes fail until it resumes. `test_append_needs_a_fold_after_its_commit.py` is `xfail` |

The last is new for a table that takes orders. The general path has no such interval, but beyond the page servers' free disk it delays every table.

## TLS

The load failed if `ssl_cert_file` named only a load balancer: [the bug](../bugs/load_rejects_public_host_name.md).

## Changed tests

The five tests that now call `disable_bulk_loads` keep their assertions, timeouts and seeds, and the call restores their earlier workload. But with it no fault
schedule has appends as files beside evictions.

The eviction fault test ran once with files and once without, side by side. A round took 110 to 165 s in both. Both passed the wait for `background_checks`, and
their counters advanced while they waited. That path runs only in the third statement of a batch writer, which is slow on a busy machine.
Both failed in the third round. Without files, the two nodes did not commit 100 transfers each in 60 s, though their statements still ran. With files, the DuckDB client received
a SIGKILL of unknown origin. So neither run reached the check of its history.

One more run of each followed, one at a time, while the load average fell from 190 to 50. Both passed, in 163 s with files and 152 s without. The longest pauses in commits were
0.5 and 0.3 s, and 10 transactions sent files during the faults. So a shortage of CPU is the likely cause of the timeouts, and no hang was seen.
