# Packets and bytes at the log leader

**Problem.** With 24 compute nodes the cluster ended at 95,000 to 127,000 transactions a second. The leader's machine sent
119,000 TCP segments a second through one relay thread, and more compute nodes made it slower ([runs](cluster-runs.md)).

Reading the code gave three causes. Each compute node polled for the row cache's changes once a millisecond. Each of its open
read positions, up to four, carried the same changes again. And with several log threads, a connection's writer started while
the driver was still queueing that entry's receipts.

## Changes

The changes are now a subscription. They are encoded once for all subscribers and queued as *deferred* frames, which wait for the
connection's next reply. An entry's receipts are queued the same way and then flushed together. A busy connection compresses
each batch of calls, with the previous batch as the dictionary.

The Rust client with 24 sessions, `log_threads = 3`, `request_batching = "always"`, development build, 16 cores of a loaded
machine, three runs each. The counters are those of `ss -ti` on the leader's client connections, per second.

| | Transactions | Data segments out | Pure ACKs out | Data segments in | Pure ACKs in | MB in |
|---|---|---|---|---|---|---|
| Before | 44,666, 44,674, 39,968 | 19,793, 20,626, 18,832 | 3,150, 2,975, 3,057 | 17,251, 17,480, 16,803 | 5,609, 5,839, 5,385 | 14.4, 17.8, 14.3 |
| After | 46,831, 49,240, 42,967 | 10,498, 10,494, 7,887 | 4,221, 4,243, 3,124 | 14,889, 14,814, 11,187 | 2,137, 2,229, 1,684 | 12.7, 13.1, 11.2 |

Threads that wait for a core batch by themselves, so one machine understates both rows.

| Change | Its own gain |
|---|---|
| Deferred changes and one write per entry | 16,270 to 10,425 data segments out, in one run each. |
| Compressed calls | 310 and 309 to 203 and 208 bytes in per transaction, with 7 sessions at about 80,000 a second. |
| A subscription to the log ends after 8 MiB sent, not 4 MiB read | Computed: at 200,000 a second a page server's replay paused for a round trip every 67 ms, and now every 500 ms. |
| Page servers take the followers in turn | Not measured. With random choices one follower had sent 2.8 times as much as the other. |
| A busy connection keeps batching down to 1,000 calls a second | Not measured. Eight page servers put each connection at about 1,600, where it alternated. |
| The newest LSN in each chain's head, in 256 KiB | Not measured. Those look-ups had been 8% of the leader's samples. |

With the first and third of these and the [predicted hand-over](hot-row-hand-over.md), 24 compute nodes and eight page servers
reached 150,000 a second, and the leader's relay was 65% busy. The busiest customer was then the limit.

## Wrong guesses

- The duplicated changes were expected to be most of the leader's bytes. On one machine the bytes out did not fall at all:
  the round trip is short, and the function form takes few read positions.
- Pure ACKs were expected to fall with the data segments. The leader's rose, because two batches of calls now often arrive
  between two replies, and Linux acknowledges every second segment.

## Not built

The leader still moves about 800 bytes for each transaction: 250 in, 2 x 192 to the followers, and 6.3 to each of 24 row caches.

| Option | Bytes saved, computed | Why not |
|---|---|---|
| Followers serve the changes | 150 | The column masks are not logged, so followers would subscribe too. Every read position would wait for that extra hop, and the changes would need packets of their own. |
| One follower forwards entries to the other | 192 | That follower then moves as much as the leader, and its failure stalls both. |
| A dictionary of masks | 30 | The hash is 4 of the 6.3 bytes. A shorter one would collide, and abort commits. |
| An entry gap that grows with the number of clients | Packets only | At 1 ms the leader sends 24,000 a second to 24 nodes, which did not bind. |
