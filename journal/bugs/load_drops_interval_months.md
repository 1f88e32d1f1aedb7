# A load drops the months of an interval

Found by a model that tested tiering and loads.

- **Symptom.** `6 months` was stored as `00:00:00`.
- **Cause.** The Arrow reader maps INTERVAL to a type without months.
- **Fix.** The load formats all three fields of the 12 bytes, in ISO 8601, which no `IntervalStyle` changes.
- **Cost.** None known.
- **Tests.** `test_load_drops_interval_months.py`, `test_load_conversions.py`.
