# Objects of earlier builds had no digest (partly open)

Taken from the project's own docs.

- **Symptom.** After its checksum file was lost, the built-in store served engines a damaged object of a0916a8.
- **Cause.** Only a write attached the [digest](bug-lost_checksum_file_blesses_damage.md).
- **Fix.** At its start the store attaches each missing digest, from the checksum file if there is one, and otherwise from the object.
- **Open.** For an object that was damaged and lost its checksum file before that start, the store has nothing to compare with; `waterline verify` finds it. Refusing every such object would also refuse the intact ones whose unsynced checksum files a power loss has removed.
- **Cost.** Three system calls for each object at each start (not measured).
- **Test.** `tests/regressions/test_old_object_lacks_digest.py`
