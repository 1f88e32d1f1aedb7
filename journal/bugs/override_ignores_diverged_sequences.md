# The override accepted a log whose sequences differed from the bucket's

- **Found by** a model that tested the fixes of storage and deployment.
- **Symptom:** after a later restore, `nextval` returned ids that restored rows had.
- **Cause:** only commits were compared. Allocations are relative, so the manifests' sequences never caught up.
- **Fix:** sequences, pins and purge requests, which a restore takes from the manifest, are compared too. The layout and the other leases are not: a restore discards them, and a fence would cost the commits above the watermark.
- **Cost:** such a cluster stays fenced and needs `waterline restore`.
- **Test:** `tests/log/regressions/test_override_ignores_diverged_sequences.py`.
