//! Log positions, schemas, and the key, row and log-record encodings.
