# Client connections in the gateway

## Problem

A pool of backends needs the gateway to own the client's connection. Authentication had to stay as strict, a login had to cost no
process, and monitoring had to keep describing clients.

## Authentication

| Option | Result |
|---|---|
| Relay SCRAM to a new backend | Not built: a process for each login. |
| Check the proof in the gateway, and log in to backends with the client's key | Not built: a session could get no new backend after a change of password. |
| Check the proof in the gateway, and let PostgreSQL trust the gateway's process id (chosen) | File permissions alone would let dblink in, since backends run as the socket's owner. |

The roles are read by a process that answers inside the authentication hook and exits. It opens no database, so it cannot block
DROP DATABASE, as a permanent connection would.

One run each with 14,000 Python clients, in a development build at a load average above 100. The descriptor limit of 20,000 did
not allow 20,000 clients.

| | Resident MiB: before, connected, after one prepared query each | Gateway CPU for the logins | Catalog reads and backends for them |
|---|---|---|---|
| TCP | 111, 192, 201 | 2.7 s | 1 and 1 |
| TLS | 123, 309, 309 | 14.7 s | 1 and 1 |

## Monitoring

Writing the session's number into the status entry's pid would have made the views right with no wrapper. It was rejected because
deadlock and crash reports find a statement's text by the real pid. The number is stored in the unused end of the entry's client
address instead, under the entry's change counter, so a snapshot cannot pair one session with another's query.

## What passed between sessions

Found by reading the first pool, and each now a script in `tests/sessions/test_session_isolation.py`:

- A seed from `set_config('seed', ..., true)`. PostgreSQL restores the parameter but not the generator.
- Constants in shared plans: under `bytea_output` or `extra_float_digits`, and from an IMMUTABLE function that reads a tenant
  setting or `current_user`. Invalidating after every folded function would make honest ones replan at each change of client, so
  `current_setting` is wrapped to see whether it ran. `current_user` has no hook, so any folded user function makes plans depend on
  the role. The cost of that for applications that switch roles was not measured.
- Types of PL/pgSQL variables, resolved under another `search_path`. Pinning was tried first for the compiler's settings. It protects
  later sessions, but the pinned one still got functions that others had compiled.
- The defaults of a later ALTER ROLE, and a later login trigger, through a backend that started for an older session.

Found by random protocol messages, compared with stock PostgreSQL:

- EXECUTE of a statement that was prepared on another backend returned pointers as integers. The rebuilt result descriptor lacked
  the by-value flag, which only that path uses.
- A client that closed its sending side left a backend with a closed socket in the pool. It served mailbox batches normally, and
  exited under the first session that streamed.

The generator also crashed stock PostgreSQL 18.6, with an Execute of the unnamed portal after a failed simple query in a
transaction. It no longer sends that.

The unnamed statement is not exact after an error. Tracking which Parse was skipped needs a record of every message of a streamed
batch, and the difference is an error for a statement that the client had tried to replace.

## PostgreSQL's suites

Both ran on one compute node of the previous release and of the pooled build, with `backend_pool_size = 2`. Beside the pooled
regression run, a client with the same startup parameters and other settings kept taking backends. The suites were newer than 18.6,
and seven regression scripts end with a lost connection on the stock server too.

| Suite | No new difference | The rest |
|---|---|---|
| Regression, 235 scripts | 224 | 10 from `ctid` values and the new refusals of catalog edits and saved `ctid`s; 1 from the order of REINDEX notices |
| Isolation, 136 specifications | 130 identical | 2 with other `ctid`s or OIDs; 1 refused catalog edit; 1 earlier notice; 1 where a type change now waits; `deadlock-hard` |

`deadlock-hard` differed in 2 of 7 pooled runs. In the one that was read, another session of the cycle got 40P01. The previous
release ran it once, and matched.

## The full-size protocol tests

The random sessions pass with 300,000 exchanges. The malformed sessions fail at full size, on two differences that are not fixed:

- A Flush with a body at the start of a batch is ignored, where PostgreSQL reports 08P01.
- With that fixed in a trial: a truncated Parse inside COPY, followed by the end of the input, gets 08006 instead of 08P01.

Both have since been fixed, and `test_malformed_message` has them. The malformed sessions now pass at full size (one run of 10,000).
