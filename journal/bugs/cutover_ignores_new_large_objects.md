# A cutover ignores large objects that were created after the start

Found by a model that tested public bug reports of similar systems.

- **Symptom.** The cutover succeeded with a row that refers to a missing large object.
- **Cause.** Only the report looked for large objects, and neither the stream nor a dump of the schema has them.
- **Fix.** Every check of the source's schema looks for them, and so does the cutover's last one.
- **Cost.** One query for each check.
- **Tests.** `test_cutover_ignores_new_large_objects.py`, and `test_migrate_cutover.py`.
