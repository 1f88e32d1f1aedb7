# vended_credentials_outlive_grant

- **Found by:** A model that tested privileges.
- **Symptom:** After a token was removed, its vended credentials read the table's later files until they expired. The reader needed a file's name, which has 64 random bits and cannot be listed.
- **Cause:** The session policy allowed the table's whole prefix, and STS cannot revoke one session.
- **Fix:** Writers tag each column file and metadata object with its creation time and a digest of the tokens and grants. One Deny of constant size refuses an object that is later than the session and has another digest. The time keeps started queries running, and the digest leaves sessions unchanged while the configuration is. A writer rereads its configuration file for each upload, since the catalog may notice a revocation first.
- **Failed attempts:**
  - *A policy that ends at the time in the file ids.* A policy has 2,048 bytes and only wildcards on keys, no ranges. After 12 folds, a table of 8 partitions needed 49 prefixes in two sessions instead of 10 in one. One Deny of the later times takes up to 48 patterns.
  - *A session that ends at the time of its position.* DuckDB uses one credential for all positions of a table in a join, and got 403 after a change of tokens. So a session ends at the time of its issue.
- **Cost:**
  - On AWS the writers need `s3:PutObjectTagging`, and tags are billed.
  - The Deny takes about 250 bytes, so a session covers about five partitions fewer.
  - The first load of a table after each fold requests a session, after its metadata is written. A session used to serve all loads for 15 minutes.
  - While the machines' tokens differ or change, a DuckDB query over several positions of one table can get 403.
- **Limits:** It was tested with the built-in store and MinIO, not with AWS, which declares the tag's condition key as a string. A store that ignores the numeric comparison behaves as before. A writer whose clock is behind the catalog's leaves readable what it writes within that difference of a session's issue.
- **Tests:** `test_vended_credentials_outlive_grant.py`, `tests/analytics/test_credential_revocation.py`.
