//! Tables, indexes and sequences in storage, and the executor's access to them.

pub mod column_statistics;
pub mod ctid;
pub mod executor;
pub mod index;
pub mod published;
pub mod relation;
pub mod scan;
pub mod sequence;
pub mod slot;
pub mod table;
