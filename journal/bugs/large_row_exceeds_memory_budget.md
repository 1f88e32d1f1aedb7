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
- **Third change:** a log node with a budget below 1 GiB returns freed memory at once, as the other roles do. With four rows of 49 MiB and budgets of 512, the log nodes' peaks fell from 371 to 465 MiB to 269 to 333. It costs such a node page faults, which were not measured. Page servers peaked at 273.
- **Failed attempt:** a row group of its own for each large row, and an upload that retains no earlier buffer, left the transcoder at exactly 522 MiB, and were dropped. So that peak is the encoding of one row: 9.3 times its size. With four concurrent commits it was 616. Two of the copies are the minimum and maximum that the Parquet library keeps for its statistics, which were then thought to be configurable only for a whole file.
- **Fourth change:** a batch with a value of 16 MiB or more is a row group of its own. Its writer has plain encoding and no statistics, which come from the values' prefixes instead (`columnar/src/write/large_values.rs`). With four rows of 49 MiB the transcoder fell from 522 MiB to 375, and the log nodes peaked at 317 to 457. Such a row group has no page copies.
- **Fifth change:** eight concurrent commits of two rows of 49 MiB took the page servers to 613 MiB and the transcoder to 523. A page server has a layer writer for each undecided transaction, and each retained two buffers of the size of its largest row. They now shrink to 1 MiB, which costs a reallocation for each larger row. The transcoder fetched three batches ahead whatever their size, and now stops once the unapplied ones have half a share of its memory. In five runs the page servers peaked at 267 to 423 MiB, and the transcoder at 427 to 463.
- **Still open:** the log's leader, whose excess predates that change. In alternating runs on an overloaded machine it peaked at 465 to 679 MiB before it (11 runs, median 519), and at 419 to 636 after it (10 runs, median 522). The compactor, which had the default budget, reached 720 in an earlier run. Neither cause was examined. Also open are rows of the catalog, which are not checked. Decoding a record, encoding a batch and writing a page each need the row in one piece. An exact fix needs rows that are split across records and pages, which changes three formats.
- **Tests:** `tests/operations/regressions/test_large_row_exceeds_memory_budget.py`, whose test of concurrent commits needs `--full-size` and is expected to fail for log nodes; `statistics_cover_values_of_many_megabytes`; `shared_buffers_are_sent_in_place_without_a_copy`.
