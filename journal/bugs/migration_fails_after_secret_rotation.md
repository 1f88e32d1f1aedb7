# A migration fails after a rotation of `cluster_secret`

Found by a model that tested operations.

- **Symptom.** The worker's next connection got 28P01, and the phase became `failed`.
- **Cause.** The password was derived once.
- **Fix.** Each connection reads the secret, the addresses and the authorities from the current configuration.
- **Cost.** None.
- **Tests.** `test_migration_fails_after_secret_rotation.py`.
