# An attachment at a pinned watermark named collected files

A model that read the code suspected it, and the test confirmed it.

- **Symptom.** DuckDB attached at a pinned watermark after a compaction. Once retention had passed that watermark, its query failed on a missing file.
- **Cause.** The catalog caches the manifest that a client attached to. Below the retention floor the log grants a lease because of the pin, but a pin keeps only the first manifest of its watermark.
- **Fix.** After taking a lease the catalog reads the floor. If that is above the position, it serves the first manifest.
- **Cost.** One more request to the log for each new lease (counted).
- **Test.** `tests/analytics/regressions/test_attachment_names_collected_files.py`
