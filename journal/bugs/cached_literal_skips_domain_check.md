# cached_literal_skips_domain_check

- **Found by:** A model that tested clients.
- **Symptom:** A recurring unprepared INSERT of `'{DEM}'` into an array of a domain committed although the domain's CHECK had become false.
- **Cause:** Parse analysis runs the literal's input function, and so the constraint. The statement cache kept the resulting constant.
- **Fix:** An analysis with a constant of `timetz`, or of a type that contains a domain, is neither cached nor shared with another session (`literal_inputs.rs`).
  Forbidding that at every call of `domain_in` was rejected: Bind and COPY call it too, so any table with a domain would have lost its cached plans.
- **Cost:** Statements with such literals are analyzed each time.
- **Tests:** `tests/sessions/regressions/test_cached_literal_skips_domain_check.py`. The `timetz` case needs a change of the zone's offset, and has no test.
