# A function sent notices after a duplicate key

A documented difference from PostgreSQL. A function inserted a duplicate, reported success with RAISE NOTICE, and only then failed.

**Cause.** Insert checks are deferred until the next read, lock or result row.

**Fix.** A PL/pgSQL plugin runs the pending checks before a RAISE that the client will see. Holding notices in the output buffer
was rejected, because it would delay progress reports.

**Cost.** One round trip for such a RAISE after an insert, and one call for each PL/pgSQL statement. Not measured. Another plugin,
such as a debugger, replaces this one.

**Test.** `tests/transactions/regressions/test_notice_after_duplicate.py` fails on a0916a8 and passes now.
