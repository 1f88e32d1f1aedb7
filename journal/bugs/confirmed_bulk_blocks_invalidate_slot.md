# confirmed_bulk_blocks_invalidate_slot

- **Found by:** A model that tested the connectors.
- **Symptom:** A slot whose consumer confirmed every position became `lost` during one CREATE TABLE AS.
- **Cause:** A confirmation was stored only after a commit or 1,000 records, and a file block has 256 KiB.
- **Fix:** File blocks and intents count like commits.
- **Cost:** Up to five small records a second for each consumer during a bulk statement.
- **Tests:** `tests/feed/regressions/test_confirmed_bulk_blocks_invalidate_slot.py`.
