//! Folding of the log into column files, and compaction.
