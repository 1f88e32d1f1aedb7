# What the fixes of wrong answers cost in speed

The fixes were committed between changes for speed, so pairs of commits would have measured a design that no longer exists. Instead a trial
build of f2c0d66 could turn off each fix that lies on the main job's path. The others are not on it: DDL, reads of the past, expression
indexes, `ctid`, the query server and the Iceberg types.

`cargo xtask bench --orders 100000 --clients 128 --computes 1 --duration 10 --warmup 3`, development build, alone on an 8-core virtual
machine, in three alternating rounds. The figures are the compute node's CPU time for each transaction, in µs.

| Turned off | Function form | Interactive form |
|---|---|---|
| Nothing | 240, 237, 220 | 1,364, 1,357, 1,364 |
| A second position after a speculation's locks, and a second request for an absent row | 234, 222, 224 | 1,354, 1,355, 1,257 |
| Insert checks before the next snapshot | 199, 229, 241 | 1,306, 1,351, 1,343 |
| The record of table locks' releases | 239, 244, 236 | 1,193, 1,303, 1,278 |
| The catalog lease, the checks for missed changes, and the probe for missed locks | 254, 246, 235 | 1,390, 1,309, 1,449 |
| The order of generated values | 246, 237, 223 | 1,107, 1,321, 1,375 |
| All of them | 243, 230, 246 | 1,127, 1,321, 1,304 |

The function form shows no cost: with all of them off, its rate was 10,806, 11,886 and 11,383 a second, against 11,024, 11,302 and 12,238.
The interactive form may pay 4%, in the medians. That is within the noise: the order of generated values does nothing for the workload's
sequences, and its runs span 24%.

## Costs that this does not show

| Fix | Cost |
|---|---|
| Speculation left the executor, so that a failed transaction commits nothing and no row is dropped | Statements after BEGIN no longer speculate, which had saved 1.6 of 11 sleeps and 10% of a backend's time ([backend CPU](backend-cpu.md)). With the pool that replaced it, the interactive form lost a quarter, and [regained it](interactive-transactions.md). The function form [gained](backend-pool.md). |
| `nextval` with CACHE 1 ascends with a lock's holders | Two round trips under the lock, counted and not timed. The workload has CACHE 100. |
| Deleted data leaves the files | Up to 620 bytes of rewrites for each transaction at 60 TB, computed in [purge](purge.md). |
| The query server's own binder and exact types | The five reports take 0.53 times as long as DataFusion on clean files, as before. |
