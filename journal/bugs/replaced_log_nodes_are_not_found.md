# A process lost the log after all of its nodes were replaced

- **Found by** a model that tested the operator's tools.
- **Symptom:** after the only log node was replaced by the documented steps, other nodes reported "the log does not serve it" until they were restarted, and logins and tiering could fail. So did nodes that were paused while three log nodes were replaced.
- **Cause:** each log client learned of added nodes only from the nodes that it knew, and asked them only when a call was slow or failed. A client that calls once a second usually missed the interval between the old node's removal and its exit.
- **Fix:** when the last status request to every known node has failed, the client adds the log nodes of the current configuration file. It does not add them earlier, because after a restore the file may list another cluster's nodes, and the client that watches the history accepts any cluster.
- **Cost:** while no log node answers, a client reads the file at most twice a second, a limit that it shares with its reconnections. If the old addresses drop packets, discovery waits for the status timeout of 3 to 12 s. Not measured. By reading, a removed node that still runs, and knows none of the current members, delays discovery until it is stopped.
- **Test:** `tests/log/regressions/test_replaced_log_nodes_are_not_found.py`. The case with paused nodes is deterministic.
