//! The page server: replays its shards of the log into row pages, owns row locks, and reads cold rows.

mod background;
mod budget;
mod cold;
pub mod locks;
mod node;
mod reads;
mod replay;
mod resident;
mod server;
pub mod store;
mod usage;
mod waits;

pub use node::run;
