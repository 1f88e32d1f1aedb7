# An hour of the program test

On 10c3cd80, the seeds up to 259580876 gave 33,033 valid histories, 14 undecided ones and one invalid one. All 15 were later rebuilt from their reports and
seeds, and stock PostgreSQL gave every reply of each under some schedule.

## The invalid history

The checker was wrong. In `259580699-3-7`, a REPEATABLE READ transaction's first statement takes its snapshot and then queues behind a LOCK TABLE that is itself
waiting. No breakpoint lies between a snapshot and a table lock, so the schedule needs two waiters, and the search allowed one.

If that limit has cut a schedule and none was found, a further search now runs without it, for half the timeout. Waiters race when they wake, so it can only
change the outcome to valid. With it this history is valid. `test_checker_decides_snapshots_of_two_table_lock_waiters` has a small history with two waiters, and
a stale read that stays invalid.

## The undecided histories

With the further search and a timeout of 180 s, the checker found eight valid, and six stayed undecided. In the two of those that were read, a REPEATABLE READ
snapshot has to precede a commit whose reply came earlier, while the search follows the order of the replies.

A separate script used the checker's transitions and comparisons in another order. It started each request as early and committed it as late as real time
allows, and then changed these times at random near the first difference. It found a schedule for all 14: for six in the first execution, and for the hardest
in 1,988 executions and 84 s. It cannot prove a history invalid, and is not part of the checker.
