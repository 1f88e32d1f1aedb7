# Races in the cluster tests

`test_an_empty_node_catches_up_from_a_checkpoint` failed a full run: a log node deleted a segment between the listing of its directory and `stat`.
A model then read `tests/*.py` and the harness for similar races. It found those below in the code, and saw none of them fail.

| Race | Change |
|---|---|
| A file, a directory, a thread in `/proc` or a backend disappears between the listing and the read. | `read_live_files` lists again. The test of secrets skips a process that has exited. |
| The compactor counts a job after publishing it, so `tier --compact` can return first. | Three tests wait for the same count. |
| The status has no leader and no `commit_lsn` during an election. | Tests that only need the value wait for it. |
| A replica may not have replayed a commit when the test reads its log or damages its layers. | Two tests wait for the replay. |
| A closed session stays in `pg_stat_activity` into the next test. | That test first waits for its end. |
| Timeouts of 1 to 2 s also covered a backend's start, or an expression on the reference server. | They are 4 to 60 s. |

These time limits are unchanged, because each is what its test checks. A long stall of the machine can exceed them.

| Test | Limit |
|---|---|
| `test_lock_timeout_is_not_repeated_by_another_attempt` | 0.75 s beyond `lock_timeout`, less than the 1 s of a speculative wait |
| `test_retry_of_a_refused_block_waits_without_a_backend` | 0.4 s, less than the shortest delay of a retry |
| `test_command_purges_the_layer_files_of_page_servers` | 5 s, less than the retry interval of the page servers' own purge |
