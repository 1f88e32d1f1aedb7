# Batching in the log and the page servers

**Problem.** At 22,000 transactions per second the log nodes took 64 to 70 µs of CPU for each, and the page servers 50 to 57,
mostly for wake-ups and system calls. Between machines, two entries in flight made a commit wait for an earlier entry's round
trip, a reader's long poll added up to another, and 200,000 unbatched requests a second are three times the packets that a
machine can take.

## On one machine

An otherwise idle 32-core AMD EPYC virtual machine, release builds, `cargo xtask bench --orders 300000 --clients 256
--duration 5`, three alternating runs. CPU is in µs per transaction, over all replicas.

| Variant | Log nodes | Page servers | Transcoder | Transactions per second |
|---|---|---|---|---|
| Before (8eb7d5f) | 49.3, 49.5, 49.7 | 32.8, 32.0, 32.2 | 11.7, 10.5, 11.2 | 32,809, 31,734, 31,086 |
| After (1335dd8) | 35.4, 36.6, 36.6 | 27.6, 27.9, 28.2 | 8.1, 6.8, 6.0 | 34,266, 32,954, 32,762 |
| After, but no gap between entries | 38.9, 39.9, 39.1 | 27.4, 28.1, 27.0 | 6.4, 6.9, 6.6 | 33,698, 32,070, 33,506 |
| After, but two log threads | 44.3, 47.6, 45.4 | 28.2, 29.4, 28.6 | 6.3, 8.8, 9.1 | 33,230, 31,006, 32,076 |
| After, with `request_batching = "always"` | 39.1, 38.0, 38.2 | 26.1, 25.3, 25.7 | 7.0, 6.8, 7.0 | 31,806, 32,399, 32,064 |

| Change | Its own gain |
|---|---|
| One log thread on a loopback address | 10 µs. Two workers wake each other for every event. |
| The gap between entries | 3 µs, and 12% of the log's disk writes, since each sync rewrites a partial block. |
| The transcoder's feed pauses for 10 ms | 4 µs. Nothing else in the transcoder changed but the two items marked *. |
| A pushed feed, a one-line hash index with overlapped misses, no outcome table in replay, records without an `Arc`*, outcomes in a vector* | 4.5 µs in the page servers together; not measured apart. |
| Holding calls for a millisecond | None on one machine: 2 µs less in the page servers, 2 more in the log, and 4% fewer transactions. So it applies only between machines. |

Wrong guess: the gap was expected to be the largest gain. Under load, entries already share a sync, so most of the saving
existed. What the gap buys is that 32 entries can be in flight without one entry for each commit.

The gap is proportional to the rate of submissions, so one client never waits. Read requests do not count toward that rate:
a read-only load would otherwise slow itself. The runtime's timers count milliseconds, so the alarm is a sleeping thread.

## Compression off the driver

With the Rust client at 153,000 transactions per second, LZ4 was a third of the leader's samples, and all of it on the task
that sequences commits. Batches above 16 KiB are now compressed on other threads and proposed in order. The log alone
(`commit_rate --clients 8192 --seconds 3`, development build, 16 cores of a loaded machine), in commits per second:

| Log threads | On the driver | On other threads |
|---|---|---|
| 1 | 232,389, 245,905, 229,577 | 296,412, 288,327, 266,255 |
| 2 | 305,976, 313,552, 325,805 | 300,606, 291,040, 317,351 |

It gains 16 to 28% with one thread. With two it lost 2 to 7%, against the guess that the driver was the limit there too. It
stays because one thread is the default on one machine, and because a read round no longer waits behind the compression of a
large entry. The whole mix was not timed again on an idle machine. LZ4's faster decoder came with this change and was not
timed alone.

## A commit that overtakes its predecessor

A hand-over and the holder's commit travel on different connections, and batching widens that race. The leader aborted the
early dependent, and with it the rest of the chain. It now holds it until the predecessor arrives.

Chains still broke, and the first guess, that the hold of 60 ms was too short, was wrong: 500 ms changed nothing. Printing the
leader's aborts showed orders failing on product prices that nobody had changed. The key hash seeded XXH3 with the table id,
and for short keys the seed is simply combined with the input, so a product collided with a customer or an order. That aborted
0.4% of all orders and every dependent behind them. Transactions that failed twice fell from 184 in 8 s to 0 in 9 s at twice
the rate. Runs of 20 to 100 s still have 230 to 1,230 such failures. The count does not grow with the length of the run, which
suggests one event, such as a schema change, that aborts every speculation in flight; that is not confirmed.

## Not built

- **A follower that commits by itself.** With three nodes, a follower's sync and the leader's are a majority, so page
  servers could release locks one round trip earlier. But they would then serve positions that the leader does not know
  to be committed, and every read position would have to wait for the leader's last entry.
- **Probing only one follower for a read round.** It halves the probes, but loses the faster of two replies and stalls for
  a tick when that follower dies.
- **Filtering the feed on one machine.** It moves the decoding from each page server to a follower and adds an encoding.
