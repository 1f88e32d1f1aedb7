# Log entries by column

**Problem.** A link between loaded machines [carried 23 MB/s](latency-between-machines.md#the-burst), and a commit took 161 bytes. 200,000 a second need 115.

## What each step gains

A Python prototype on 9,427 commits of the standard mix, in the leader's own entries of 52 to 1,573 commits. Each row adds to the previous one.

| Step | Bytes per commit |
|---|---|
| Zstandard on the records | 161 |
| One stream for each column | 137 |
| A Zstandard block, and so a Huffman table, for each stream | 117 |
| The shard is computed from the key | 113 |
| One stream for each byte of an integer | 110 |
| A value that the commit's rows have already had is a reference | 102 |
| So is a key's component | 87 |
| Blocks of at least 1 kB, which saves time | 88 |
| A lock's shard is a reference to a write. Not built | 1.3 fewer |

The guess was that deltas between rows would be needed to reach 110. They were not tried, since the streams of high bytes already compress to almost nothing.

## Cost

The implementation, on 21,670 of those commits. Times are the best of nine passes on a busy machine.

| Commits per entry | Bytes, before and after | Compressing, µs | Decoding, µs |
|---|---|---|---|
| 64 | 168, 118 | 0.9, 5.5 | 0.7, 1.9 |
| 128 | 164, 105 | 1.4, 7.2 | 0.9, 2.6 |
| 400, as at 200,000 a second | 161, 91 | 1.3, 6.3 | 0.9, 2.5 |
| 1,600 | 161, 80 | 1.4, 6.0 | 0.8, 2.5 |

Compressing includes restoring the body and comparing it, about 1.7 µs. A checksum would be cheaper, but would find a mistake only after the commit was acknowledged.
An entry of 400 commits is 2 ms later, so entries under 128 commits, which is about 64,000 a second, stay in rows.

## On separate machines

**Question.** Do the smaller entries raise the highest rate of a large cluster, although they take more CPU time, and what limits it next? One machine cannot offer
150,000 a second. The smallest cluster that can has about 22 servers.

**Answer: not on these machines, whose limit was no longer the bytes.** Three log nodes, six page servers, twelve compute nodes and one machine for tiering ran a release build
of 3caf2cde with a temporary switch, on 4 million orders. 5,760 connections in a closed loop, switched every 20 s:

| | Rows | Columns |
|---|---|---|
| Thousands of commits a second | 99, 91, 85 | 103, 84, 78 |
| Bytes per commit | 157 | 96 |
| MB/s to each follower | 13 to 17 | 7 to 10 |

The rate followed the leader's lost time, which rose from 8 to 35% during the run, and not the switch. The [bare chain](nine-servers.md) took a median of 34 ms and a p99 of 100, and
transactions 58 and 155. With another leader and 9,984 connections the cluster reached 130,000 a second in rows, at 20 MB/s, until [a convoy](increment-convoy.md) halved that.
So the gain at 200,000 a second is still only computed. Both runs ended with exactly the acknowledged rows.

The followers first transposed the filtered feeds too. That doubled their filter threads' CPU time, from 22 to 44% each at 85,000 a second, and was removed.
