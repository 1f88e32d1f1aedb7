# A node at a new address caused an outage

- **Found by** a model that tested operations.
- **Symptom:** running processes could not reach a log node or page server that had been started at another address.
- **Cause:** a known node kept the address of the process's start.
- **Fix:** each new connection to a log node, page server, transcoder or metadata service looks its name up in the current configuration file. The log's addresses still serve only names that the file lacks, since two machines may reach one node by different addresses.
- **Cost:** the file is read at most twice a second while connections are being opened.
- **Tests:** `tests/operations/regressions/test_moved_node.py`.
