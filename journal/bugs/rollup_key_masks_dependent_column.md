# A key of ROLLUP masked a part of another expression

- **Found by** a model that tested reports.
- **Symptom:** with `GROUP BY regions.id, ROLLUP (manager IS NOT NULL)`, `coalesce(manager, 'vacant')` gave `vacant` instead of `Ada` in the subtotal.
- **Cause:** the query server matches keys after binding, when `coalesce` has become a `CASE` on `manager IS NOT NULL`. It refused only the keys that are
  computed from key columns.
- **Fix:** it also refuses a key that is computed from other keys' expressions, or from columns that a grouped primary key determines. The compute node keeps
  both kinds local.
- **Cost:** the query server's own port refuses some such statements that it answered correctly. Matching keys before binding would accept them, and is not
  built.
- **Tests:** `tests/analytics/regressions/test_rollup_key_masks_dependent_column.py`.
