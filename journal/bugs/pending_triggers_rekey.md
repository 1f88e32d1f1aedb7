# DDL that moves rows lost pending triggers and saved ctids

- **Found by** a model that tested DDL.
- **Symptom.** COMMIT failed with XX000, RENAME VALUE with 55006, and a DELETE by `ctid` deleted nothing.
- **Cause.** Row handles named the old storage, and `cluster_rel` refuses a table with pending triggers.
- **Fix.** `relocation.rs` gives each handle of the old storage a successor in the new one, which a rollback to a savepoint
  removes. A rewrite with pending triggers swaps the storage without `cluster_rel`. A table that an open cursor or loop is
  scanning is still refused with 55006.
- **Cost.** The move holds a copy of the table's handles in memory, if triggers are pending or `ctid` was used.
- **Test.** `tests/ddl/regressions/test_pending_triggers_rekey.py`.
