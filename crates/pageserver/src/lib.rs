//! The page server: replays its shards of the log into row pages, owns row locks, and reads cold rows.

pub mod store;
