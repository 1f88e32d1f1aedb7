# damaged_first_log_node_leads_alone

- **Found by:** A model that tested the log.
- **Symptom:** In a log that had grown from one node, that node elected itself from a damaged disk, and acknowledged commits that were then lost.
- **Cause:** A unanimous election counted the members that the candidate had recovered, which were only itself.
- **Fix:** A unanimous election also needs the vote of every other log node of the configuration. The status and the error for a conflicting log no longer advise an empty or discarded directory without saying what that can lose. Asking non-members only when a majority of the recovered members could be damaged was considered and dropped: an intact member may not know that an addition has committed.
- **Cost:** After a restart of all log nodes, a configured node that is not a member must be running too, or be deleted from the configuration. The status says so.
- **Tests:** `tests/log/regressions/test_damaged_first_log_node_leads_alone.py`. With the fix undone, the simulator's scenario `grown-log` failed in 8 of 8 seeds.
