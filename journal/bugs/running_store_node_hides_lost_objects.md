# running_store_node_hides_lost_objects

- **Status:** Fixed.
- **Found by:** A model that reviewed the store of several nodes.
- **Mechanism:** [The built-in store on several nodes](../decisions/store-of-several-nodes.md).
- **Symptom:** If `objects/BUCKET` was removed under a running node, that node answered 404 for its objects. After one put and a restart it served again, and listings had 25 of 30 keys.
- **Cause:** The disk was checked only at the start, by the existence of that directory, and a put created it again.
- **Fix:** A put fails without the directory. A node of several answers 503 for a key that is in its index but not on its disk.
- **Tests:** `test_node_emptied_while_running_reports_no_object_as_absent` in `test_store_nodes.py`.
