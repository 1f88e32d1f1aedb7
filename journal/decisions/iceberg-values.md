# Values that Iceberg cannot hold

## Problem

DuckDB gave 9 as the maximum of a plain `numeric` with 9 and 100, found no row for `code = 'ab'` in a `char(4)`, and counted infinite
dates as NULL. Descriptors had only the Iceberg type, so nothing outside PostgreSQL knew that a string was a number.

## Options

| For numbers and padding | Verdict |
|---|---|
| Change the stored type | The display scale and the padding would need another place, and every reader would need both forms. Not built. |
| **A second, derived Parquet column** | Chosen. No reader of Waterline changes. It costs the bytes of those columns again. |

The scale of a plain `numeric` is 20, because `1 / 3.0` has 20 digits and one value that does not fit refuses the table. With 9, DuckDB
could multiply two such columns without a cast, but quotients and Python's floats would not fit.

| For a value that does not fit | Verdict |
|---|---|
| The largest date, which DuckDB reads as infinity | Other engines would show an ordinary date. |
| Leave the column out, or rename it | `SELECT *` changes silently, and in a subquery the name can bind to an outer table. |
| Declare a type that fails on reading | Engines cast NULL to anything, so `IS NULL` would still be wrong. |
| **Refuse the table; serve the rest as `TABLE__partial`** | Chosen. |

The manifest marks each file's columns, so the refusal ends only when the file is rewritten, not when the row is updated.

An interval was a string at first, so DuckDB gave `9 days` as the maximum of 9 and 10 days, and compared `span > '1 day'` as text.

| For `interval` | Verdict |
|---|---|
| A struct of months, days and microseconds | Exact, but engines order it by field, so `1 mon` would exceed `40 days`. |
| Seconds as in `extract(epoch ...)` | A year has 365.25 days there and 360 in comparisons, so the order would differ. |
| Seconds, and refuse a table with months | It would refuse every table of billing periods. |
| **The seconds by which PostgreSQL compares** | Chosen. Equality and order are PostgreSQL's, and a comparison with an interval literal is an error. |

Enums and the like remain strings: the label is the value, and no engine would take it for a number. Iceberg has no type with their order.

## Spark and Trino

Spark was not run: its Iceberg runtime is published only on Maven Central. These were read in Iceberg's Java source at f7ea011:
`HTTPClient` sends `X-Client-Version`, `RESTTableOperations` refuses a changed UUID, `SparkReadConf` takes the vectorization switch from a
table property, and `ParquetMetricsRowGroupFilter` has considered initial defaults since 0950d52, which is dated between the releases 1.11
and 1.12. The signed comparison of UUIDs and the single credential of 1.9 are taken from the report of the fault. Trino 434 was run.

A client that keeps a loaded table cannot be told from a long scan, so the staleness check cannot reach it.
