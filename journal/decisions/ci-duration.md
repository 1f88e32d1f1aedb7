# Shortening CI

A run took 42 minutes on 32 cores, of which pytest took about 30 with 14 workers and about 1,860 clusters. The target is 25 minutes with warm caches,
without weakening a test. No phase had been timed. Apart from the result, the figures are from a development build on a machine that others kept busy.

## Result

On 3cd3a5e3, with warm caches and an otherwise idle 32-core machine, `.ci/run` took 24 minutes 56 seconds: 48 s for the build and the linters, and 1,446 s for pytest, with the Rust tests' 650 s beside it.
That leaves no margin for new tests. The run used 679 core-minutes, 45% of them in the kernel, so more workers cannot gain much. In an earlier run, `test_faults.py` took a fifth of the tests' CPU time and `test_rolling_upgrade.py` 6%.

## Where the time went

- A sample of 98 files took 4,834 s and 5,509 CPU seconds, clusters included. Fixtures took 23% of the wall time.
- A default cluster's start and stop took 6.3 to 7.2 CPU seconds. PostgreSQL took 42% of that, mostly in `initdb`. Much of the rest was our own tooling:
  `local start` fetched 13 full reports every 25 ms, and `local stop` read all of `/proc` once for each generation of each node's processes.
- Each DuckDB connection hashed its three extensions to check their signatures.
- The fault tests' closed-loop clients take 1.7 to 3.5 cores for 70 to 290 s each. No part of that profile stands out: the proxies and the clients, both in Python, are 28%.

## Changes

| Change | Gain by itself |
|---|---|
| `local start` polls one pending node, `local stop` reads `/proc` once for each stage, and the bootstrap gets little shared memory | Start and stop: 7.2 / 6.3 / 6.3 CPU seconds became 6.3 / 5.3 / 5.8; 3.6 / 3.7 / 3.4 s became 3.2 / 3.1 / 3.1 |
| A template cache replaces `initdb` and the bootstrap script | Those became 3.5 / 3.3 / 3.1 CPU seconds and 1.8 / 2.0 / 1.9 s |
| DuckDB checks the signatures once in each process | Loading the extensions: 0.5 CPU seconds became 0.005 |
| The ADBC driver gets two threads, since its cost was in closing a connection | A query on a new connection: 53 / 55 ms of the client's CPU time became 26 / 27 |
| Stock servers use the template cache | One `initdb` each; not timed |
| CI works in a directory that persists, with `target/` and `.tools/` | The dependencies' build and the tools' installation |
| Clippy beside the build, the Rust tests beside pytest | Their durations |
| 20 workers instead of 14 | The tests wait more than they compute, at about 1.1 cores for a worker |

The template is taken after the bootstrap script, so it must hold no secret. The password therefore moved into a second script, and both run with settings that
depend on no node. The cache is off by default, since nothing deletes an old build's template. `initdb` used to hide that nodes report ready slightly before every
shard has an owner and the singleton roles are active, so the harness now waits for that. It uses the cache only for the first
start of a cluster, so tests of restarts keep the default path and its timing.

CI copies the checkout by content and does not share a target directory between clones. Cargo compares modification times, and its fingerprints hold the absolute paths of
the tools. A copy at a fixed path gives changed files a new time, so no stale artifact can pass.

Each worker has its own session. With Linux's autogroups, all workers together had the CPU share of one node.

Four files that allow a delay of only a second or two run last, as the load falls. Reserving cores for them would cost an eighth of the machine. With these changes, 160 random
regression files (645 passing tests) had no failure at load averages of 220 to 510. They took 4,353 s and 4,427 CPU seconds on six shared cores, which overstates both: one
test took 49 s there and 18 s elsewhere. One other test failed, because it replaced a running cluster's configuration file without a rename.

`tests/costs.csv` began with these samples, and with estimates for `test_faults.py` and `test_rolling_upgrade.py`.

## Rejected

| Option | Why |
|---|---|
| Longest files first | `test_faults.py` alone is longer than the run, and its 19 tests at once would need twice the machine. Each file's tests are spread over the run instead, and the long ones end early |
| Clippy beside pytest | A compiler takes every core, and tests have timeouts. Beside the build it fills the cores that the last crates leave idle |
| No transparent huge pages in tests | Page faults were 36% of a start, but without huge pages it took 3.1 / 3.3 / 3.1 CPU seconds, against 3.5 / 3.3 / 3.1 |
| Less idle CPU time | An idle cluster's 0.3 cores are spread over the timers of 30 threads, none above 13%. Slower timers would change the failover times that the tests check |
| One cluster for many files; starting behind the proxies | At 3.3 CPU seconds for a start, they would save about 1,000 and 300 CPU seconds (computed). The first lets a file see the roles, logs and metrics of others |
