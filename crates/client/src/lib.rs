//! Transactions, routing, retries and scans.
