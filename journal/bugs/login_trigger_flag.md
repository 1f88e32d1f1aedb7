# A login trigger did not fire on another node

- **Found by** a model that tested DDL.
- **Symptom.** A trigger that was dropped and created again never fired on a node that had seen a login in between.
- **Cause.** That login cleared `dathasloginevt` in place on its own node, and the next CREATE found it still set on the other.
- **Fix.** A node sets the flag whenever it applies or loads the row of a login trigger.
- **Cost.** None.
- **Test.** `tests/sessions/regressions/test_login_trigger_flag.py`.
