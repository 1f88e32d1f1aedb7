# Deploying from the docs alone, and stopping a node without failing a commit

**Problem.** Deployment had been tried only on loopback. Two trials followed the docs on virtual machines of 2 or 4 cores.

| | First trial | Second trial |
|---|---|---|
| Programs | Development builds | The archive from `cargo xtask archive`, after a rehearsal with a development build |
| Object store | The built-in one | MinIO over TLS with a private authority, and a writer key with only the documented permissions |
| Supervisor | The unit's command under `setpriv` | Both example units, unchanged, under systemd 252 as process 1 of a PID namespace |

## The second trial

The archive of 7ca4a53, on three database machines, a spare, and one for MinIO, the source database and the clients.

| Step | Result |
|---|---|
| `config create`, `systemctl enable --now` | Healthy at the first `status`, about 6 s later |
| `pg_dump` of 500,000 orders, with roles, two extensions, an enum, a trigger, partitions, a materialized view and a policy | Restored in 14 s. The checksums of eight tables equal the source's |
| The five reports in DuckDB, with vended credentials | They ran; the first row of the first was compared with the source's |
| A machine destroyed under 300 transactions a second, and replaced under its name | None of 20,998 transactions failed, on a compute node that survived. Healthy 9 s after the setup began |
| A fourth machine with a log node and a page server: added and restarted under load, then removed | None of 17,956 transactions failed |
| Every data directory deleted, then `restore` in place | The checksums from before the loss |
| `restore --from --pin` into another prefix | The checksums from before a `DELETE` that followed the pin. `verify` passed, and DuckDB counted the same rows as PostgreSQL |

The rehearsal met the obstacles below. The run on the archive used the corrected order of steps. The changes to the programs came
afterwards, and were checked on one machine by the tests in `test_cli.py` and `test_deployment.py`.

| What happened | Cause | Fix |
|---|---|---|
| No page server started, after three machines had been set up | The steps never mentioned a store with a private authority, and none of them contacted the bucket | A table of stores, and `waterline files` as a check before step 2 |
| DuckDB refused the store's certificate | `client-bundle.pem` was written before `object_store.ca_certificate` was set | `config check` warns of it |
| A script could not "wait for a healthy status" | `status` exits with 0 whatever it finds | `status --wait` |
| The trial restore of the schema reported a missing role | A policy names a role, even with `--no-owner --no-privileges` | The roles are copied first |
| `restore` refused: "log-2 is running" | With nobody to hand over to, `systemctl stop` took 15 to 30 s | Documented. A shorter timeout would cut real hand-overs |
| "Commit LSN 18695, watermark LSN 4294986051" looked like corruption | The first is the last commit, not the end of the log | Reworded |
| Each `psql` took 10 s while the first host was down | libpq tries the hosts in order | Documented. A random order would break a parallel `pg_dump` |
| The archive took 80 CPU-minutes, about 60 of them in a silent link | Thin LTO over DataFusion. It also linked the simulator and the benchmark client | Only the product is built; the time is documented. The gain from LTO was not measured |

A review afterwards found that `connect adbc` always named the first query server, even one that was down.

## Obstacles of the first trial

It migrated 300,000 orders, and made every online change.

| What happened | Cause | Fix |
|---|---|---|
| No page server started | The built-in store's certificate needed `SSL_CERT_FILE`, which neither the unit nor `verify` had | `object_store.ca_certificate` |
| The log was unreadable: 7 nodes in one stream, and a line for every failed certificate check | | Each line names its node |
| `pg_restore` looked for `/etc/waterline/tls/shop` | The docs cut the URL at its last slash, which with TLS is in `sslrootcert` | `connect postgres` prints a libpq service. It also keeps the password off command lines, and out of `status` |
| `pg_dumpall` was version 15 | The archive did not link it | Linked |
| `status` said "writes wait" on a healthy cluster | A log node that is not yet added hears from no member | Its own message |
| A second `log add` began while the first node had copied 84 of 8,640 records | The command returned at the membership's commit | It waits for confirmation |
| After a restore, no log node could open its directory | Root had run the command | The files get the configuration's owner |
| DuckDB could not read a store with another authority than the cluster's, as S3 has | Its one `ca_cert_file` serves both the catalog and the store | `client-bundle.pem`; reproduced and checked on loopback |
| `status \| head -1` printed a panic | | A quiet exit |
| The checker failed with `XX000 RefCell already borrowed` | See below | |

## An error for a commit that may have succeeded

Stopping a compute node sent PostgreSQL SIGQUIT. Its handler writes a warning to the client. During a speculative statement
that write went through the hook that holds messages back, which asked the storage transaction for its state while the
interrupted code was using it. The panic became an ERROR, raised inside the signal handler, so a client that was waiting for
its commit was told that it had failed. The fault test never saw this because it uses SIGKILL. The hook now passes the
handler's message straight on.

## A rolling restart

`hand-over` worked for one node, but the unit restarts a whole machine, and it answered "can be stopped" for a compute node
that had clients.

| Option | Result |
|---|---|
| Document a `hand-over` for each of seven nodes | No failed commit on the storage roles, but easy to forget, and compute nodes cut commits |
| PostgreSQL's smart shutdown alone | A pool never disconnects, so it ends in the same cut |
| **SIGTERM hands over; a compute node does a smart shutdown, then sets `idle_session_timeout = 1ms`** | Chosen. PostgreSQL itself closes each session between two transactions. A machine stops in 6 to 10 s |

## Online changes in the first trial

In 150 s under the checker: a page server, a compute node and a compactor were added and one of each removed, the log went from
three nodes to five, one was replaced, and six machines restarted in turn.

| Client | Result |
|---|---|
| The checker | 20,795 committed transfers and no broken promise. 3 had an unknown outcome. They were not traced, but no backend was cut: every stop ended before the 15 s limit. The client counts a statement sent on a closed connection as unknown |
| `pgbench`, 16 connections to the machine that restarted last, ending before it did | 22,658 transactions, none failed |
| `pgbench -C` over three hosts | 4,640 transactions, none failed. 3 connection attempts were reset as PostgreSQL exited; the run before had none in 9,364 |

In the run before, 8 connections that stayed on a restarting node all got 57P05 at `BEGIN`. Its checker died because the trial
rewrote the configuration in place while the checker read it.

## PostgreSQL under root

With its files under a directory of mode 0700, PostgreSQL ran as `nobody` with `CAP_DAC_READ_SEARCH`, so a database superuser
could read any file, the cluster's secrets included. Refusing to start would break the demo in `/root`. An ACL would change the
user's home. A mount namespace that shows only the installation and the node's directory needs neither.
