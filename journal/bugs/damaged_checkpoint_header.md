# A damaged version field in a checkpoint kept the cluster from starting

- **Found by** a model that tested tiering.
- **Symptom:** after one bit of the newest checkpoint's version flipped, every role repeated "has format version 3", although all deltas were retained.
- **Cause:** the checksum covered only the payload, so the damage read as the format of a later release, which readers do not skip.
- **Fix:** from version 3 on the checksum covers the version too, and it is checked first. An object of version 1 or 2 with a flipped bit there fails it as well.
- **Cost:** manifest format 3.
- **Tests:** `tests/tiering/regressions/test_damaged_checkpoint_header.py`, and `error_names_an_unreadable_checkpoint_whose_deltas_were_collected`.
