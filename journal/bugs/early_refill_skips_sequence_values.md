# An early refill exhausts a sequence, or restarts its cycle, while values remain

Found by a model that read the early refill.

**Symptom.** A node has used 960 values of 1 to 1,024, and another node takes the values up to 5,120. With `MAXVALUE 5120 CYCLE`, the first node's next value
is 1 instead of 961. With `MAXVALUE 5121`, it returns 5,121 and then fails with 2200H, although 64 values are unused.

**Cause.** A new range replaced the remaining values unless it continued them. The check of the distance to the bound knew only the node's own range.

**Fix.** The node keeps such a range as the successor of the current one, and uses the remaining values first. A cyclic sequence gets no early refill.

**Test.** `tests/transactions/test_sequence_refill.py`.
