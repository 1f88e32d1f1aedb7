# The production client in the simulator

The simulator had its own client of 275 lines, with copies of locking, cached reads and hand-over. It ran no line of `client`,
where most faults of 37e69a6 were, and no test required a hand-over to succeed.

## Time

| Option | Cost |
|---|---|
| A clock parameter in `client` and `protocol` | Every timeout and sleep changes, and so does every later one. |
| Tokio's paused clock | It needs the feature `test-util`, which a workspace build would also enable in the product. It does not cover `std::time::Instant`. |
| **The simulator's executable defines `clock_gettime`** | Chosen: one unsafe function in `sim`, and no change to the product. |

Each client machine has its own single-threaded runtime, which runs until it is idle once per virtual millisecond. So a pause
skips those steps, a crash drops the runtime, and clock skew scales its time.

## Transport

`Transport::with_connector` and `serve_stream` replace only the socket and the handshake. Frames, batching, `Peer`, `LogClient`,
the router and the log's change subscriptions are the production code. A lost packet or a cut link delays a stream, as in TCP.
The other roles keep their simulated datagrams, which reorder and duplicate.

Two things in the product were random: `Peer` failed its pending calls in the order of a randomly seeded hash map, and a `watch`
channel wakes its receivers in a random order. They are now a fixed hasher and a `Notify`.

## Checks

The model no longer sees inside the client. It identifies a commit by a unique row, and checks what the user read. A planted
fault of the client is now a change to one of its messages, such as a commit without its predecessor. In 12 seeds each, the five
were caught 1 to at least 6 times. The deposed owner needed a new scenario: the real client learns of a new owner with its next
heartbeat, so it has to be cut off together with the old one.

Without faults, 809 of 810 commits to a hot row followed a hand-over. The first such run had 15 failures, from the simulated
disk's stall of 1.5 s, which that scenario now omits. A seed takes 1.5 s of CPU time, where it took 0.8 s (8 seeds each).
