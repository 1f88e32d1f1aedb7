//! The DataFusion query server.
