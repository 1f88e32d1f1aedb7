# A damaged old manifest stopped garbage collection for good

- **Found by** a model that tested operations.
- **Symptom:** every collection failed with a warning in the node's log, and `status` listed nothing.
- **Cause:** the collector replays every delta above the retention floor.
- **Fix:** after damage it continues from the newest checkpoint that has expired and that no lease precedes. Until there is one, `status` names the damaged object.
- **Cost:** none without damage.
- **Tests:** `tests/tiering/regressions/test_damaged_delta_stops_collection.py`, `collection_passes_a_damaged_delta_below_an_expired_checkpoint`.
