# No node started after template0 was dropped

- **Found by** a model that tested applications.
- **Symptom.** A restarted node rebuilt its catalog without end.
- **Cause.** The worker that loads the shared catalogs is connected to `template0`, and cannot drop it.
- **Fix.** That worker renames it and marks it as invalid, and a second one drops it from another database. At first the second worker published its
  drop, which failed.
- **Cost.** None.
- **Tests.** `tests/ddl/regressions/test_dropped_template_stops_node_start.py`, and `tests/upgrade/test_damaged_catalog.py` for the repair.
