# login_trigger_lacks_client_address

- **Found by:** A model that tested privileges.
- **Symptom:** `inet_client_addr()` was NULL in a login event trigger, so a trigger that restricts a role to one network admitted it from any.
- **Cause:** A pooled backend got the client's identity only with its first batch.
- **Fix:** A backend that starts for a login gets the identity in its startup packet, and drops it if the database has no login trigger.
- **Cost:** None.
- **Tests:** `tests/sessions/regressions/test_login_trigger_lacks_client_address.py`.
