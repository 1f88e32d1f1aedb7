# Review of offloaded JSON, patterns, conversions and semi join filters

A model that did not write the code compared statements with `waterline.enable_offload = off` and `waterline.offload_min_rows = 0`.
The control was PostgreSQL's executor on the same compute node, not a separate stock server.

| Tried | Result |
|---|---|
| `json` and `jsonb` with duplicate keys, escapes and number formats | [Invalid escapes were skipped](../bugs/json_operators_skip_invalid_escapes.md) |
| 36 key expressions in `GROUP BY`, `ROLLUP`, `CUBE`, set operations, `DISTINCT [ON]`, windows, `ORDER BY` with `LIMIT` and `string_agg`; pairs of equivalent keys | [Equivalent keys and columns were merged](../bugs/grouping_sets_merge_equivalent_keys.md). Otherwise only the value that stands for a group of equal `char(n)` values differed |
| `LIKE`, regular expressions and string functions on non-ASCII text, `char(n)` and four collations; 700 random patterns | Equal |
| 65 spellings cast to numbers, `boolean` and `uuid`; extreme floats, numerics and timestamps; five time zones; four output styles | Equal |
| 357 random nestings of semi, anti and outer joins, `NOT IN`, `LIMIT`, windows, labelled union branches and repeated `WITH` queries, on up to 30,000 rows | Equal |
| Row counts after `CREATE TABLE AS`, `SELECT INTO`, `REFRESH`, a savepoint's rollback, `TRUNCATE`, and with a temporary table of the same name | Right |

Not tried: faults, cancellation, a second compute node, joins that spill, and speed.
