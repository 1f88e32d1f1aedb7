"""The stress test: records the order workload at a high rate on several machines, and checks the record in SQL."""
