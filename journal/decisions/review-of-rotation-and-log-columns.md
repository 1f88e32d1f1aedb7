# Review of credential rotation, column compression, admission and increment waits

A model that did not write these changes read them, and ran each trial once on a development build.

| Subject | Trial | Result |
|---|---|---|
| `cluster_secret` replaced in one step | Four times on one machine, during 146 pairs of DDL and an insert on the other compute node | No error, and no skipped peer |
| An invalid file | After a rotation | Only a log line showed that revocations had no effect. The status page, like a shutdown's requests, fell back to the secret of the node's start. Both are fixed |
| Connections after a secret's removal | Read only | They stay open, as documented |
| Column compression | 148,503 commits in 1,953 entries, at 132 bytes each, without a transcoder. Then a kill of all log, page and compute nodes, with one log disk and one page server's disk deleted | Row counts, invariants and `verify` held |
| Increment waits | Behind 90 queued lockers: cancellation, `lock_timeout`, `statement_timeout`, a rewrite. Behind one holder: a deadlock and `pg_blocking_pids` | The expected SQLSTATEs and sums. Timeouts and cancellations were at most 0.06 s late |
| Admission's baseline | Read only | If storage is saturated at the lowest limit, its loaded latency becomes the baseline, and latency can settle at four times that |

A compressed entry is restored with the current `KeyBuilder`, `RowBuilder` and `WriteBatchBuilder`, so a later change of their output must keep the old one for such entries.

**Changed fault tests.** The rolling upgrade keeps all its assertions and limits, and adds TLS and three rotations. The test of key reservations gained a limit on retries. Neither is weaker.
