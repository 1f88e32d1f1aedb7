# load_omits_custom_timeout_setting

- **Found by:** A model that tested the clients and connectors, by reading.
- **Symptom:** A default that reads the owner's setting `shop.payment_timeout` got no value during a load.
- **Cause:** The pattern that omits PostgreSQL's timeouts also matched custom settings.
- **Fix:** It matches only names without a dot.
- **Cost:** None.
- **Tests:** `tests/operations/regressions/test_load_omits_custom_timeout_setting.py`.
