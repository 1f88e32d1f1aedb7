//! Answers the backends that list or signal sessions, or change their subscriptions. A backend checks its user's privileges before it asks.

use std::io;
use std::sync::Arc;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{UnixListener, UnixStream};
use waterline_ipc::sessions::SessionRequest;

use super::listener::ACCEPT_RETRY_INTERVAL;
use super::{EndCause, Registry, Signal};
use crate::notifications::Listener;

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
    let record_termination =
        |number| registry.get_session(number).inspect(|session| session.record_end_cause(EndCause::Operator));
    let get_hub = || *registry.notification_hub.get().expect("the hub exists before the first login");
    let sessions = match postcard::from_bytes(&input).map_err(io::Error::other)? {
        SessionRequest::ListAll => registry.list_sessions(),
        SessionRequest::ListInDatabase(oid) => registry.list_sessions_for_ddl(oid),
        SessionRequest::ListRowWaiters => {
            registry.list_sessions().into_iter().filter(|session| session.is_waiting_for_row()).collect()
        }
        SessionRequest::Get(number) => Vec::from_iter(registry.get_session(number)),
        SessionRequest::Cancel(number) => Vec::from_iter(signal_session(number, Signal::Cancel)),
        SessionRequest::Terminate(number) => {
            record_termination(number);
            Vec::from_iter(signal_session(number, Signal::Terminate))
        }
        SessionRequest::RecordTermination(number) => {
            record_termination(number);
            Vec::new()
        }
        SessionRequest::GetCounters => {
            return send_reply(socket, postcard::to_stdvec(&registry.collect_counters())).await;
        }
        SessionRequest::GetSubscription(number) => {
            let session = registry.get_session(number);
            let subscription = session.and_then(|session| session.listener.get().map(Listener::get_subscription));
            return send_reply(socket, postcard::to_stdvec(&subscription.unwrap_or_default())).await;
        }
        SessionRequest::SetSubscription(number, subscription) => {
            let encoding = registry.get_session(number).and_then(|session| {
                let create_listener = || Listener::new(get_hub(), number, session.startup.database_oid);
                session.listener.get_or_init(create_listener).set_subscription(subscription);
                session.get_listener_encoding()
            });
            return send_reply(socket, postcard::to_stdvec(&encoding)).await;
        }
        SessionRequest::GetNotificationQueueUsage => {
            return send_reply(socket, postcard::to_stdvec(&get_hub().get_queue_usage())).await;
        }
        SessionRequest::GetTieredRowCount(table) => {
            let row_count = registry.client.get().map_or(0, |client| client.get_tiered_row_count(table));
            return send_reply(socket, postcard::to_stdvec(&row_count)).await;
        }
        SessionRequest::TakeTableCounts => {
            return send_reply(socket, postcard::to_stdvec(&registry.take_table_counts())).await;
        }
        SessionRequest::ResetCounters(oid) => {
            registry.reset_counters(oid);
            Vec::new()
        }
    };
    let reply: Vec<_> = sessions.iter().map(|session| session.collect_info()).collect();
    send_reply(socket, postcard::to_stdvec(&reply)).await
}

async fn send_reply(mut socket: UnixStream, encoded_reply: postcard::Result<Vec<u8>>) -> io::Result<()> {
    socket.write_all(&encoded_reply.map_err(io::Error::other)?).await
}
