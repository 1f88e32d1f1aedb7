# Review of gateway reads

An independent review compared each case with `waterline.enable_gateway_reads = off` on two compute nodes. It found no wrong answer and changed no code.

| Subject | Cases |
|---|---|
| Keys | 9 key types, among them domains, `citext`, `char(n)`, `oid` and a nondeterministic collation, with casts on either side, as literals and as parameters. |
| Stored rows | 148 columns, changed column types, dropped columns, added defaults, a value of 400 kB, and cold rows, in text and binary format. |
| Sessions | 21 scripts: temporary tables, `search_path`, roles, isolation levels, chained blocks, savepoints, own writes, row and table locks, and a deferrable key. |
| Paused node | Another node updates a locked row, locks the table or truncates it. Reads wait or fail as in a backend. |
| PostgreSQL crash | Another node locks the table meanwhile. The sessions end, and a new one reads the committed value. |

`fetch_position_for_read` reaches `Channel::check_held_locks` in both of its branches, so `read_row` needs no call of its own.

One run differed: after a fence, COMMIT of a read-only block failed with 40001 only in the control. The difference vanished once the blocks began 0.5 s after
CREATE TABLE. The likely cause is a confirmed catalog position that was still below the schema position, which a new session counts as a missed change.

## Open

- In both modes, a fenced block that has updated a row still reads its own value just after the pause, although another node has overwritten the row. Its next
  UPDATE fails with 40001, and nothing is lost. After SELECT FOR UPDATE the read itself fails. The cause of the difference is unknown.
- From the code, not tested: a configuration reload does not invalidate a plan. ALTER SYSTEM is unsupported, so this needs a manual edit of a configuration file.
- A network partition was not tested.
