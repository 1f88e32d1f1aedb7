# An orphan row committed despite its foreign key

Found by a model that tested transactions. A BEFORE trigger deleted the row with NEW's key, and one INSERT had that key twice. The
check and the AFTER trigger got the wrong row.

**Cause.** An own version was identified by its command, and one command can write a key twice.

**Fix.** `Origin::Own` also has the number of the write, which is never reused in a transaction. A lock request reports the
command of the write that replaced the version, not that of the newest write.

**Cost.** Three more bytes in each handle. No stored format changes.

**Test.** `tests/transactions/regressions/test_replaced_row_skips_foreign_key.py` fails on a0916a8 and passes now. `tests/transactions/test_row_identity.py`
has a row that a join yields twice.
