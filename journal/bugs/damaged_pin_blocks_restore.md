# A damaged checkpoint of an old pin made `waterline restore` fail

- **Found by** a model that tested operations.
- **Symptom:** the restore exited with a checksum error although the newest position was intact, and no log was left to release the pin in.
- **Cause:** the restore loads each pin's manifest to drop those that were collected, and returned any other error.
- **Fix:** a damaged pin is kept. Garbage collection waits until it is repaired or released, because any file may be the pin's, and `waterline status` says so.
- **Cost:** none.
- **Tests:** `tests/operations/regressions/test_damaged_pin_blocks_restore.py`.
