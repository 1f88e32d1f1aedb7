# Scheduling the test suite

A run on 32 cores took 36.6 minutes: 48 s of Clippy, 99 s of compilation with warm dependencies, 140 s of Rust tests and 1,892 s of pytest with
10 workers. The target is 30 minutes.

The guess was a tail: long tiering tests on one worker, and a rolling upgrade of 190-330 s. It was wrong. The tests' durations add up
to 17,903 s, so 10 workers need 1,790 s in any order.

The table is from a simulation of xdist's work stealing on the recorded durations, each varied by up to 15%. It has the median of 21 seeds.
It assumes that a test takes no longer with more workers; that was not measured.

| Workers | Collection order | Tests above 60 s first, spread over the workers |
|---|---|---|
| 10 | 1,820 s | 1,826 s |
| 12 | 1,572 s | 1,534 s |
| 13 | 1,454 s | 1,413 s |

| Change | Gain by itself | Decision |
|---|---|---|
| 13 workers, one for each 2.4 cores | 366 s | Taken |
| The Rust tests beside pytest | 140 s | Taken |
| Long tests first | 0-40 s | Rejected: it needs a list of durations, and would start most fault tests at once |
| Clippy beside pytest | 48 s | Rejected: a lint error would fail the run only at its end |

The estimate is 28 minutes, without the compilation of dependencies.
