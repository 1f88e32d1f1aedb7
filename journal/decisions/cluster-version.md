# Format 4: a cluster version, timestamps and attachments

Every change of a format needed a full stop: the handshake required equal versions, and every writer used its build's version.
Records had no version, so they could not gain a field. Three readers matched intents to commits, each ending in `_ => {}`.

## The commit timestamp

The leader's bytes limit throughput. The sizes are computed from the encoding; only the last option was built.

| Option | Bytes for each commit | |
|---|---|---|
| Microseconds in the record | 8 | |
| A difference from the previous commit | 1 or 2 | |
| Milliseconds, stored when they change | About 0 | A restore to the instant before a `DROP TABLE` could include it |
| Microseconds in the batch's header | 0, and 8 for each batch | Chosen |

The leader's clock when it seals a batch is after the submission and before the acknowledgement of all its commits, so no client can
tell it from an exact time. The time of the batch's first record lacks that property. The driver already read the clock in each step.
Timestamps are not forced to increase: one leader with a clock years ahead would freeze them for years. PostgreSQL's can decrease too.

In total a commit grows by 1 byte, its empty list of attachments, and a batch by 10. The table has the log's counters in
three alternating runs of the standard mix, with 64 clients for 5 s on development builds. The machine was busy, so throughput was not
compared, and a batch had only 3.4 to 4.0 commits. The header's share falls with larger batches, which were not measured.

| Bytes for each commit | cd63ffc | Format 4 |
|---|---|---|
| Records before compression | 283.3, 283.0, 284.8 | 284.7, 284.7, 285.9 |
| Stored batches | 216.2, 215.7, 213.9 | 221.5, 220.6, 218.2 |

## Versions

- **No record leads from format 3 to 4.** The control state of an earlier format decodes as version 4, so no LSN changes.
- **A connection has no encoding of its own.** A caller encodes requests before its handshake ends, and a reply cut down to the
  connection's version would lose fields of the control state. So messages keep their layout, and a later version adds request types.
- **Log nodes refuse a build that is too old; one that is too new checks itself**, against the leader's state. A follower with an
  old disk has an outdated cluster version, and would otherwise refuse the leader that it must catch up from.
- **Segments do not have the cluster version**, since one can span the record that raises it. Batches and checkpoints have it.
- **The command checks the nodes, not the leader.** Compactors send no heartbeat, and a stopped node must count too. A node that is
  rolled back between the check and the record is refused afterwards, and loses nothing. A configuration that omitted a page server
  or a compute node passed the check, so the command now adds the nodes of the layout and the sessions.
- **Tests simulate the later release** with a variable that only development builds read, because CI cannot build a second commit.
  That tests the handshake, the marks on stored data and every refusal. It cannot test a changed layout: the first release with
  one must add the encoding of version 4, and test it against a stored cluster.

A release whose lowest version is above 4 would refuse to lead a cluster of version 4. Before raising that bound, add an upgrade
for stopped clusters, or formats 1 to 4 would no longer open.

`tests/upgrade/test_rolling_upgrade.py` restarts 15 nodes twice, for a rollback and an upgrade, under the fault test's clients. In one run of a development build on
a busy machine, the longest pause in commits was 0.76 s.
