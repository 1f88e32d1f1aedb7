# feed_serves_replaced_entries

- **Found by:** A model that tested storage.
- **Symptom:** After a partition, acknowledged rows were missing from the column files, and uncommitted ones were there.
- **Cause:** A former leader applied committed entries before its disk had replaced its own uncommitted ones. Once they had left the memory of the feed, it read the old entries from the disk.
- **Fix:** The feed compares each entry from the disk with the committed term at that index, and refuses the request otherwise. Consensus compares the terms of what it reads too.
- **Cost:** A reader moves to another node while the disk lags.
- **Tests:** `tests/log/regressions/test_feed_serves_replaced_entries.py`, which depends on timing and failed in 4 of 5 runs without the fix; `a_replaced_entry_on_the_disk_is_not_served` is deterministic. With the fix undone, the simulator found it in 2 of 60 seeds.
