# A load stores an encoded header as a row

Found by a model that tested tiering and loads.

- **Symptom.** With `--encoding=WIN1251` the header became a row, and the columns were swapped.
- **Cause.** Line 1 was always decoded as UTF-8.
- **Fix.** PostgreSQL converts line 1 before it is split. Names are compared in NFC.
- **Cost.** A query for each such file. A first line of over 60,000 bytes in another encoding than UTF-8 needs `--header none` or `skip`.
- **Tests.** `test_load_stores_encoded_header_as_row.py`.
