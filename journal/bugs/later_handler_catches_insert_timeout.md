# later_handler_catches_insert_timeout

- **Found by:** A model that tested server-side SQL.
- **Symptom:** An exception block caught the `lock_timeout` of an INSERT before it, and the function committed without the block.
- **Cause:** The block's first use of storage runs the enclosing checks, and hid only a duplicate from its handler.
- **Fix:** Every error of those checks but a cancellation is kept for the enclosing statement. RAISE of an error also runs the checks first, whatever its SQLSTATE.
- **Cost:** None.
- **Test:** `tests/transactions/regressions/test_later_handler_catches_insert_timeout.py`.
