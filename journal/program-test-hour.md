# An hour of the program test

On 10c3cd80, the seeds up to 259580876 gave 33,033 valid histories, 14 undecided ones and one invalid one. The undecided ones were not examined.

In the invalid one, `259580699-3-7`, a REPEATABLE READ transaction's first statement waits behind a LOCK TABLE, and its snapshot lacks a row that was committed
during that wait. The checker's closest schedule has the row. A reduced replay of the recorded order on stock PostgreSQL lacked it too, so the checker's search
probably misses that schedule. This is not confirmed, and the checker is unchanged.
