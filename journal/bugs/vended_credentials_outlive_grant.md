# vended_credentials_outlive_grant

- **Status:** Open.
- **Found by:** A model that tested privileges.
- **Symptom:** After a token is removed, its vended credentials read the table's later files until they expire. The reader needs a file's name, which has 64 random bits and cannot be listed.
- **Cause:** The session policy allows the table's whole prefix, and STS cannot revoke one session.
- **Fix:** None. A policy that ends at the time in the file ids was designed and not built, for two reasons. By its source, Iceberg Java keeps a table's first credentials when it refreshes the table, so a valid token would be denied the new snapshot. And a bound of one second takes up to 47 prefixes, which leaves few of the policy's 2,048 bytes for partitions. Untried: a generation in the names of new files, which changes when a grant is removed.
- **Tests:** `test_vended_credentials_outlive_grant.py`, marked as an expected failure.
