# turns_sustain_their_queue

- **Mechanism:** Cold waits without a backend.
- **Found by:** Reading.
- **Symptom:** A statement that had been slow twice, as in a pause of a page server, took turns for at least 15 s, and for as long as its clients kept a queue. That limits it to 8 concurrent calls at the defaults, on a healthy cluster.
- **Cause:** No statement expired while batches were queued, and the turns themselves kept them queued.
- **Fix:** Batches take turns only until 1 s after half of the limit was in cold waits with a backend. Queued batches do not count.
- **Cost:** After a second without cold waits, a burst of a known statement can take every backend for one read, as that of a new statement can.
- **Tests:** `turns_end_with_the_cold_waits` in `crates/compute`.
