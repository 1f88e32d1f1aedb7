# Leads that have no test

Models that tested the core, the connectors and the operator's tools reported these beside their finds. None is confirmed as a broken promise.

| Lead | Evidence |
|---|---|
| A contended UPDATE of 27,000 rows took 156 s without faults, and a DELETE of 9,000 rows 175 s | Seen in the check of the promises, on a development build at a load average of up to 260. Untraced |
| Compute nodes without a fault were fenced three times, which failed 93 transactions | The same runs. Starvation is likely and unproven |
| A configuration file that a node cannot read revokes no token | No bug, by reading `revoke_absent_tokens`; not run. The node cannot know which tokens the file has, and revoking all would turn a missing file into an outage. It keeps the previous values, logs a warning and sets `waterline_config_invalid`, as docs/operations/operations.md says of an invalid file |
| A resumable index build delays the collection of every table's files, which `waterline purge` does not mention | An omission in that message and in docs/internals/tiering.md, which name only pins and scans; read, not run. The job has a lease, which collection must not pass. An idle job ends after `max_purge_delay_seconds` |

## Corrections of the external checker

The checker of the promises that is kept outside this repository needs three, or it reports false violations.

- A register's versions must continue across phases. Otherwise it reports `stale_definition` and `value_returned_twice`.
- A `get_changes` call that cannot advance its slot returns its changes with a warning, and the next call may repeat them.
- A slot is invalidated only at the first truncation after an outage, so the check must wait for that.
