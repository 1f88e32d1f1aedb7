# vended_credentials_outlive_grant

- **Status:** Fixed.
- **Found by:** A model that tested privileges.
- **Symptom:** After a token is removed, its vended credentials read the table's later files until they expire. The reader needs a file's name, which has 64 random bits and cannot be listed.
- **Cause:** The session policy allows the table's whole prefix, and STS cannot revoke one session.
- **Fix:** Engines read through an [S3 endpoint of the catalog](../decisions/analytics-credentials.md), which checks the token and the file at each request. The same change refuses a user with grants the files that hold a dropped column.
- **Earlier attempts:** The store decides by a policy that is fixed when the credentials are issued, and by the key alone. So either the policy ends at the files of that moment, or later keys must show which grants still hold.
  - *Built and withdrawn:* a policy that ends at the time in the file ids, through `find_separating_prefixes`. The test passed with it. The earlier objection, that Iceberg Java keeps a table's first credentials on a refresh, is true of 1.4.2 but hardly matters, because every catalog path names a fixed position. The size does: a policy has 2,048 bytes and only wildcards, no ranges. After 12 folds, a table of 8 partitions needed 49 prefixes in two sessions instead of 10 in one, and an engine that uses one session is then denied its own table.
  - *Computed, not built:* one Deny of the later times for all partitions takes up to 48 patterns of about 30 bytes at a precision of one second, which leaves room for about 7 partitions instead of 30 to 50.
  - *Built and withdrawn (8e496d21):* writers tagged each object with its creation time and a digest of the grants, and one Deny of about 250 bytes refused later objects with another digest. The test passed on the built-in store and on MinIO. It caused [`denied_tagging_stops_tiering`](denied_tagging_stops_tiering.md) and [`session_covers_fewer_partitions`](session_covers_fewer_partitions.md). The second cannot be removed, because any condition takes bytes from the policy, and both are worse than a read that needs a random name. It also made an STS call after each fold.
- **Tests:** `test_vended_credentials_outlive_grant.py`, which tries the credentials on the catalog and on the bucket, and `test_catalog_credentials.py`.
