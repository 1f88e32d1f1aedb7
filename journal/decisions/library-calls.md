# Other libraries' calls are redirected in the server's symbol table

**Problem.** The extension replaces built-in functions in the function manager's table. A C library calls them by symbol, and so reached one node's copy of a
sequence, a lock or the notification queue ([bug](../bugs/c_nextval_repeats_values.md)). Refusing extensions by name covered two bundled ones and no other.

| Option | Verdict |
|---|---|
| `LD_PRELOAD` | The executable's own symbols precede every library's, so it has no effect |
| Refuse libraries that import such a symbol | Safe, but refuses pg_cron and most extensions that keep tables |
| Patch each library's GOT after `dlopen` | Needs a hook between `dlopen` and `_PG_init`, and each architecture's relocation types |
| Patch the functions' first instructions | Also catches the server's own calls, but needs writable code, a disassembler to call the original, and misses inlined copies |
| **Change `st_value` in the server's dynamic symbol table** | One word for each function, written once in the postmaster. The linker then binds every later library to the replacement |

The extension is loaded before the operator's libraries and bound at once, so its own calls still reach the originals. Start-up checks each redirection with `dlsym`.
Only a redirected call pays anything: one table look-up and an error boundary.

**The audit.** Every function that `replace_function` has seen is exported without a list. The rest are listed in `hooks/libraries`:

| State | Entry points | Result |
|---|---|---|
| Sequences | `nextval`, `nextval_internal`, `build_column_default`, `BeginCopyFrom` | Shared values |
| Advisory locks | `LockAcquire`, `LockRelease` | Cluster locks, or 0A000 for modes that SQL lacks |
| Table and object locks in the modes of DDL | 23 functions | Extended as by LOCK TABLE |
| Notifications | `Async_*` | As NOTIFY and LISTEN |
| Scans with keys, as by `systable_beginscan` | The table access method | It asserted that it gets no keys, and now tests them |
| Relation cache | `CacheInvalidateRelcache*` | A history entry, which may have no rows |
| Pages of stored relations | 22 functions | Deletion goes to the access method; the others fail |
| DDL below the utility hook; logical messages; exported snapshots | 20 functions | 0A000 |
| The extension's own hooks | `standard_planner` and five more | Bound to those hooks |
| Catalog rows, large objects, replication origins | None needed | The commit already captures or refuses them by their transaction id |

**Not covered.** The server's calls of its own functions, so a library can still reach such state through an unlisted function. Raw transaction ids, shared memory, files and
custom WAL cannot be told from their legitimate local uses; the guide names them. `CatalogTupleInsert` and `CatalogTupleUpdate` on an extension's own tables could be mapped to the
access method, and are refused until an extension needs them.
