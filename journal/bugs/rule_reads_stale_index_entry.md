# An index scan in a rule returned a row that failed its condition

Found by a model that tested transactions. The first action of a rule waited for a concurrent update. The second then followed the
snapshot's index entry to the first one's row.

**Cause.** The actions share a position but see each other's writes. The own write had replaced a version that is newer than that
position, so the entries and the row disagreed. The scan could also miss the row, or report a corrupt index after a delete.

**Fix.** The scan finds the own rows by the entries at a newer position: see [the lost row](rule_deletes_unarchived_row.md). An
entry whose row an own insert has hidden is skipped. Rechecking the index condition was rejected, because it leaves the missed row.
PostgreSQL shows both the old and the own version there, which a table that is stored by key cannot.

**Cost.** Such a scan reads its range of the index twice.

**Test.** `tests/indexes/regressions/test_rule_reads_stale_index_entry.py` fails on a0916a8 and passes now. `tests/transactions/test_row_identity.py`
has the missed row, the delete and the insert.
