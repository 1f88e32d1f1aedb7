# The operators of json skipped invalid escapes

- **Found by** a model that compared the query server with PostgreSQL.
- **Symptom:** on the query server, `body ->> 'a'` returned a value although another string of the `json` value held `\u0000` or an unpaired surrogate.
  PostgreSQL raises an error.
- **Cause:** PostgreSQL decodes every string of the value, and the query server only the keys and the result.
- **Fix:** `->` and `->>` of `json` decode every string of a value that contains `\u`.
- **Cost:** one substring search for each value, and a second pass over those with a match. Not measured.
- **Tests:** `tests/analytics/regressions/test_json_operators_skip_invalid_escapes.py`.
