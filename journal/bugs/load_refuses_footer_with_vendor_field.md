# A load refuses a footer with a vendor's field

Found by a model that tested public bug reports of similar systems.

- **Symptom.** A file in Dremio 3's layout failed with "Expected list element type of I64".
- **Cause.** The `parquet` crate does not check the Thrift type of a field that it knows.
- **Fix.** The load removes the optional fields of `ColumnMetaData` before decoding. A logical type that does not fit its physical type is still
  refused.
- **Cost.** One copy of the footer.
- **Tests.** `test_load_refuses_footer_with_vendor_field.py`.
