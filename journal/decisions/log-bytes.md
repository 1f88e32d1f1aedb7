# Bytes and latency on the log's path

**Problem.** At 200,000 transactions a second the leader and each follower move about 700 bytes for each, half of a machine's link.
CPU time is not the limit: at 50,000 a second the kernel has half of the leader's samples and two thirds of a follower's, much of it
wake-ups, and no function of ours has over 5%.

## Changes

The Rust client, six page servers, `request_batching = "always"`, development build, at a load average near 110. Bytes are from
`ss -ti` and the log's counters, for each transaction.

| Change | Before | After |
|---|---|---|
| Calls are compressed as one Zstandard stream: bytes into the leader at 20,000 a second | 238, 249, 239 | 188 to 215 in eight runs |
| Entries above 16 KiB use Zstandard: stored and replicated bytes, one run | 184 | 147 |
| Filters share the node's decoded records: µs in the filter threads | 12.7, 13.8 | 10.2, 9.7, 10.9 |
| Filtered commits omit their tables, schema position and other locks: bytes out of both followers | 640, 644, 646 | 637, 629, 646. Removed |
| Batches of calls up to 512 KiB are compressed, not 64 KiB. Overloaded runs had sent about 300 bytes. | | Not measured |
| The gap between entries grows to 2 ms at 100,000 a second, which halves the leader's packets out (computed) | | Not measured: the loaded machine made under 700 entries a second either way |
| Each node's first segment has a random size, so a majority never starts a segment at the same entry | | Not measured |

On 60 kB of logged records, Zstandard at level 1 takes 1.28 µs a transaction to compress and 0.53 to decompress, against LZ4's 0.78 and
0.14. Level 3 saves 5 more bytes for 0.4 µs. One machine keeps LZ4.

## Not built

| Option | Estimate |
|---|---|
| Followers acknowledge to the compute node | It saves one hop of each commit, 1 ms at a 2 ms round trip. It adds a packet for each entry and compute node: 14,000 a second with 14 nodes, at a follower that is as loaded as the leader. A read position must then cover entries that the leader does not know to be committed, which costs it the same hop, and an interactive transaction takes several. |
| Followers commit by themselves, to release locks sooner | The same cost for read positions. Increments and hand-over already keep hot rows from waiting for a release. |
| Skipping the commits that do not concern a page server | The decoding functions have 3% of a page server's samples, and allocation on the replay thread 2%. |
| More frequent requests for a read position | About 0.6 ms less for each, for three times the requests. The function form takes few. |
