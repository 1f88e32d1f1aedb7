//! The RPC transport on real loopback sockets.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::task::JoinHandle;
use waterline_protocol::config::{RequestBatching, Secret};
use waterline_protocol::define_service;
use waterline_protocol::transport::{Listener, Peer, ReplyBatch, Transport};
use waterline_types::{ClusterVersion, ErrorKind};

#[derive(Serialize, Deserialize)]
struct Echo {
    text: String,
    delay_ms: u64,
}

#[derive(Serialize, Deserialize)]
struct Discard;

#[derive(Serialize, Deserialize)]
struct CountTo(u32);

/// Gets one deferred reply and never ends.
#[derive(Serialize, Deserialize)]
struct Defer;

define_service! {
    enum TestRequest { Echo -> String, CountTo -> u32, Defer -> u32, Discard -> () }
}

fn create_transport(secret: &str) -> Transport {
    Transport::without_tls(Secret(secret.into()))
}

async fn start_server(address: &str) -> (String, JoinHandle<()>) {
    let listener = Listener::bind(&create_transport("secret"), address).await.unwrap();
    let address = listener.get_address().unwrap().to_string();
    let handler = |request| match request {
        TestRequest::Echo(echo, responder) => drop(tokio::spawn(async move {
            tokio::time::sleep(Duration::from_millis(echo.delay_ms)).await;
            responder.send(Ok(echo.text));
        })),
        TestRequest::CountTo(CountTo(last), responder) => {
            (1..last).for_each(|number| responder.send_partial(&number).unwrap());
            ReplyBatch::default().add_reply(responder, Ok(last));
        }
        TestRequest::Defer(Defer, responder) => {
            responder.defer_partial(&7).unwrap();
            std::mem::forget(responder);
        }
        TestRequest::Discard(Discard, responder) => drop(responder),
    };
    (address, tokio::spawn(listener.serve(handler)))
}

fn build_echo(text: &str, delay_ms: u64) -> Echo {
    Echo { text: text.into(), delay_ms }
}

#[tokio::test]
async fn replies_reach_their_callers_in_any_order() {
    let (address, _server) = start_server("127.0.0.1:0").await;
    let peer = Peer::<TestRequest>::new(&create_transport("secret"), &address);
    let texts: Vec<String> = (0..500).map(|index| index.to_string().repeat(index * 10)).collect();
    let calls = texts.iter().zip((0..20).rev().cycle()).map(|(text, delay_ms)| peer.call(&build_echo(text, delay_ms)));
    assert_eq!(try_join_all(calls).await.unwrap(), texts);
    assert_eq!(peer.call(&Discard).await.unwrap_err().kind, ErrorKind::Unavailable);
}

#[tokio::test]
async fn a_stream_delivers_its_replies_in_order_and_fails_with_the_connection() {
    let (address, _server) = start_server("127.0.0.1:0").await;
    let peer = Peer::<TestRequest>::new(&create_transport("secret"), &address);
    drop(peer.call_stream(&CountTo(10)).unwrap());
    let mut replies = peer.call_stream(&CountTo(1000)).unwrap();
    for number in 1..=1000 {
        assert_eq!(replies.receive_reply().await.unwrap(), number);
    }
    assert_eq!(replies.try_receive_reply().unwrap(), None);
    peer.disconnect();
    assert_eq!(replies.receive_reply().await.unwrap_err().kind, ErrorKind::Unavailable);
}

#[tokio::test]
async fn a_deferred_reply_waits_for_the_next_reply_and_precedes_it() {
    let (address, _server) = start_server("127.0.0.1:0").await;
    let peer = Peer::<TestRequest>::new(&create_transport("secret"), &address);
    let mut replies = peer.call_stream(&Defer).unwrap();
    assert!(tokio::time::timeout(Duration::from_millis(50), replies.receive_reply()).await.is_err());
    assert_eq!(peer.call(&CountTo(1)).await.unwrap(), 1);
    assert_eq!(replies.try_receive_reply().unwrap(), Some(7));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_batching_connection_delivers_every_call() {
    let (address, _server) = start_server("127.0.0.1:0").await;
    let transport = create_transport("secret").with_request_batching(RequestBatching::Always);
    let peer = &Peer::<TestRequest>::new(&transport, &address);
    let run_caller = async |caller_index: usize| {
        for index in 0..50 {
            let text = "x".repeat((caller_index * index) % 7 * 100);
            assert_eq!(peer.call(&build_echo(&text, 0)).await?, text);
            if caller_index == 0 {
                peer.send(&Discard)?;
            }
        }
        waterline_types::Result::<()>::Ok(())
    };
    try_join_all((0..100).map(run_caller)).await.unwrap();
}

#[tokio::test]
async fn pending_calls_fail_when_the_connection_ends_and_later_calls_reconnect() {
    let (address, _server) = start_server("127.0.0.1:0").await;
    let peer = Peer::<TestRequest>::new(&create_transport("secret"), &address);
    let pending_call = peer.call(&build_echo("never", u32::MAX.into()));
    peer.call(&build_echo("first", 0)).await.unwrap();
    peer.disconnect();
    assert_eq!(pending_call.await.unwrap_err().kind, ErrorKind::Unavailable);
    assert_eq!(peer.call(&build_echo("second", 0)).await.unwrap(), "second");
}

#[tokio::test]
async fn a_wrong_secret_is_refused() {
    let (address, _server) = start_server("127.0.0.1:0").await;
    let peer = Peer::<TestRequest>::new(&create_transport("other"), &address);
    assert_eq!(peer.call(&build_echo("", 0)).await.unwrap_err().kind, ErrorKind::Unauthorized);
}

#[tokio::test]
async fn an_open_connection_ends_when_the_cluster_version_passes_its_own() {
    let transport = create_transport("secret");
    let listener = Listener::bind(&transport, "127.0.0.1:0").await.unwrap();
    let peer = Peer::<TestRequest>::new(&create_transport("secret"), &listener.get_address().unwrap().to_string());
    tokio::spawn(listener.serve(|request| {
        let TestRequest::Discard(Discard, responder) = request else { return };
        responder.send(Ok(()));
    }));
    peer.call(&Discard).await.unwrap();
    transport.set_cluster_version(ClusterVersion(99));
    assert_eq!(peer.call(&Discard).await.unwrap_err().kind, ErrorKind::Unavailable);
    let error = peer.call(&Discard).await.unwrap_err();
    assert!(error.message.ends_with("protocol versions 4 to 6, and the cluster has version 99"), "{error}");
}

#[tokio::test]
async fn a_listener_beyond_loopback_requires_tls() {
    let error = Listener::bind(&create_transport("secret"), "0.0.0.0:0").await.err().unwrap();
    assert!(error.message.contains("[tls]"), "{error}");
}

#[tokio::test]
async fn an_oversized_frame_or_another_version_closes_the_connection() {
    let (address, _server) = start_server("127.0.0.1:0").await;
    for (input, expected_text) in [(&b"\xff\xff\xff\x7f"[..], ""), (b"\x05\0\0\0WTRL\x63", "protocol version 99")] {
        let mut socket = TcpStream::connect(&address).await.unwrap();
        socket.write_all(input).await.unwrap();
        let mut output = Vec::new();
        socket.read_to_end(&mut output).await.unwrap();
        assert_eq!(output.is_empty(), expected_text.is_empty());
        assert!(String::from_utf8_lossy(&output).contains(expected_text));
    }
}

#[tokio::test]
async fn requests_are_not_read_while_many_replies_are_queued() {
    static HANDLED_COUNT: AtomicUsize = AtomicUsize::new(0);
    let listener = Listener::bind(&create_transport("secret"), "127.0.0.1:0").await.unwrap();
    let peer = Peer::<TestRequest>::new(&create_transport("secret"), &listener.get_address().unwrap().to_string());
    tokio::spawn(listener.serve(|request| {
        let TestRequest::Echo(echo, responder) = request else { return };
        HANDLED_COUNT.fetch_add(1, Ordering::Relaxed);
        responder.send(Ok(echo.text.repeat(1 << 20)));
    }));
    let calls: Vec<_> = (0..100).map(|_| peer.call(&build_echo("a", 0))).collect();
    for (index, call) in calls.into_iter().enumerate() {
        assert_eq!(call.await.unwrap().len(), 1 << 20);
        assert!(HANDLED_COUNT.load(Ordering::Relaxed) < index + 60);
    }
}
