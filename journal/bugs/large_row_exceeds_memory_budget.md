# A very large row exceeds `memory_budget` (reduced, still open)

- **Found in** the project's own docs.
- **Cause:** a log node copied an entry twice for each follower and once for each reader. Each connection and the disk writer then kept a buffer of that size for good.
- **Change:** connections share an entry of 4 MiB or more, and oversized buffers are freed. A consensus message carries its entries' payloads separately, in protocol 3.
- **Measured** peaks in MiB with one row of 80 MiB and budgets of 512 MiB, in two runs before and five after:

  | | Log nodes | Page servers that hold the row | Transcoder |
  |---|---|---|---|
  | Before | 690 to 705 | 464 | 864 |
  | After | 276 to 466 | 380 | 778 |

- **Second change:** seven of the transcoder's nine copies are inside the Arrow and Parquet libraries, so they were left. A commit now fails with 54000 if one of its rows alone would take a node past its budget, and a fold encodes one partition with such rows at a time.
- **Cost:** rows of 220 to 256 MiB are refused with the default budgets, also in an update of an existing row, until the budgets are raised.
- **Still open:** several rows near that limit together, and rows of the catalog, which are not checked. Decoding a record, encoding a batch and writing a page each need the row in one piece. An exact fix needs rows that are split across records and pages, which changes three formats.
- **Tests:** `tests/operations/regressions/test_large_row_exceeds_memory_budget.py`, whose test of several rows is expected to fail; `shared_buffers_are_sent_in_place_without_a_copy`.
