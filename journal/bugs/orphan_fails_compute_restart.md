# A compute node that was killed during its start failed the next start

Taken from the project's own notes, where 2 of 40 immediate restarts exited.

- **Symptom.** After SIGKILL of the node's process alone, 9 of 120 restarts exited with an error of `initdb` or `Directory not empty`.
- **Cause.** The orphaned `initdb` ends its current step before it obeys SIGQUIT, and then empties the data directory by its absolute path, which by then is the new node's. A child between `fork` and `exec` also shares the lock on the node's directory. That case did not occur in these 120 restarts, and its test holds the lock itself.
- **Fix.** `initdb` inherits a lock on its directory, and a start waits up to 30 s for it. Within that time it also repeats a removal that an orphan's new file has failed. A node waits up to 5 s for the lock on its own directory. None of 120 restarts then exited.
- **Rejected.** `initdb --no-clean` would still write into the new directory.
- **Cost.** A node other than a log node reports a directory that is in use 5 s later. An `initdb` that is suspended for over 30 s can still empty the new directory.
- **Test.** `tests/operations/regressions/test_orphan_fails_compute_restart.py`
