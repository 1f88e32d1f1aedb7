# A recreated delta replaced a pin's manifest

- **Found by** a model that tested tiering.
- **Symptom:** after a long partition, a deposed metadata service recreated a collected delta. The collector stored it as a pin's checkpoint, and deleted the true one's files.
- **Cause:** the search for an LSN returned the first delta that reached it, although no successor linked to that delta.
- **Fix:** a replayed manifest is returned or cached only if it is the head or its successor links to it. Otherwise the search uses the next checkpoint.
- **Cost:** one more GET for a read of an old position (counted).
- **Tests:** `tests/tiering/regressions/test_recreated_delta_replaces_pin.py`, `recreated_delta_does_not_replace_a_pinned_manifest`.
