# Page servers trusted the checkpoints of a0916a8

- **Found by** a model that read the fix of `checkpoint_omits_copied_layer`, and reproduced by one that tested operations.
- **Symptom:** after an upgrade just behind a move of shards, PostgreSQL returned 2,946 of 3,000 rows and accepted duplicate keys.
- **Cause:** checkpoints of version 2 were read, and nothing in one shows that it omits a layer.
- **Fix:** they are discarded with their layers.
- **Cost:** rows are cold once after the upgrade. Not measured.
- **Test:** `checkpoint_of_format_version_2_is_not_trusted`.
