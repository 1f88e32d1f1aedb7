//! The Rust client against a cluster of real processes.

mod cluster;
mod history;
mod intents;
mod speculation;
