# A history position vended credentials for a table that had left the grant

Found by a model that tested tiering.

**Symptom.** After `ALTER TABLE ... SET SCHEMA private`, a pinned position gave an analytics user credentials that read the table's newer files.

**Cause.** Grants were matched only at the position, but credentials cover a storage id, which outlives a move, a rename and a DETACH.

**Fix.** The catalog also matches the grants with the current descriptors of the table and its partitions, and answers 403 if one has left them.
Credentials for only the files of the position would be exact, and do not fit in the 2,048 bytes of a session policy.

**Cost.** Such a position is readable only through the query server, which returns nothing newer. Credentials that were vended before the move stay valid until they expire.

**Test.** `tests/analytics/regressions/test_moved_table_stays_granted.py`, which fails on a0916a8.
