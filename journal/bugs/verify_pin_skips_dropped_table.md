# `verify --pin` did not read a table that was dropped in the same fold

Found by a model that tested operations.

**Symptom.** It passed although the query server failed on a damaged file at that pin.

**Cause.** It read only the tables that exist at the manifest's watermark. Other files got a check of their size.

**Fix.** The [check of bytes](verify_skips_page_copies.md) covers every file that the manifest names, and so every position in it. The checks of keys, counts and indexes
still run at the watermark.

**Cost.** That of the other fix.

**Test.** `tests/operations/regressions/test_verify_pin_skips_dropped_table.py`, which fails on a0916a8.
