# A review of the fast paths

A model that had written none of them read increments, reservations, deferred commits, speculation and the recovery of layers, and asked
of each which interleaving tells it from stock PostgreSQL. Each fault below was found by reading and then reproduced by its test.

| Fault | Cause | Fix |
|---|---|---|
| After a failed COMMIT AND CHAIN, autocommit writes were acknowledged and not committed | The backend began the next transaction before the gateway knew the outcome, and the gateway reported an idle session | Such a commit is not deferred |
| Two transactions that first updated one row both saw that the other's row was absent | Increment locks are shared, and an absent row is neither locked nor a validated read | An absent row converts the increments |
| The same under FOR UPDATE | The absent key was released before a deferred lock, requested in parallel, was granted | The key is requested again. Its test holds one link. Random delays of 80 ms found it in one run of five; those of 8 ms and a paused page server never did |
| RAISE with 55P03, 57014 or 58030, or a `lock_timeout` under 100 ms, showed an outdated read | The SQLSTATE alone made an error final | RAISE is never final, and a lock timeout validates |
| An update left a stale entry in a function index of format 1 | A missing entry looked like a row that a partial index omits | Builds write a marker; without it the statement fails with 55000 |

`test_atomicity.py` had stopped testing speculation, because its fixture's PREPARE pinned the session.

## Rows before a duplicate

A check before each result row would cost `SELECT f(n) FROM generate_series(...)` a round trip for each row. Instead the rows wait in the
output buffer, and a violation truncates it. A notice still flushes the rows before it.

## FOR KEY SHARE

PostgreSQL follows an update that was made under FOR UPDATE, and ignores any other update that keeps the key.

| Option | Outcome |
|---|---|
| Always follow | Rejected: a sum under FOR KEY SHARE would mix two snapshots where PostgreSQL does not. |
| Store a marker row | Exact, but doubles the writes of every FOR UPDATE followed by UPDATE. Not built. |
| **A bit among the changed columns that row caches receive** | Chosen. It is unknown for wide rows, bulk transactions and old snapshots. |

## Left

`nextval` and `clock_timestamp` ran before a deferred lock was granted, so their order was not that of the lock's holders.
[The remaining caveats](remaining-caveats.md) has that fix, and the one for the unknown cases of FOR KEY SHARE.
