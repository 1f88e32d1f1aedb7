# Unread results blocked reports

- **Found by** a model that tested the cluster under stress.
- **Symptom:** while eight Flight SQL cursors paused in a large result, no short statement ran, and offloaded ones waited without a limit.
- **Cause:** a statement kept its slot while it waited for its client.
- **Fix:** a short statement whose client pauses for 2 s moves to one of 16 other slots. An offloaded statement that is not admitted within 10 s runs locally.
- **Cost:** a query server with a longer queue sends work back to the compute nodes. With 24 paused short statements, or a long queue full of paused ones,
  Flight SQL clients still wait for up to 5 minutes.
- **Tests:** `tests/analytics/regressions/test_unread_results_block_reports.py`.
