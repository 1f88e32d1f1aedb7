# startup_option_is_applied_again

- **Found by:** A model that investigated suspected bugs.
- **Symptom:** An open session became another role of the same name, or was ended.
- **Cause:** Each new backend of a pool resolved and checked the login's startup options again.
- **Fix:** Such a backend starts without them, and gets the values, the role's OID and the superuser flag of the pool's login.
- **Cost:** A new backend's first batch assigns those values. Not measured.
- **Tests:** `tests/sessions/regressions/test_startup_option_is_applied_again.py`.
