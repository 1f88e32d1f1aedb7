# A removed metadata service kept the active role

- **Found by** a model that tested deployment, TLS and configuration.
- **Symptom:** after a replaced machine had returned, a restarted transcoder found no active service, and tiering stopped.
- **Cause:** the log chose among all nodes that sent heartbeats, but the other nodes try only configured ones.
- **Fix:** a configured transcoder or metadata service is preferred, and replaces one that is not. An unconfigured one is still activated if there is no other, since the leader's file may be the last to be edited.
- **Cost:** none.
- **Test:** `tests/tiering/regressions/test_removed_metadata_service_stops_tiering.py`.
