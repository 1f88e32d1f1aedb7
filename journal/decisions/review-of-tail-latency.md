# Review of the changes for tail latency

A model that did not write [the changes](tail-latency.md) tested them on a cluster with two compute nodes. The machine was overloaded, so nothing was benchmarked.
The expected values follow from PostgreSQL's rules for CACHE; no stock server ran beside the cluster.

| Tried | Result |
|---|---|
| MAXVALUE and CYCLE, after another node has taken the last ranges | [A wrong answer](../bugs/early_refill_skips_sequence_values.md), fixed |
| `setval` and ALTER SEQUENCE RESTART on another node, beside two busy sessions | No old or repeated value |
| An explicit key in the old and in the new range, beside key reservations | Exactly that insert fails |
| 15 times TRUNCATE RESTART IDENTITY beside three inserting sessions | No error |
| Five changes between CACHE 1 and CACHE 1024 under load | Unique values, which ascend across nodes with CACHE 1 |
| Two kills of the log leader beside three inserting sessions | No error, and the table has the confirmed rows |
| 534,000 inserted rows, with 100 ms for each object store request and 700 ms more for a PUT | The fold caught up 2.9 s after the last commit. Count and sum matched after eviction |

A call that is told to refill first runs its transaction's insert checks. If these wait for longer than a whole range lasts, its range can replace
a successor that another call has fetched. That leaves a gap and repeats no value. It was found by reading, and not reproduced.
