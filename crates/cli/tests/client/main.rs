//! The Rust client against a cluster of real processes.

mod cluster;
mod hand_over;
mod history;
mod increments;
mod insert_checks;
mod intents;
mod planned_move;
mod reservations;
mod speculation;
mod wait_visibility;
