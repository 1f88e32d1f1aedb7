# denied_tagging_stops_tiering

- **Found by:** A model that tested the fixes of the catalog.
- **Symptom:** With the documented permissions, a store that requires `s3:PutObjectTagging` for tagged uploads, as AWS does, refused every column file, so the watermark stopped. A proxy modelled that refusal.
- **Cause:** The fix of [`vended_credentials_outlive_grant`](vended_credentials_outlive_grant.md) in 8e496d21 tagged every upload. No release had it.
- **Fix:** That commit is reverted.
- **Cost:** The older bug is open again.
- **Tests:** `test_denied_tagging_stops_tiering.py`.
