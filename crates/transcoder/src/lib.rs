//! Folding of the log into column files, and compaction.
//!
//! Neither role keeps state that outlives a job. After any failure it starts again from the newest manifest, and the
//! files that it had written are left to garbage collection.

pub mod compaction;
pub mod fold;
mod packing;
mod target;

pub use compaction::run_compactor;
pub use fold::run;
pub use target::TargetStore;
