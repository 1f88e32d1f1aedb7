# The log's commit path

**Problem.** The burst is 200,000 commits a second of about 370 bytes. Between machines a round trip takes 0.92 ms, a sync
of written blocks 0.34 ms (1.4 ms when appending), TCP carries 285 MB/s and a disk 100 to 166 MB/s.

## Roofline

| Resource | Need at 200,000/s | Limit |
|---|---|---|
| Latency | two round trips and a sync | 2.2 ms |
| Leader's network, outbound | 2 x 74 MB/s before compression; 4 x with five nodes | 385,000/s and 192,000/s before compression |
| Each disk | 74 MB/s before compression | 270,000/s before compression |
| Leader's CPU | 6 to 11 µs a commit, measured below | 180,000 to 310,000/s on its two threads |

So entries are compressed once, on the leader, and the same bytes go to the disk, the followers and the readers. Segments
are preallocated and reused, which gets the faster sync without writing every byte twice.

## Measurements

These are of the first design, with two entries in flight. `batching.md` has its successor.

`cargo run -p waterline-log --example commit_rate -- --directory DIR --clients N --seconds 3`, development profile, three
nodes and three readers, three alternating runs. The 32-core machine had a load average of 110 to 200 from other work, so
throughput varied threefold and only CPU time says much. It is the sum over the three nodes, in µs per commit.

| Variant | 64 clients | 2,048 clients |
|---|---|---|
| Current | 39, 43, 49 | 13, 18, 25 |
| Commits announced by an empty append, which is acknowledged | 55, 56, 63 | |
| One entry in flight instead of two | 54, 57, 71 | |
| One runtime thread instead of two | 34, 43, 49 | 12, 13, 16 |
| One entry in flight and one thread | 48, 50, 61 | 12, 14, 16 |

- The cost is per entry, not per record: a lone commit takes 1.7 ms of CPU over the three nodes, against 13 µs in a full
  batch. Dropping the acknowledgement of a commit announcement saved about a quarter at 64 clients.
- Wrong guess: one entry in flight should make larger batches and so cost less. It cost a third more.
- One thread is slightly cheaper, but TLS, filtering for readers and the state machine would then share a core. Two stay.
- The highest rate seen was 95,690 commits a second, with 1,024 clients. The machine was never quiet enough to find the
  limit. The profile is flat: the largest items are copying (8%), looking up slot outcomes (10%) and LZ4 (8%).

## Not built

- **Read positions in one round trip.** A client could ask the leader and a follower in parallel and compare their terms.
  That saves 1 ms between machines, but doubles each client's packets, while the leader's rounds are shared by all.
- **Filtering for every reader.** The first feed kept decoded records and built a filtered copy per reader. With three page
  servers each holds two thirds of the shards, so the stored batch is about as small and costs no work per record.
