# delayed_write_is_refused

- **Mechanism:** Pacing by the fold rate.
- **Found by:** Its author, and a review.
- **Symptom:** A write that had waited for 20 s failed with 53100 although folds advanced. A large transaction behind short ones was the likeliest to.
- **Cause:** The leader had to answer before the sender's retry timeout, and a refusal was its only answer. Also, a bulk write got no share of the rate if it exceeded 2 MiB, or once the log since the first intent was half of any disk's free space.
- **Fix:** The leader answers that the write is delayed, and the sender repeats it with a new timeout. A larger write takes the share on credit. Only the log's free space is compared, and later intents then get a larger share instead of none.
- **Cost:** A commit can wait for longer than `retry_timeout_ms`, and cannot be canceled. A repeated write loses its position in the queue. A long transaction on a full log can take half of the rate.
- **Tests:** `tests/log/regressions/test_delayed_write_is_refused.py`, and `bulk_writes_on_a_full_disk_get_a_share_of_the_short_ones` in `crates/log`.
