# A purge skipped layers after a clock step

- **Found by** a model that tested limits.
- **Symptom:** a layer that was flushed while the clock was 10 minutes fast kept a deleted row.
- **Cause:** a layer counted as purged if its time was not before that of the request.
- **Fix:** each layer records the LSN of the last request that it satisfies. The periodic purge takes a time in the future as due. It also no longer runs before the first history limit is known, when it removed nothing and reset the layer's time.
- **Cost:** the layers' checkpoint has version 3. Version 2 is read.
- **Tests:** `tests/tiering/regressions/test_purge_skips_layers_after_clock_step.py`, and the purge tests in `crates/pageserver/tests/store/main.rs`.
