# `verify` passed a file on which look-ups failed

Found by a model that tested operations.

**Symptom.** Damage in the page copies of a compacted file gave XX001 on reads by key, and `verify` exited with 0.

**Cause.** It only scanned the rows, which reads the Parquet chunks.

**Fix.** It first checks the [checksum of each whole file](damaged_pack_copy.md), and of the catalog's copy of a packed one. For a file without one it checks every
page, page copy, dictionary, index and filter. `verification_finds_any_damaged_byte` flips each byte of each kind of file.

**Cost.** `verify` reads the files twice.

**Test.** `tests/operations/regressions/test_verify_skips_page_copies.py`, which fails on a0916a8.
