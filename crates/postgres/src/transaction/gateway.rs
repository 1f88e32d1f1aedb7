//! Asks the gateway about its sessions.

use std::io::{self, Read, Write};
use std::net::Shutdown;
use std::os::unix::net::UnixStream;

use serde::de::DeserializeOwned;
use waterline_ipc::sessions::{DatabaseCounters, SOCKET_FILE, SessionInfo, SessionRequest};

use crate::pg::error::Report;

pub fn send_request(request: SessionRequest) -> Vec<SessionInfo> {
    call_gateway(request)
}

pub fn fetch_counters() -> Option<DatabaseCounters> {
    call_gateway(SessionRequest::GetCounters)
}

/// The gateway answers from memory, so the wait needs no interrupt handling.
pub fn call_gateway<T: DeserializeOwned>(request: SessionRequest) -> T {
    exchange_messages(&request).unwrap_or_else(|cause| {
        Report::new("58000", format!("the gateway did not answer {request:?}: {cause}")).raise()
    })
}

pub fn exchange_messages<T: DeserializeOwned>(request: &SessionRequest) -> io::Result<T> {
    let mut socket = UnixStream::connect(format!("../{SOCKET_FILE}"))?;
    socket.write_all(&postcard::to_stdvec(request).map_err(io::Error::other)?)?;
    socket.shutdown(Shutdown::Write)?;
    let mut reply = Vec::new();
    socket.read_to_end(&mut reply)?;
    postcard::from_bytes(&reply).map_err(io::Error::other)
}
