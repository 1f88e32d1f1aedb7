# Mistakes that `config check` accepted

It passed `wrok_mem`, `random_page_cost = 1,1`, a bucket name with a trailing space, an empty region and `pages/../log` beside `log`.
Each failed only when a node started. A remote `http://` store, which exposes every row, got only a warning.

| For `postgres_settings` | Result |
|---|---|
| Parse `postgres --describe-config` | Not built: it needs a copy of PostgreSQL's lexer, units and check hooks |
| Start a server with the settings | Not built: it would allocate the node's shared memory and load its libraries on the operator's machine |
| `postgres -C`, once for each line | Chosen. It loads no library, so it accepts any name with a dot |
| For `waterline.*`, a `DO` block over `pg_file_settings` in single-user mode | Failed: the extension tried to connect to the gateway |
| For `waterline.*`, `SHOW ALL` in single-user mode | Chosen. Loading the extension warns of an invalid value, and the output lacks an unknown name |

The check costs one `initdb` for each distinct list of settings. Parameters of other extensions are not checked.

Symbolic links were first resolved whenever the file was loaded. One wrong link would then have failed every node and command on
the machine, `local stop` included. Loading now compares paths as text, and only `config check` follows links.

`restore --from` parses its source's `[object_store]` separately, and `analytics.sts_endpoint` carries credentials, so both use the same check of the URL.
