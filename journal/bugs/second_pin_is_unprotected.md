# A transaction's pin could be collected while its node read an older one

- **Found by** a model that read the code.
- **Symptom:** the manifest of a released pin was collected under a transaction that had begun to read it before the release.
- **Cause:** a node had one lease, on its oldest position. Below the retention floor a lease keeps only its own position.
- **Fix:** a session's lease is never below the floor, and each pinned position in use has a lease of its own.
- **Cost:** up to three log records when a node starts to read an old pin (counted).
- **Tests:** `test_transaction_keeps_a_released_pin_while_an_older_one_is_read`.
