# Objects of earlier builds had no digest

Taken from the project's own docs.

- **Symptom.** After its checksum file was lost, the built-in store served engines a damaged object of a0916a8.
- **Cause.** Only a write attached the [digest](lost_checksum_file_blesses_damage.md).
- **First fix.** At its start the store attached each missing digest, from the checksum file or else from the object. That accepted an object that was damaged and lost its checksum file before the upgrade. Refusing every such object would also refuse the intact ones whose unsynced checksum files a power loss has removed.
- **Fix.** The bucket's manifests have checksums too. Before it serves, the store replays them from its directory, and checks each column file that has neither digest nor checksum file as `waterline verify` does. One that fails gets no digest and is refused to engines; the next start checks it again.
- **Limit.** No manifest names the catalog's Iceberg metadata and temporary copies. A restarted catalog writes new ones, so only a scan that spans the upgrade reads the old ones.
- **Cost.** One system call for each object at each start, and once the check of those files (not measured).
- **Test.** `tests/tiering/regressions/test_old_object_lacks_digest.py`
