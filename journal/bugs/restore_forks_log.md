# One restore became two logs with one cluster id

Found by a model that tested the member registry.

- **Symptom.** `restore --log-node` ran for each node of one configuration, and then of a second with the same bucket. Both clusters
  started and acknowledged commits. The bucket kept only the second's, and the first's query server and catalog returned no row for its commit.
- **Cause.** A run joins a restore until its node has registered, and the registry took the second set of nodes for a move of the first.
  Concurrent runs whose configurations named different log nodes also shared one id.
- **Fix.** A process that knows of no leader in its log's history cannot replace a registered directory. The first election is
  unanimous, so only one set can win it. A run whose log nodes differ from the registry's prepares nothing.
- **Rejected.** Recording each directory when it is prepared makes the last run win, but a log that has never run could then no
  longer be replaced without its machines.
- **Cost.** One LIST and one GET for each run (counted). A node that moves between its first start and the first election needs another restore.
- **Test.** `tests/operations/regressions/test_restore_forks_log.py`.
