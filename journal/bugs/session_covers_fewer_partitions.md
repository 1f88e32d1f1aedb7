# session_covers_fewer_partitions

- **Found by:** A model that tested the fixes of the catalog.
- **Symptom:** With a token that has grants, PyIceberg, Polars and ClickHouse were denied a table of 45 partitions that they had read before `upgrade finalize`.
- **Cause:** The fix of [`vended_credentials_outlive_grant`](vended_credentials_outlive_grant.md) in 8e496d21 spent about 250 of a session policy's 2,048 bytes, and these engines use only a table's first session. No release had it.
- **Fix:** That commit is reverted.
- **Cost:** The older bug is open again.
- **Tests:** `test_session_covers_fewer_partitions.py`.
