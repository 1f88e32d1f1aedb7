# An UPDATE after SKIP LOCKED undid another commit

Found by a model that tested transactions. SKIP LOCKED passed a locked row whose primary key had changed. A later UPDATE then
started from the row's old contents.

**Cause.** `lock_row` created a handle with the new version's key and origin and the old version's contents. Once a `ctid` had
been read, that handle stood for the new version.

**Fix.** `lock_newest_version` returns a version only when it holds its lock, with the origin and contents from one reply. No
other outcome creates a handle.

**Cost.** None.

**Test.** `tests/transactions/regressions/test_skipped_moved_row_loses_update.py` fails on a0916a8 and passes now.
