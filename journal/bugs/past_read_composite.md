# A read of the past returned another attribute of a composite

- **Found by** a model that tested DDL.
- **Symptom.** `(price).amount` was the old discount.
- **Cause.** The check of the old storage's format compared type OIDs and enum labels, but not the attributes of nested composite
  types.
- **Fix.** It compares those too, so the read fails with 72000.
- **Cost.** By count, one catalog read for each composite type of such a read.
- **Test.** `tests/transactions/regressions/test_past_read_composite.py`.
