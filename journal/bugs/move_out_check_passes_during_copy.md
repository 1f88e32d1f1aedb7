# The guide's check for moving out passes during the first copy

Found by a model that tested applications.

- **Symptom.** The documented query returned true while the subscriber had 0 of 1,000 rows.
- **Cause.** It read only the main slot, which the subscriber confirms while other workers copy.
- **Fix.** The guide adds a query of `pg_subscription_rel`, and names what no publication has.
- **Cost.** None.
- **Tests.** `test_move_out_check_passes_during_copy.py`.
