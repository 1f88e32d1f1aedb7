# A log disk of the source of an earlier build's copy overwrote the upgraded log

- **Found by** a model that tested the upgrade fixes.
- **Symptom:** at the first start after the upgrade, the node with the source's disk was elected and replaced both healthy logs. An acknowledged commit was lost.
- **Cause:** no disk has an id then, and a copy skips no LSNs, so nothing told the two histories apart.
- **Fix:** a log without an id is compared with the manifest before its node joins. The singletons at the watermark have random incarnations, so only the log that was folded has them. A node whose committed log differs there does not start. One whose log ends earlier may be merely outdated, so it follows but does not campaign.
- **Rejected:** comparing the incarnations in the nodes' memberships needs no bucket, but would let two disks of the source outvote the one of the copy.
- **Limit:** two copies of one position are alike until the first fold. A foreign disk that ends below the watermark can block the election, which its status explains, or be overwritten by the leader's checkpoint.
- **Cost:** log nodes need the bucket at their first start after the upgrade. Until its checkpoint has the id, a node reads the entries below the id twice at each start (not measured).
- **Tests:** `tests/log/regressions/test_log_disk_from_source_of_old_copy.py`, `only_a_log_with_the_state_at_the_watermark_can_campaign`.
