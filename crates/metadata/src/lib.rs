//! The metadata role: the one writer of the manifest, the planner of compactions, the garbage collector, and the
//! Iceberg REST catalog. It needs no state outside the object store and the log.

mod abandoned_indexes;
mod abandoned_loads;
pub mod catalog;
pub mod collector;
mod expiry_clock;
mod maintenance;
mod node;
mod pin_bounds;
pub mod planner;
pub mod restore;
pub mod scheduler;
mod service;
mod timeline_check;
pub mod verify;
pub mod writer;

pub use node::run;
