# catalog_repair_restores_revoked_privilege

- **Found by:** A model that tested the catalog.
- **Symptom:** If format 4 had stored an altered function of the extension, an upgraded node gave it its default owner and privileges again.
- **Cause:** The repair discarded the whole stored row.
- **Fix:** It restores the definition, and keeps the stored owner and privileges.
- **Cost:** None.
- **Tests:** `tests/upgrade/test_damaged_catalog.py`.
