# Fewer waits in the backend

**Problem.** A backend's cost per transaction follows the number of times that it sleeps. A profile of the standard mix in
function form was otherwise flat: 37% PostgreSQL, 28% kernel (half of it `finish_task_switch`), 25% the extension and 8% libc,
with no function of ours above 1%.

**Method.** The standard mix on 200,000 orders, 8 clients, development build, one compute node in use. Sleeps are the backends'
voluntary context switches over 3 s, divided by the log records of that time. One of them is the wait for the client's next
message. The 32-core machine had a load average of 100 to 200 from other work, so only the sleeps are reliable, and the
rates are good for nothing but the ratios of adjacent runs.

| Function form, three alternating runs | Sleeps per transaction | Transactions per second |
|---|---|---|
| Lock and read in one request, deferred insert checks, one position per message, row cache | 8.8, 7.9, 7.5 | 688, 572, 776 |
| and speculation | 5.0, 4.5, 4.2 | 784, 885, 1,056 |
| Without speculation, with `poll` before `read` (a later build and cluster) | 5.9, 4.6, 4.3 | 618, 700, 663 |
| Both | 3.3, 2.7, 2.4 | 913, 929, 1,434 |

The interactive form went from 16.6 to 10.7 sleeps with `poll`, in one run each. The steps in the first row were built together,
and were not measured separately.

## Speculation

To run a statement again after an error, PostgreSQL's state has to be rolled back, so the attempt needs a subtransaction and an
executor of its own. Output is held back by replacing the protocol's `putmessage`, which covers rows and notices alike. A
buffering destination receiver was rejected: it misses notices, and formats rows only after the commit, when that may still fail.
Storage commits inside ExecutorRun, because a failure at PostgreSQL's commit is too late to retry.

The first version consumed sequence values in discarded attempts, so a new table's first `serial` was often 2. Gaps are
allowed, but PostgreSQL's regression tests rely on their absence, and so will applications' fixtures. A retry now gets the same values.

## The wake-up that did nothing

Speculation should have left about two sleeps, and the count was twice that. A reader blocked on a Unix stream socket shares
its wait queue with writers, so it is woken when the gateway consumes its request, finds no input and sleeps again. `poll`
filters wake-ups by event, which is worth one more system call.

Speculation inside transactions and the reuse of executors are in `backend-cpu.md`.

## COPY

COPY of 224,014 orders with two indexes took 3.2, 2.7 and 3.2 s, against 1.8, 0.8 and 1.5 s into a temporary heap table, on the
same loaded machine. A quarter of the backend's time was searching the write set's B-tree. Keeping each key's first 8 bytes in
the tree's nodes, and skipping the search for increasing keys, gave no measurable gain (1,402, 1,788 and 1,220 ms of backend CPU
time against 1,446, 1,259 and 1,376), so it was not kept. An arena that is sorted once did help; see
[bulk writes](bulk-writes.md).
