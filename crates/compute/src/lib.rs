//! The compute node: PostgreSQL supervision and the gateway of its backends.
