# A configuration error printed a misplaced secret

- **Found by** a model during testing, after the fix of [an earlier leak](config_error_prints_password.md).
- **Symptom:** a quoted secret that ended in `==` and started on a new line appeared in the error.
- **Cause:** the parser took it for a key, and the error named the line's key. Serde also quotes unknown keys, and values of the wrong type in fields that are no secrets, such as `read_only = "SECRET"`.
- **Fix:** one function parses the cluster file and the source of `restore --from`. It names only keys that the schema defines, and keeps only the kind of error and what was expected. An invalid address, which may be a URL with a password, is not quoted either.
- **Cost:** a mistyped key is identified by its line, not by its name.
- **Test:** `tests/operations/regressions/test_config_error_prints_misplaced_secret.py`.
