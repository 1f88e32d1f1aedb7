# A node that restarted in an outage of the object store served nothing

- **Found in** the project's own docs.
- **Symptom:** a hot row was unreadable after a restart of the page servers, or of a compute node whose catalog rows had been evicted.
- **Cause:** a page server needs a manifest to start, and a compute node the whole catalog.
- **Fix:** a page server saves the newest manifest, and starts from it if the store fails, the log has the same identity, and its saved layers name that manifest. The catalog's tables are resident, and `tier --evict` loads them again. A page server tells a scan that no column file has rows of its range, so a compute node needs no manifest for hot rows. Without that, `test_object_store_outage_stops_only_what_needs_it` failed: cold reads of the catalog no longer refreshed the node's manifest.
- **Rejected:** using layers of a later manifest than the copy. They may have lost versions that the older files lack.
- **Limit:** a server with an empty disk, or one that was killed between loading a manifest and saving it, still waits for the store. That interval is 20 ms plus 0.2 ms for each file and table, and manifests stop arriving when the outage begins.
- **Cost:** the copy, 19 MB at 60 TB, is outside `disk_budget`. The catalog takes part of the space for resident tables. CPU time not measured.
- **Test:** `tests/pageserver/regressions/test_restart_in_store_outage.py`.
