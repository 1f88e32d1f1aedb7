# A reload during a resolver failure stopped a machine's nodes

Found by a model that tested operations.

**Symptom.** After SIGHUP while the host name did not resolve, `waterline machine` stopped all 8 nodes for good.

**Cause.** It took any failure to bind a host for a sign that the host is another machine.

**Fix.** The hosts of its running nodes stay its own.

**Cost.** A machine that has lost an address keeps those nodes until they leave the file.

**Test.** `tests/operations/regressions/test_reload_without_name_resolution_stops_nodes.py`, which fails on a0916a8.
