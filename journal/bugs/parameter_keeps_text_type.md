# A parameter still got two types

Found by a model that tested the fixes of the query server.

**Symptom.** `id = $1 OR id::text LIKE concat('%', $1)` with `'07'` gave 1 row for 10.

**Cause.** The [first fix](parameter_used_twice.md) cast a parameter only where two recorded types differed, and a use that asks for no type records none. A comparison with
`varchar` recorded that type instead of `text`, and windows were not last in the order of analysis.

**Fix.** Every parameter with several uses gets the type of the first. A trial that fails after it has inferred a type is repeated with it, up to 8 times.

**Cost.** None beyond those trials.

**Test.** `tests/analytics/regressions/test_parameter_keeps_text_type.py`, which fails on a0916a8.
