# A read of the past used a later collation or attribute name

- **Found by** a model that tested operations.
- **Symptom.** At a pin, `(location).latitude` returned the longitude after a swap of the names, and a look-up used a later collation.
- **Cause.** Without a rewrite, only the number and the name of each selected column were compared.
- **Fix.** The collation, the base type and the attribute names inside the type are compared too, also in each scanned child. A difference gives 72000. A change between `varchar` and `text`, and a new name that no other attribute had, are accepted.
- **Cost.** One catalog read for each scanned child, at the first plan.
- **Test.** `tests/ddl/regressions/test_past_read_uses_later_column_definition.py`.
