# A migration's target shows parts of transactions

Found by a model that tested the documented caveats.

- **Symptom.** Balances on the target added up to 2,000,072 instead of 2,000,000.
- **Cause.** Lanes committed their shares of a batch separately, and a batch could end inside a transaction.
- **Fix.** One connection applies, and commits only where the source did. `--parallel-apply` has the former behaviour. Refusing readers instead would
  have prevented checks before the cutover.
- **Cost.** By default one backend applies the stream, and each source transaction must fit in the log. With 200,000 orders, a development build and a load
  average of 140 on 32 cores, two backlogs were applied at 6,600 and 7,600 transactions a second, against 24,500 and 24,200 with the option.
- **Tests.** `test_migration_target_shows_partial_transaction.py`.
