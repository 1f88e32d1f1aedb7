//! Asks the gateway about its sessions.

use std::io::{self, Read, Write};
use std::net::Shutdown;
use std::os::unix::net::UnixStream;

use waterline_client::sessions::{SOCKET_FILE, SessionInfo, SessionRequest};

use crate::error::Report;

/// The gateway answers from memory, so the wait needs no interrupt handling.
pub fn send_request(request: SessionRequest) -> Vec<SessionInfo> {
    exchange_messages(request).unwrap_or_else(|cause| {
        Report::new("58000", format!("the gateway did not answer {request:?}: {cause}")).raise()
    })
}

fn exchange_messages(request: SessionRequest) -> io::Result<Vec<SessionInfo>> {
    let mut socket = UnixStream::connect(format!("../{SOCKET_FILE}"))?;
    socket.write_all(&postcard::to_stdvec(&request).map_err(io::Error::other)?)?;
    socket.shutdown(Shutdown::Write)?;
    let mut reply = Vec::new();
    socket.read_to_end(&mut reply)?;
    postcard::from_bytes(&reply).map_err(io::Error::other)
}
