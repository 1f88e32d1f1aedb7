# A login trigger's application_name was not reported

- **Mechanism:** `application_name` as session state (`compute/src/pool/manager.rs`, `compute/src/session/mod.rs`).
- **Symptom:** After a login trigger had set `application_name`, the client's ParameterStatus had the name of its startup packet.
- **Cause:** The gateway replaced the value in every such message of the greeting.
- **Fix:** A pinned login, which has a backend of its own, keeps that backend's greeting.
- **Regression:** Yes, from 09e24d23. No release has it.
- **Test:** `test_login_trigger_changes_the_name` in `tests/sessions/test_application_names.py`.
