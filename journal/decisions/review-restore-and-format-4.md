# Review of the tests that the member registry and format 4 changed

A model that wrote none of 72c8e6e, f34bd89, f8b7dbe, 71c02b4 and ce4cdf5 compared each changed test with its predecessor.

| Test | Finding |
|---|---|
| `test_fenced_cluster_reads`, `test_fenced_cluster_collects` | Weaker. The old log had no leader, so it could neither write nor raise its retention floor, whatever its readers did. Each has a new case with a leader |
| `test_restored_pin_keeps_detached_partition` | Weaker. A copy stores corrected descriptors, so nothing tested the readers' correction after a restore in place. A stored cluster that cd63ffc restored does again |
| `test_replaced_cluster_acknowledges_commits` | Three deleted cases varied which nodes saw the removed marker. The remaining one, in which none reaches the bucket, is stricter and lost its `xfail` |
| `test_replaced_cluster_resumes_and_commits`, `test_replaced_cluster_resumes_and_reads` | The same assertions, on the only state that a restore now permits: a paused leader without its followers |
| `test_replaced_log_starts_slowly_and_commits` | As strict. All three disks return |
| `test_cluster_identity` | As strict. The fence comes from a backup's prefix, and a commit after a restart of the source replaces a count of markers |
| `test_override_at_upgrade_accepts_diverged_log` | Stricter. It was skipped, and now requires the fence |
| `test_upgrade_refuses_log_after_old_override` | The same assertions, no longer skipped. The start's timeout grew from 20 s to 60 s; the bug was a permanent refusal |
| `test_upgraded_cluster_serves_foreign_prefix` | The same assertions, no longer skipped. The other cluster of format 2 is now stopped instead of idle |
| `test_override_misses_late_fold`, `test_override_accepts_diverged_log`, the Rust tests | Only moved functions and new parameters |

The review also ran the simulator's tests. `taking_sequence_values_from_a_deposed_log_leader_is_caught` failed: none of its 200 seeds caught
the planted fault, with or without the registry's fixes. It probably needs a directed partition, like `expose_deposed_owner`.
