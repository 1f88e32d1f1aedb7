# Nested xml lost its declaration

Found by a model that tested old rows through folds, compaction and eviction.

**Symptom.** An `xml` element of an array lost its declaration, and one more newline at each UPDATE.

**Cause.** For a type without an equality operator, any text that parsed was taken as exact.

**Fix.** The parsed value must then have the same bytes. Otherwise its binary image is stored with the text.

**Cost.** Such a value takes about twice the space.

**Test.** `tests/analytics/regressions/test_nested_xml_loses_declaration.py`, which fails on a0916a8.
