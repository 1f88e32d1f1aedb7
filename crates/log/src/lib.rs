//! The quorum log.
