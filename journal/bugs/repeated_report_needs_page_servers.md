# repeated_report_needs_page_servers

- **Found by:** A model that reviewed incremental reports, by reading and then on a cluster.
- **Mechanism:** [Incremental reports](../decisions/incremental-reports.md).
- **Symptom:** With all page servers down and no commit above the watermark, a new report over Flight SQL took 0.3 s, but a repeated one failed after 57 s.
- **Cause:** A delta reads the page servers, and their unavailability was the statement's error, although the column files had all its rows.
- **Fix:** A statement whose position is tiered stops waiting for deltas once a shard has not answered for 3 s, and computes its ranges.
- **Tests:** `test_report_on_tiered_rows_needs_no_page_server` in `tests/analytics/test_incremental_reports.py`.
