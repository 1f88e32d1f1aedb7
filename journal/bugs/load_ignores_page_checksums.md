# A load ignores page checksums

Found by a model that tested public bug reports of similar systems.

- **Symptom.** A Parquet file with one flipped bit loaded 16,884,766 instead of 107,550.
- **Cause.** The `parquet` crate verifies a page only with its feature `crc`.
- **Fix.** The feature is enabled. A mismatch discards the load, and names the file, the column and the row at which it was read.
- **Cost.** A CRC-32 of each page that has a checksum. It was not measured.
- **Tests.** `test_load_ignores_page_checksums.py`.
