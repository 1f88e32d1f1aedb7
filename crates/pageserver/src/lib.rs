//! The page server: replays its shards of the log into row pages, owns row locks, and reads cold rows.

mod background;
mod budget;
mod cold;
mod cold_preload;
mod deferred_requests;
mod intent_reader;
mod key_prefetch;
mod load;
pub mod locks;
mod node;
mod peers;
mod pending_intents;
mod reads;
mod recovery;
mod replay;
mod replica_copy;
mod reply_memory;
mod resident;
mod resident_load;
mod resident_transfer;
mod row_locations;
mod saved_manifest;
mod server;
pub mod store;
mod usage;
mod waits;
mod warm_up;

pub use node::run;
pub use server::get_required_lsn;
