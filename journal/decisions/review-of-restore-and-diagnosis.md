# Review of restores to a time, diagnosis across nodes and the probe of compute nodes

An independent attempt, by reading and on local clusters of an overloaded machine. Nothing was timed.

## Found and fixed

- [DDL on the cluster views broke `pg_dump` on nodes of the previous release](../bugs/ddl_on_cluster_views_breaks_old_nodes.md).
- [With TLS, commands sent the peer password in clear text on request](../bugs/peer_password_in_clear_text.md).
- [A restore of the last watermark completed an interrupted restore of an earlier position](../bugs/restore_completes_an_earlier_position.md).
- [Other nodes reported a row wait before the waiter's own node](../bugs/own_node_reports_row_wait_late.md). The full test suite found this one.
- A malformed time got only the parser's message, such as `unparsed input " CET" remains`. The error now names the expected form.

## Held

| Area | Attempt |
|---|---|
| `--at-time` | A time among back-to-back commits; one after updates and deletes of cold rows and before a rewrite and a `TRUNCATE`. All three engines agree with the source. 18 malformed or extreme times are refused, and so is a cluster that is not finalized |
| Resumed copy | Killed before the member registry, again before the manifest with another position, and completed with a third. Killed after the manifest: another time is refused |
| Privileges | Another role's query and address are hidden, and its signal is refused. `SECURITY DEFINER`; a database owner's `role`, `search_path`, encoding, date style and time zone; a database named `host=x dbname=y` |
| A paused node | Each call warns after 3 s, and `statement_timeout` ends it sooner. The node's open transaction fails with 40001, and its earlier commits stay |
| A node of b3081022 | It is listed, and its session is terminated. A blocker there is 0, with a warning |
| The probe | With a session timeout of an hour, a blocker that is paused for 3 s commits, and a killed one is fenced (`test_dead_compute_probe.py`) |
| Upgrade | `test_release_upgrade.py` passes in the order `storage_first`, in which b3081022 reads this build's manifests after the rollback |

## Left as it is

- A copy of a position before its fold's last commit has no commit timestamp until its own first commit. A future time is then refused as too old.
- A role that the caller's transaction has created but not committed gets no rows from the cluster views, only warnings.

Not tried: a copy between two sources, files above 5 GiB, the probe behind a proxy or of a node of b3081022, and several machines.
