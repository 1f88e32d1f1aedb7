# rule_action_follows_wait

- **Found by:** A model that compared an attempt at [rule_action_misses_old_version](rule_action_misses_old_version.md) with stock PostgreSQL.
- **Symptom:** An INSERT waited for a key, a conflicting row or a foreign key's parent. The next action of its rule read what was committed during that wait.
- **Cause:** The queries of a rewritten statement share a snapshot, which got its position at its first read. [The earlier fix](first_read_follows_wait.md) looks only at the running query's plan.
- **Fix:** A query gets its position at its start if it does not set the command tag, or if its target's rules make several queries of its command.
- **Failed first:** Doing so after a hand-over failed the speculation of a function that updates a hot row and then inserts into a table with a rule.
- **Cost:** One request for a position, unless the statement speculates or has a recent one. Each write looks up its target in the relation cache. Not measured.
- **Replaced** by [wait epochs](../decisions/wait-epochs.md), which cover a shared snapshot at no cost.
- **Test:** `tests/transactions/regressions/test_rule_action_follows_wait.py`. Its cases pass on stock PostgreSQL too.
