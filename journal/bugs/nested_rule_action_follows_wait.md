# A nested rule's action read after a wait

Found by a model that tested the fixes of hot-row queues.

**Symptom.** An INSERT rule forwarded to an UPDATE rule with two actions. The second read what was committed while the first waited.

**Cause.** Only the rules of the action's own command were counted.

**Fix.** The rules of all three commands are.

**Cost.** At most one request for a position. Counted.

**Test.** `tests/transactions/regressions/test_nested_rule_action_follows_wait.py`, which fails on 99d5f002.
