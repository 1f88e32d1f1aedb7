# checkpoint_omits_copied_layer

- **Found by:** A model that tested the log.
- **Symptom:** A page server that crashed just after a move of shards omitted rows, and primary keys were then duplicated.
- **Cause:** A copied layer could be linked above a frozen memory table. A checkpoint omits the layers above the oldest memory table, but saved the horizon that the copy had lowered.
- **Fix:** Copied layers are linked below every memory table. Two related changes: no second source is copied below a deletion that the first has purged (found by reading), and a copy whose source evicts its oldest layers meanwhile no longer counts as failed.
- **Cost:** A copied layer may be evicted before an older memory table. Not measured.
- **Tests:** `tests/pageserver/regressions/test_checkpoint_omits_copied_layer.py`, `checkpoint_has_the_layers_that_were_copied_while_a_memory_table_was_frozen`, `no_second_source_is_linked_below_a_purged_deletion`.
