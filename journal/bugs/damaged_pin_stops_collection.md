# A damaged pin stopped all garbage collection

- **Found in** the project's own docs.
- **Symptom:** the file of a table that was created and dropped after the pin stayed in the bucket.
- **Cause:** without the pin's manifest, any file might have been the pin's.
- **Fix:** the collector records the greatest file id of each pin in the name of an empty object. While the manifest is unreadable it keeps the files up to that id, and the deltas and checkpoints that a repair could need. Without such a record it takes the greatest id in the bucket.
- **Rejected:** a bound from the time of a manifest or an object, since a writer's clock may be ahead and a copy of a bucket changes the times.
- **Limit:** older garbage, such as the files of an earlier pin that is released meanwhile, stays until the repair.
- **Cost:** one LIST for each collection and one PUT for each pin (counted).
- **Tests:** `tests/tiering/regressions/test_damaged_pin_stops_collection.py`, `pin_that_is_damaged_before_its_first_collection_keeps_only_the_files_of_that_time`.
