//! Drives the servers of a store through S3 clients.

mod client_retries;
mod fixture;
mod nodes;
mod protocol;
