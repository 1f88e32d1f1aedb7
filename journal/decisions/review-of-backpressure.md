# Review of pacing, cold waits and the untiered share

Each scenario ran once, on an unoptimized build and three cores of a machine with a load average of 200 to 300.

## What broke

| Finding | Result |
|---|---|
| [A delayed write was refused while folds advanced](../bugs/delayed_write_is_refused.md) | Fixed. Behind four writers, with a log of 96 MiB, PUTs of 3 s and a retry timeout of 9 s, a transaction of 10 MB after one of 28 MB failed with 53100. Both now commit |
| The first version of that fix extended every wait until folds were reported as stopped | In an outage of the store a commit then waited for about 90 s. A fold that takes 20 s and eight times as long as the recent ones now ends the extensions |
| An intent behind a delayed one reached its own retry timeout, and failed with "no log leader answered" | Fixed with it |
| [Turns sustained their own queue](../bugs/turns_sustain_their_queue.md) | Found by reading, and fixed |
| A test expected the log to detect a dead transcoder, in 1.8 s, before a COPY of 50 MB had ended. That failed once | It now waits for the detection. Other tests cover a COPY that precedes it |
| No test evicted a layer during an outage any more | The state is reachable, since an outage can start between a fold and its eviction. A fail point now orders them |

## What held

- On an idle cluster with a page server of 64 MiB, COPY of 10, 35 and 100 MB took 0.5 to 5.8 s, and the next INSERT at most 0.4 s. A transaction can still exceed the untiered share.
- An unread replication slot on a log of 32 MiB caused no refusal in 50 MB of writes. It was invalidated, as documented.
- An open transaction does not retain the log, because it sends its intents only at its commit.
- A leader of b3081022 with a new page server, and a new leader with a follower and a compute node of b3081022, each took 56 MB through a log of 32 MiB without an error.
- `max_tiering_lag_seconds` of 0, -1, 1.5, a string and 2^40 each give an error that names the setting.
- 27 clients on 8 backends read cold rows at 700 ms of latency: in functions with exception handlers, blocks that hold a contended lock, pipelines and cursors, and with timeouts,
  cancel requests and closed connections. Each insert and update took effect once, and no lock, cold wait or queue entry remained.

## Open

- **The fall from 266 to 69 a second** was not reproduced. The rule cannot give it: the rate is at least 80% of the last second's throughput unless a disk would fill in 2 s, and the log had over 20 MiB free.
  But the allowance is refilled by ticks, which a leader without CPU skips, and it accumulates for only 0.1 s. So a shortage of CPU is the likely cause.
- **A large commit on a full log slows short ones**, since no log is freed until the watermark passes it. In the scenario above they fell from 54 to 9 a second over 8 s, and before the fix to 0 for 3 s.
- So a write still fails if it waits for 20 s for a fold that is that late, such as the first fold of a very large transaction. The transcoder would have to report its progress.
- A load that is sent as column files still fails if one fold takes longer than `retry_timeout_ms`, as [documented](../../docs/guide/loading.md).
- A large transaction fails if it and the short ones since its first intent fill the log.
