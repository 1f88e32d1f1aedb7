//! Row pages, row locks and cold reads.
