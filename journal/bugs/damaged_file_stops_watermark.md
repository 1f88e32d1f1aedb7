# One damaged file stopped the tiering of every table

Taken from the project's own docs.

- **Symptom.** After an UPDATE of a row in a damaged file, the watermark stopped until the file was restored, and the log grew.
- **Cause.** A position delete needs the row's position, which only the file has.
- **Fix.** The fold writes a key delete file for the rows that may be in a damaged or missing file. Readers match its keys with the key pages of the rows that they read. Compaction leaves the targets alone, and converts the keys to positions once it can read them. The catalog, `verify` and `restore --from` convert them as they read.
- **Cost.** A new file kind, written only after damage. Each fold that touches a damaged file adds one such file until the repair or a drop of the table, and reads of that file get slower with each (not measured). A purge of the table waits for the repair.
- **Tests.** `tests/tiering/regressions/test_damaged_file_stops_watermark.py`, and `folds_over_damaged_files_give_every_position_after_a_repair` in the transcoder's tests.
