# One start of the metadata service with a copy of the bucket stopped tiering

- **Found by** a model that tested the fixes of storage and deployment.
- **Symptom:** with the setting corrected, the service still reported "manifest 4 is missing from the object store".
- **Cause:** the takeover's fence was committed in the copy and logged, and every node requires the last logged manifest.
- **Fix:** until a fold has covered its activation, a service logs no manifest that only adds fences, and expires no files of moved rows. A transcoder first reads the newest manifest in its own bucket, so it publishes nothing in the copy.
- **Rejected:** delaying all collection until that fold could keep a full store from freeing the space that the fold needs.
- **Limit (by reading):** the transcoder compares only the manifest's number. If the original has an unlogged manifest of that number too, a fold without files is still published in the copy. The fence is also logged if an unlogged edit precedes it, or its delta cannot be read back.
- **Cost:** for each takeover one GET, one request to the log and one more fold (by reading, not measured).
- **Test:** `tests/operations/regressions/test_metadata_on_bucket_copy_stops_tiering.py`.
