//! Messages, transport and cluster configuration.
