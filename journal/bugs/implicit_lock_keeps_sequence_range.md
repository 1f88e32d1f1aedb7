# nextval was out of order under an implicit lock

Found by a model that tested the fixes of sequences and past reads.

**Symptom.** After a LOCK TABLE or FOR UPDATE on one node, an INSERT or a foreign key check on another got the lock and then a lower value.

**Cause.** Only explicit locks renewed the node's range.

**Fix, for table locks.** Renewing the range under every table lock would make each INSERT wait for the log, which is why an earlier fix left it out. Instead, a lock that excludes writers expires the ranges of each node before that node's statements continue, with the values that a failed attempt has kept for its retry. That last part has no test.

**Cost.** DDL can leave a gap in every busy sequence with CACHE 1.

**A failed fix, for foreign key checks.** fc9cdfb counted such a check as a row lock, and the tests passed. It was undone, because it caused a worse bug,
`ended_speculation_overflows_row_queue`. The new range ends the speculation of any function that inserts an order and then its lines. With one hot product and
200 clients, 86% of such calls failed with 40001, and about 470 committed each second instead of 27,000. Expiring all nodes' ranges from the side of the FOR UPDATE holder
was not built: each refund would wait for every compute node, and for a timeout while one is down.

**Final fix.** CACHE 1 has no ranges for nodes any more, and the renewals after locks are deleted. [ordered-sequences.md](../decisions/ordered-sequences.md) has the design and its cost.

**Test.** `tests/transactions/regressions/test_implicit_lock_keeps_sequence_range.py`, which fails on ddf9c8c. Its foreign key cases fail on cd63ffc.
