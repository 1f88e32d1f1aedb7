# Deploying from the docs alone, and stopping a node without failing a commit

**Problem.** Deployment had been tried only on loopback. The trial followed the docs on eight virtual machines of 2 or 4 cores:
the archive, a TLS cluster of three, a `pg_dump` migration of 300,000 orders, five reports in DuckDB, every online change, a
destroyed machine, and recovery in place and from a pin. The machines had no systemd, so the unit's command ran under `setpriv`.
The store was the built-in one. The cluster ran development builds; the release archive ran only `waterline local`.

## Obstacles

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

## The last run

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
