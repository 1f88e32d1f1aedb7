# `verify` reported a collected file as missing

A fault test of bulk loads, with a retention of 1 s, failed once in `verify`. The command holds no lease, so a file that compaction replaces can be collected during
the check. Delaying one of its requests across a TRUNCATE gives such a report every time. Any check that outlasts `retention_seconds` can report damage that does not exist.

A lease needs the log, and the command must work on a bucket alone. But the collector deletes a manifest before its files. So problems are final if the manifest is
still stored, or if the position still resolves to it, as that of a pin does. Otherwise the check starts again. A file that a stored manifest names is still reported.

A passing check makes no further request.
