# Lock-free commits at the log leader

**Problem.** At the daily peak an order's latency was that of its four round trips, and one of them only took locks that nobody else wanted. Page servers spent 40% of their CPU time on those
requests. A prototype without failover, table marks or modes gained 1.2 times the rate and 30% of the p99. [The protocol](../../docs/internals/lock-free-commits.md) is its completion.

## Options

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who excludes a lock-free commit from a locked row | Marks at the leader, sent beside each lock request | All locks at the leader: queues, deadlock detection and recovery would run in the one serial step |
| How marks survive an election | Sessions report them | Logging them: a sync in each lock request |
| How conditions travel | A new request | A field of the validation set: gateways of b3081022 send that without a version |
| What a mark's reply covers | Only lock-free commits with a conflicting mode | The row's last write, as in the prototype. That misses a child's insert under `KeyShare`, repeats every foreign-key lock on an incremented row, and defeats each hand-over |
| Lock-free deletes and inserts | None: they keep a lock or a key reservation | They would need a mark for each check for a duplicate |
| A mark that meets another | Stored, unless lock-free commits have lately waited for that row | Never stored: every contended lock would be held a round trip longer, also without any lock-free commit |
| Hand-over | The commit names its owner's position, and fails if a lock-free commit is above it | Comparing with the predecessor's LSN, which its slot may have forgotten |
| A session that does not report | Hold for 1.2 s, fence it if it is silent, then refuse | Refusing at once: after each election all hot rows would go to exclusive locks |
| The cache of incremented rows | A ring with an index of positions, updated in place in its newer half | The previous list by LSN, in which a hot row evicted the others within a second; a hash map, which allocates for each row and must delete on eviction |

## Measurements

`waterline-log-bench --page-servers 6 --gateways 4 --concurrency 1024`, at optimization level 2 with overflow checks, on 4 cores of a machine with a load average of 70 to 190. Rates there say nothing, and other
processes' use of the caches inflates CPU times. The driver ran on a thread of its own, by a patch that is not committed, so its time includes Raft, replies and system calls. Three alternating runs, in µs for each commit:

| Commits | Leader's driver | Leader's connections |
|---|---|---|
| Without conditions or marks, with the new cache of rows | 1.67 / 1.33 / 1.42 | 3.8 / 3.0 / 3.0 |
| 95% lock-free, 5% marked | 2.13 / 2.10 / 1.67 | 4.2 / 4.0 / 3.2 |
| All marked | 3.09 / 2.55 / 2.97 | 4.2 / 3.7 / 4.1 |

So a lock-free commit adds about 0.5 µs to the serial step, where the prototype added 2.5. It also validates one more read. A mark adds 1.4 µs and its connection 0.7, beside about 1,000 µs for a transaction block in all roles.
The aim of 1.3 µs is not confirmed. The profile is flat: the loops that prefetch take about 14% of the driver's samples, the slots' outcomes 7%, and no function of marks over 1%.

## What failed

- **Wrong guess: a queue shows itself by conflicting marks.** The first rule refused marks for 100 ms after one had met another. In the simulator 12 of 129 increments still timed out, in one seed of 12.
  A client's next mark arrives just after its commit, when the next holder has no grant yet, so it meets nothing. The leader now remembers the last transaction that it refused, until its grant. With
  every mark stored, no increment beside a queue of nine holders commits at all.
- **Conditions on ranges by table** were in the first interface and had no user. Cached ranges are validated as reads instead.

## The simulator

Each of twenty planted faults was run on four seeds. Seventeen were caught by all four, most within two simulated seconds. Escalated rows and checks before a delay were caught by two, and a deposed leader's reply by one.
The leader's faults are changes to its requests and replies, so they show only what the checker detects. The scenario has no backpressure and no page server's failover. 400 seeds passed without a fault.

Eleven mutations of the leader's own code were then run on eight seeds each, by a patch that is not committed. Eight were caught. Two more were after the scenario gained a late copy of the previous report, and a check that
a reply's position is committed. The last is not: a deposed leader that answers the mark of a session that it never saw.

## Feeds

**One follower did all the filtering** in the slowest runs of [commit blocks](commit-blocks.md), and the cause was in the readers. Each chose a follower before it knew the leader, and only those that had landed on the leader
chose again. If the third node led, or after an election, all ended on one follower. A reader now moves to the follower that its index selects, whenever that one is timely.

**Filtering copies bytes.** A follower encodes each commit once and splits it at its writes, instead of cloning and encoding it for each reader. In the runs above the two followers' filters took 8.0 / 8.0 / 8.0 µs
together, and 9.2 / 10.6 / 8.9 before, counting what fell to the leader. Restoring the columns and Zstandard are what remains.

**Log threads.** The default is now half the cores up to 6, not 3. At saturation on separate 8-core machines no thread exceeded 0.7 cores, but about half of the leader's 4.6 cores ran on those three. That is computed, and the change is not measured there.
