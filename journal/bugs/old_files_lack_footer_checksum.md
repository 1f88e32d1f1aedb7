# Damage in the footer of an old file went unnoticed

Left open by the [fix of damaged copies](damaged_pack_copy.md).

- **Symptom.** `verify` passed a file of a0916a8 with a flipped bit in its Parquet footer. `restore --from` and the catalog use the same check before a copy.
- **Cause.** Such a file has no checksum of the footer, of pages without values, or of the columns that only engines read.
- **Fix.** `write/footer.rs` derives those columns from the checksummed ones, builds the footer again from the pages, and compares both. The Parquet decoder panicked on some damaged pages, so such a panic is reported as damage.
- **Rejected.** Rewriting old files would not reach the files of pins.
- **Cost.** Checking an old file reads it twice, decodes and encodes every value, and holds one row group in memory (not measured). A Parquet library that serializes footers differently would fail intact old files; the test of the stored clusters would show that.
- **Tests.** `tests/tiering/regressions/test_old_files_lack_footer_checksum.py`. Two tests in `crates/columnar/tests/files/values.rs` flip each bit of two files, and verify intact files of extreme values.
