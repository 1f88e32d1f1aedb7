# The fold's speed and memory

All runs are of `fold_rate` or the bounded-memory test, in development builds on a 32-core machine at a load average of 70
to 130, so only ratios of alternating runs mean much.

**Roofline.** A transaction of the standard mix has about five writes. Encoding at 1.6 million rows a second per core
makes 3 µs, or 2.6 million transactions a second on eight cores. Decoding the log runs on one thread at 0.45 to 1.25 µs a
transaction, which caps the rate at 0.8 to 2.2 million. A fold also waits for about five object store round trips, 150 ms,
which large folds amortize. The next steps would be parallel decoding, and overlapping one fold's encoding with the
previous one's publication.

**Grouping writes by table.** The first version pushed entries into a growing vector per chunk and table, then
concatenated them on one thread per table. That step took 70 ms in the first fold and up to 1 s in later ones. Our reading,
not confirmed by a profile, is page faults: it touched 2.5 times the entries' memory, much of it on one core. Counting first
and filling each table's one allocation in parallel gave, in transactions a second:

| Pair | Before: median, worst | After: median, worst |
|---|---|---|
| 1 | 344,000, 270,000 | 834,000, 655,000 |
| 2 | 422,000, 240,000 | 887,000, 512,000 |
| 3 | 425,000, 328,000 | 428,000, 286,000 |

**Memory.** A semaphore limited the bytes of the partitions in progress on up to 64 threads. A 640 MB transaction still took
the transcoder to 528-653 MiB with a budget of 512. The semaphore counted a partition's writes but not their encoding and
upload, and the allocator keeps freed memory with each thread. Now the number of threads is the limit: a few for large
partitions, a third as many when those are read from disk, and 32 for tiny ones. A 10-million-row transaction peaks at
288 MiB.

**A race that only real processes showed.** With one second of retention, `waterline files` reported a missing delta. It
had listed the checkpoints, the collector had then written a newer one and deleted the deltas before it, and the manifest
that it needed was retained but no longer reachable by the path it had chosen. The model test collects between steps, so it
could not see this. A missing object is now final only if a second listing shows no new checkpoint.
