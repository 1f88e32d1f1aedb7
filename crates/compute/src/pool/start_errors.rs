//! Decides which of a pool's waiters learn that a backend has failed to start.

use std::time::Instant;

use bytes::Bytes;

use super::PoolState;
use crate::frontend::wire::{ErrorResponse, HEADER_BYTES, get_error_field};

/// Prefixes of the SQLSTATEs that can end without an operator: a conflict, a lack of resources, a lock timeout, a signal or
/// a restart, and an outage of storage.
const TRANSIENT_SQLSTATES: [&str; 5] = ["40", "53", "55P03", "57", "58000"];
pub const TOO_MANY_CONNECTIONS: &str = "53300";

pub enum GrantError {
    /// The batch fails as at any limit of the node.
    Statement(Box<ErrorResponse>),
    /// The session ends with this message.
    Session(Bytes),
}

/// Returns the FATAL `message` of a backend as an ERROR, unless its cause is transient.
fn convert_permanent_error(message: &[u8]) -> Option<ErrorResponse> {
    let get_field = |field_type| {
        get_error_field(&message[HEADER_BYTES..], field_type).map(|text| String::from_utf8_lossy(text).into_owned())
    };
    let sqlstate = get_field(b'C').filter(|code| !TRANSIENT_SQLSTATES.iter().any(|prefix| code.starts_with(prefix)))?;
    Some(ErrorResponse {
        severity: "ERROR",
        sqlstate: sqlstate.into(),
        message: format!("could not start a backend: {}", get_field(b'M')?),
        detail: get_field(b'D'),
        hint: get_field(b'H'),
    })
}

impl PoolState {
    /// A pool with backends may still serve its waiters, so only those that have already waited at the previous failure get an error.
    pub(super) fn record_start_failure(&mut self, message: &Bytes, has_backends: bool) {
        let previous_failure_time = self.start_failure_time.replace(Instant::now());
        if !has_backends && get_error_field(&message[HEADER_BYTES..], b'C') != Some(TOO_MANY_CONNECTIONS.as_bytes()) {
            for waiter in self.waiters.drain(..) {
                drop(waiter.sender.send(Err(GrantError::Session(message.clone()))));
            }
        } else if let Some(error) = convert_permanent_error(message) {
            while let Some(waiter) = self.waiters.pop_front_if(|waiter| Some(waiter.start_time) < previous_failure_time)
            {
                drop(waiter.sender.send(Err(GrantError::Statement(Box::new(error.clone())))));
            }
        }
    }
}
