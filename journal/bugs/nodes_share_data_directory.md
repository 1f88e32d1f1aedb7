# nodes_share_data_directory

- **Found by:** A model that tested deployment, TLS and configuration.
- **Symptom:** A node whose `data_directory` was a symbolic link to a running node's started without an error. A compute node deleted the other's PostgreSQL directory, and a page server replaced the other's saved manifest.
- **Cause:** Validation compares only the paths' text within one file, and only log nodes locked their directory.
- **Fix:** Every other role takes the log's lock, `flock` on the directory itself, before it binds a port or opens a file. The lock needs no file, and ends with the process. No child inherits it, so a PostgreSQL process that outlives a killed node does not block the restart.
- **Not covered:** The directory of a stopped node, a link into a subdirectory of another node's, and a file system without locks, where these roles log a warning.
- **Cost:** One file descriptor.
- **Test:** `tests/operations/regressions/test_nodes_share_data_directory.py`.
