//! Answers the backends that list or signal sessions. A backend checks its user's privileges before it asks.

use std::io;
use std::sync::Arc;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{UnixListener, UnixStream};
use waterline_client::sessions::SessionRequest;

use super::listener::ACCEPT_RETRY_INTERVAL;
use super::{Registry, Signal};

pub async fn accept_requests(registry: Arc<Registry>, listener: UnixListener) {
    loop {
        match listener.accept().await {
            Ok((socket, _)) => drop(tokio::spawn(answer_request(registry.clone(), socket))),
            Err(cause) => {
                tracing::warn!(%cause, "cannot accept a backend's request for sessions");
                tokio::time::sleep(ACCEPT_RETRY_INTERVAL).await;
            }
        }
    }
}

async fn answer_request(registry: Arc<Registry>, mut socket: UnixStream) -> io::Result<()> {
    let mut input = Vec::new();
    socket.read_to_end(&mut input).await?;
    let signal_session = |number, signal| registry.get_session(number).inspect(|session| session.send_signal(signal));
    let sessions = match postcard::from_bytes(&input).map_err(io::Error::other)? {
        SessionRequest::ListAll => registry.list_sessions(),
        SessionRequest::ListInDatabase(oid) => {
            registry.list_sessions().into_iter().filter(|session| session.startup.database_oid == oid).collect()
        }
        SessionRequest::Get(number) => Vec::from_iter(registry.get_session(number)),
        SessionRequest::Cancel(number) => Vec::from_iter(signal_session(number, Signal::Cancel)),
        SessionRequest::Terminate(number) => Vec::from_iter(signal_session(number, Signal::Terminate)),
    };
    let reply: Vec<_> = sessions.iter().map(|session| session.collect_info()).collect();
    socket.write_all(&postcard::to_stdvec(&reply).map_err(io::Error::other)?).await
}
