# A flipped bit in a transaction's temporary file was committed

Found by a model that tested histories. The writes of a large transaction were damaged on the compute node's disk, and committed
under a new checksum.

**Cause.** The file had no checksum. Nor had the file of row handles, from which updates and triggers read their rows.

**Fix.** Each block of both files has a CRC-32C in memory. A mismatch fails the transaction with XX001.

**Cost.** One checksum for each block written or read, and 24 bytes of memory for each 4 or 8 kB. Not measured.

**Test.** `tests/transactions/regressions/test_damaged_spill_file_commits.py` fails on a0916a8 and passes now. Its last test damages the
handles.
