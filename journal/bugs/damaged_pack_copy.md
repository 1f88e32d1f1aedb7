# Damaged files were copied under a new checksum

Found by a model that tested storage.

**Symptom.** After one flipped bit in a pack, PostgreSQL gave XX001 and DuckDB returned the wrong value. So did DuckDB on a restored copy.

**Cause.** The catalog's copy of a packed file verified only its directory, and `restore --from` nothing. The store then computed a checksum of the damaged bytes.

**Fix.** The manifest has a CRC-32C of each whole file (`read/verification.rs`). The catalog checks it before it copies. A restore reads each copy back, since an
interrupted run or another file of the pack may have made it, and deletes one that fails.

The existing checksums were not enough: they omit the Parquet footer, pages without values and a delete file's Iceberg columns, which only engines read. Files
of earlier builds have only those, so that part stays open as `old_files_lack_footer_checksum`. Having the built-in store verify whole-object GETs of the
read-write key would cover it there, but a damaged manifest would then look like an outage.

**Cost.** 5 or 6 bytes for each file in manifests of version 3. A restore reads the target once more. Not measured.

**Test.** `tests/pageserver/regressions/test_damaged_pack_copy.py`, which fails on a0916a8.
