# Review of restated analytics tests and rewritten fault tests

A model that wrote none of these changes read their diffs, and probed a running cluster.

## Analytics: f0e1214, 9843d61 and bee6029

| Subject | Verdict |
|---|---|
| The plain Parquet control | Independent of the catalog, the column files and the printed settings. Its rows do come from a compute node, and both DuckDB instances are in UTC. Trino writes its own table |
| The 15 dialect tests | Each can fail: it requires the control's rows, a difference from PostgreSQL, and PostgreSQL's rows for the portable form |
| Expected errors: `citext`, `time`, a tenth fractional digit, added columns, settings | Each matches the cause in the message. Those of the catalog also read the other columns. The product of decimals is stricter: exact, and no error is accepted |
| DuckDB's zone, PyIceberg's rewrites and Polars' promotion, no longer printed | They obey the rule. The changelog had no explicit step for PyIceberg or ClickHouse; added |
| Deleted cases | They tested the removed macros, settings and patches, except `IN` on a signed zero, which is restored for the stored sign |
| PyIceberg's control | Its catalog side has the printed patch. Unpatched, 50 filters gave the control's rows or an error |

Of 273 more queries in DuckDB, ClickHouse and Polars, eight had other values than the control. In three the catalog finds a NaN, as PostgreSQL does, and the control misses it. Five follow from
`Decimal(76, 9)`: ClickHouse truncates a quotient and a quoted constant to 9 digits, against 18 or 20 on plain Parquet. The rule holds there only for a file of scale 9. It also does not
hold for `{1.0}` and `{1.00}`, or such `jsonb`, which are served as different texts. Both are on the page of engine differences.

| Probe | Result |
|---|---|
| 87 date and time expressions in 12 zones | One difference, fixed: `to_char(..., 'TZ')` in the zone `0` |
| The analytics test in São Paulo, New York, Dublin and Lord Howe, seeds 7100 to 7103 | No difference or timeout in about 7,200 queries of the query server. The author's one timeout did not recur. DuckDB differed, on `instant::date`, only in the two runs that left it in UTC |
| Types, operators and overloads under a search path | [Wrong answers](../bugs/query_server_resolves_other_names.md), fixed |
| A stored `DateStyle = dmy` over `German` in `postgres_settings` | Not refused; fixed. No other parameter of the client and compatibility categories appears to change an accepted query |
| `citext` in an array of a domain, a composite or a range | [Served](../bugs/citext_compares_as_bytes.md); fixed |
| A cluster written by cd63ffc, with such columns, a plain `numeric` and stored settings | Right after the upgrade. Run once; the archives have no such columns |
| `"$user"` | Left as documented: a token is no role |

## Fault tests changed from a0916a8 to cd63ffc

All were read. Only the first was also run against a broken build.

| Change | Verdict |
|---|---|
| `test_no_layer_is_copied_from_a_replica_of_an_earlier_timeline` | Too lax: it passed 3 of 3 runs without the page server's check of the caller's timeline. Its replica was cut off before the requested LSN. The replica now holds 500 LSNs of lost commits, and that build fails 3 of 3 |
| `test_no_layer_is_recovered_or_copied_after_the_log_may_have_lost_commits` | It read 20 rows instead of 200. It now also reads all 20,000 |
| The simulator's disk returns an error for a missing entry, instead of panicking | As strict: the log node's output carries the error, and the simulator panics there |
| The simulator's other changes | As strict or stricter: the same faults, with more scenarios and assertions |
| DuckDB's abort; the stress test's errors | Stricter: no exit is accepted, and an error needs a recorded fault. `conflict` is the former 40001 above READ COMMITTED |
| The program test | Stricter: three allowances are gone. The search with several waiters accepts only a schedule that PostgreSQL has replayed |
| An index build beside a node without the lock | As strict for the new behaviour: the insert must wait, and the index must have its row |
| The commit of a live node that missed a change | As strict: it is skipped by a failed login instead of a lost session, with the same assertions |
| Two refused changes of an indexed row type | They now rebuild the index, which `test_composite_change_corrupts_index.py` checks |
| Waits for a leader, a replay or a counter; listings of live files; `verify --bucket-only` | The same conditions. The raised timeouts of `test_transaction_blocks.py` keep their order |
| The partition proxy | Stricter: it also cuts the links between compute nodes |
| Growth of GETs under load | Split into look-ups and folds, with the same limit on each |
| Later: three attempts at a speculative insert in `reservations.rs` | Every refusal and race still has one attempt. A retry may take a lock, so the test of visibility could pass without a reservation; it now allows 10 failures in 200 inserts |
| Later: `test_killed_load_commits_partial_task.py` | A new test that changes no other. The kill falls in a lock wait, with more input than a pipe holds, and the count and sum are exact |
| The histories, `test_faults.py` and `test_known_faults.py` | Unchanged |

The regression tests all date from that range. Those that inject faults were compared with their first versions, but only where an assertion, a fault or a wait was removed, and
long rewrites only in part. `test_stopped_node_restricts_drop.py` had lost its case of a restarted node, which is restored. The [removal of races](races-in-regression-tests.md)
was read in full, and keeps each assertion.
