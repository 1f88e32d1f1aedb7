# Two overlapping `pin create` commands with one name both succeeded

- **Found by** a model that tested operations.
- **Symptom:** they printed different positions, and only the later one was pinned.
- **Cause:** the command checked the name before it waited for a fold, and the log let a pin be replaced.
- **Fix:** the record is conditional on the version of the pins in a state that lacks the name, so the second command fails.
- **Cost:** two more requests to the log (counted).
- **Tests:** `tests/tiering/regressions/test_overlapping_pin_create_replaces_pin.py`.
