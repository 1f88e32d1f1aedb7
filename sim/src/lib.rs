//! A deterministic simulator of a whole cluster, and an exhaustive check of the election rule.
//!
//! The client, the log node, the lock table, the fold and the manifest commit are the production code. Time, the network,
//! disks and the code around those state machines are simulated, on one thread and from one seed. The [`model`] is told
//! of every commit, reply and manifest, and panics at the first broken promise.

mod clock;
mod connection;
mod disk;
pub mod election_model;
mod faults;
mod lock_free;
mod message;
mod model;
mod registry;
mod roles;
mod scenario;
mod world;

pub use lock_free::MarkFault;
pub use scenario::{Failure, PlantedFault, Report, Scenario, run_simulation};
