# Inserts with sequence values failed in an outage after an eviction

Found by a model that tested storage.

**Symptom.** With the store down, a page server evicted a layer, and the next INSERT with an identity key gave 58030.

**Cause.** Key filters were prefetched only for the files at the current horizon. An eviction raises the horizon, and the further filters could no longer be fetched.

**Fix.** Before a page server uses a manifest, it also prefetches the filters of the greatest keys at its watermark, which bounds the horizon. Delaying the eviction
instead would fill the disk sooner in an outage.

**Cost.** Each page server reads the directory, filter and key pages of each new file among a table's greatest keys: at least one GET for each written table and fold. Counted from the code, not measured.

**Test.** `tests/pageserver/regressions/test_insert_after_eviction_in_outage.py`, which fails on a0916a8. Since [untiered data has its own share](../decisions/untiered-share.md), short transactions evict nothing in an outage, so the test pauses an eviction that follows a fold until the outage has begun.
