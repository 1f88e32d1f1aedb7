# Large runs of the cold tier

The figures are in `docs/operations/sizing.md` and `docs/internals/tiering.md`. This is what the runs found.

- **The full-size scan test could not have made a 10 GB file.** Size tiers stop merging at a quarter of the target, so the result
  depends on timing. The test now loads with a target of 1 GiB and then raises it, which puts all inputs in one tier. It also read one
  row and then waited, which the query server's limit on unread results would have ended after five minutes.
- **The local store needs twice a file's size to complete an upload**, because it concatenates the parts. With the inputs, the test
  peaks near 30 GB. The test process grew to 11 GB, presumably through DuckDB's cache of remote files, which the test now turns off.
- **The billion-row load slowed to a sixth, and it looked like a cost of scale.** It was not. A page server missed its heartbeats on
  the overloaded machine, eleven of twelve sessions got 40001, and the thread pool reported nothing while the last one ran. The loader
  now retries and resumes.
- **Planning compactions held the scheduler's lock**, and so every fold, for 0.8 s in each 10 s at 100,000 files. It now runs on
  another thread; no job is handed out meanwhile, so a plan cannot overlap a running job. The manifest figures predate this.
- **Bytes written** could not be compared by the per-process counter, which charges a whole large folio for a small write. A loop
  device gives a benchmark a counter of its own on a shared disk. The ratio to the peer moves between 0.28 and 0.50 from run to run;
  two runs at 1,100 and 1,900 transactions a second on one million orders gave 0.32 and 0.43.
- **Garbage stayed after a kill in one test.** It was not a leak: a compaction's inputs become garbage only with the next fold, and
  that test's fold interval was an hour.
- **A checkpoint in an older, incompatible encoding is reported as a missing delta**, because unreadable checkpoints are skipped with
  only a warning. The error now names the checkpoint.
- **Two hours of steady load** left every count level except the files of rewrites, which grow with the number of size tiers, and the
  transcoder's memory, which rose by 20 to 32 MiB in each half hour. `steady-state.md` has the causes.
- **The ClickHouse tests took minutes each.** The first guess, a product of data files and delete files, explained only why the
  following tests failed. With one table of one row, chdb still spun in `close()`, against an old build too.
