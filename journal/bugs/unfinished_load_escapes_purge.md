# An unfinished load escapes the purge

Found by a model that tested tiering and loads.

- **Symptom.** `waterline purge` succeeded while a deleted row stayed in a staged file.
- **Cause.** A job had no expiry, and no purge examined staged files.
- **Fix.** The command fails while a load of the table is open; aborting it could destroy a running load. The metadata service aborts a load that has
  staged nothing for `max_purge_delay_seconds`. The computed purge delay would end a paused load after two hours.
- **Cost.** A load cannot be resumed after that time, by default 28 days.
- **Tests.** `test_unfinished_load_escapes_purge.py`.
