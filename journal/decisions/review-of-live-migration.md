# Review of live migration

| Tried | Result |
|---|---|
| An altered publication, an advanced slot, DDL during the cutover, writes after a killed cutover | [Losses, fixed](../bugs/migration-misses-changes.md). The kills are simulated by their resulting states |
| A NOT VALID constraint that is local on three levels of inheritance | `start` failed, because `coninhcount` is not a depth. Fixed |
| A full spool disk, on a tmpfs of 64 MB | Equal checksums after space was freed. `status` showed no error, and now has `spool_error` |
| TRUNCATE during a bulk job, and after its last task with and without a kill | Equal checksums, in one run each |
| Forced row security | Refused without BYPASSRLS, and complete with it |
| Exchanged keys, TOAST, generated columns, the source's DateStyle and float digits | The existing test covers them and passes. Reading found no fault |

## 1,000 tables

Each has a serial key and one row. These are single runs of a development build, on 20 cores at a load average of about 80.

| Step | Duration |
|---|---|
| The report, with one object in each transaction | Interrupted after 115 s |
| The report, with 200 objects in each | 70 s |
| The schema, in one transaction | 40 s |
| The copy | 55 s |
| `verify` | 10 s |
| `cutover` | 7.8 s, above the target of 5 s |
