# A late copy of `pin release` deleted the next pin of that name

- **Found by** a model that tested client histories.
- **Symptom:** after a stall of 3 s the command resent its request and succeeded. The first copy arrived after `pin create`, and the new pin's position was collected.
- **Cause:** the client resends every record, but lease records had no precondition.
- **Fix:** a change of a pin names the version of the pins that its command has read, and a session numbers the changes of its leases. The log rejects a version that has been used. A session repeats a change whose outcome it does not know, and a catalog's renewal never shortens a lease.
- **Cost:** a new kind of record in format 3; two more requests to the log for each `pin` command (counted).
- **Tests:** `tests/tiering/regressions/test_late_pin_release_drops_new_pin.py`, `late_copy_of_a_request_changes_no_lease`.
