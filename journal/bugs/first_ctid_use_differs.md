# A trigger's `ctid <> NEW.ctid` deleted the new row

Found by a model that tested transactions. In the first such transaction of each backend, an AFTER INSERT trigger that removes
duplicates also removed the inserted row.

**Cause.** A switch, set when a backend first planned a query with `ctid`, gave each version one identifier from then on. NEW's
identifier was older than the switch, and `=` compared identifiers.

**Fix.** A version is its table, key and origin. The first of its identifiers that SQL sees in a transaction is canonical, and the
functions of type `tid`, including output and hashing, replace their arguments with canonical ones. The switch now lasts one
transaction and changes no result.

**Cost.** One hash look-up for each `tid` argument. Not measured.

**Test.** `tests/transactions/regressions/test_first_ctid_use_differs.py` fails on a0916a8 and passes now. `tests/transactions/test_row_identity.py` also
compares the text of `NEW.ctid`, and scans for it in an array.
