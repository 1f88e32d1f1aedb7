# Review of short ranges, insert loops, kept plans and batched BEGIN

An independent review of [block requests](block-requests.md), with stock PostgreSQL as the control. It found no wrong answer and no loss.

## Changes

**A range with few rows needed three requests.** The reader sized its first read by the planner's estimate of rows, but absent keys are read too. For 128 keys with 12 rows it read 32, 64 and 32 keys in
three round trips, where the range scan had needed one. It now reads all keys of the range in one request. The cost is up to 128 lookups instead of 32 under a small LIMIT.

**A Parse replaces the backend's plan again.** Keeping the earlier plan did not remove the slow start that it was built for, and its two measurements lie within the sixfold noise of that comparison. It relied
on a second condition for when two plans are equivalent, in which a mistake would show one session another's literal. Reading found no such mistake, but the change was reverted for lack of a measured gain.

## What matched PostgreSQL

| Path | Cases |
|---|---|
| Short ranges | Extreme, open and reversed bounds of each integer type, a deferrable key, descending scans, `min` and `max`, scrollable cursors with own and remote writes at three isolation levels, rows that another node moves, wide and cold rows |
| Insert loops | A duplicate before, at and after a failed CHECK, exception blocks around and in the loop, the order of notices |
| Changes in WITH | The order of errors, RETURNING and trigger calls, two changes of the same rows, a changed key. A locking subquery locks only the rows that it returns. |
| BEGIN | Four forms with 21 continuations and two sets of defaults, alone and in one batch. Cancel requests and timeouts in a lock wait. Whole transactions in one batch from six conflicting clients on two nodes. |

The tests are `tests/transactions/test_short_range_reads.py` and `tests/sessions/test_batched_begin.py`.

**Wrong guesses.** A whole transaction in one batch might lose its BEGIN in a second attempt, or need another request. It does neither: COMMIT validates the speculation first, and 100 such transactions made 100
pooled requests with `waterline.enable_deferred_begin` on and off. Wide rows might make the points slower than the range, but 120 rows of 256 kB showed no difference beyond the noise of a loaded machine.

**Not tried.** Kills and pauses of nodes during these paths.
