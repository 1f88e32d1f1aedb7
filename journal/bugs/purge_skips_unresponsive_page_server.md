# purge_skips_unresponsive_page_server

- **Found by:** A model that read the purge command.
- **Symptom:** `waterline purge` exited with 0 although a paused or unreachable page server had not rewritten its layers.
- **Cause:** A server whose status request failed counted as stopped.
- **Fix:** Only a refused connection proves that. Otherwise the command fails, after the rest of the purge.
- **Cost:** The command also fails while a page server's machine is switched off.
- **Tests:** `test_purge_skips_unresponsive_page_server.py`.
