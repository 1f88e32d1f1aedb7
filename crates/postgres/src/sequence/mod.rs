//! Sequences that all compute nodes share.

pub unsafe fn initialize() {}
