# inlined_literal_skips_domain_check

- **Found by:** A model that tested the clients and connectors.
- **Symptom:** A recurring unprepared INSERT of the result of an SQL function, whose body has a literal of an array of a domain, committed although the CHECK had become false.
- **Cause:** The fix of [cached_literal_skips_domain_check](cached_literal_skips_domain_check.md) searched only the analyzed statement. The planner analyzes a body that it inlines, and the generic plan kept that constant.
- **Fix:** A plan during whose planning `domain_in` or `timetz_in` ran is neither cached for later statements nor shared with another session (`observe_planning`).
- **Cost:** Such statements are planned each time.
- **Tests:** `tests/sessions/regressions/test_inlined_literal_skips_domain_check.py`.
