//! Typed, multiplexed RPC over TCP, with optional TLS.
//!
//! A frame is a little-endian `u32` length and a postcard payload: a request id and a request, or the same id and a
//! result. Frames that are queued while a write is in progress leave in the next write, so a busy connection batches
//! without delay. A busy connection to another machine also holds its calls for up to a millisecond, because packets
//! run out first, and compresses them. Requests on one connection arrive in order; replies may come in any order.

mod compression;
mod frame;
mod handshake;
mod peer;
mod reply_backlog;
mod server;
mod stream_listener;
mod tls_files;

pub use frame::{FlushPolicy, MAX_FRAME_BYTES};
pub use handshake::{Transport, is_loopback_address};
pub use peer::{Peer, ReplyStream};
pub use reply_backlog::{BacklogGuard, set_reply_backlog_limit};
pub use server::UntypedResponder;
pub use server::{Listener, MAX_QUEUED_REPLY_BYTES, ReplyBatch, ReplyQueue, Responder, serve_stream};
#[doc(hidden)]
pub use stream_listener::{AcceptedStream, StreamListener};
pub use tls_files::{create_tls_reloader, load_tls, verify_certificate};

use serde::Serialize;
use serde::de::DeserializeOwned;

/// A set of requests that one listener accepts. Implemented by [`define_service!`](crate::define_service).
pub trait Service: Sized + Send + 'static {
    const NAME: &'static str;

    #[doc(hidden)]
    fn decode_request(name_hash: u16, payload: &[u8], responder: UntypedResponder) -> waterline_types::Result<Self>;
}

/// A request of service `S`.
pub trait Call<S: Service>: Serialize + Send + Sync {
    type Reply: Serialize + DeserializeOwned + Send + 'static;
    /// Identifies the request type on the wire.
    const NAME_HASH: u16;
}

/// FNV-1a, folded to 14 bits so that it is a two-byte varint.
#[doc(hidden)]
pub const fn hash_name(name: &str) -> u16 {
    let (mut hash, mut index) = (0x811c_9dc5_u32, 0);
    while index < name.len() {
        hash = (hash ^ name.as_bytes()[index] as u32).wrapping_mul(0x0100_0193);
        index += 1;
    }
    ((hash >> 14 ^ hash) & 0x3fff) as u16
}

/// Defines a service as an enum with one variant per request type, holding the request and its [`Responder`].
///
/// `define_service!(pub enum EchoRequest { Echo -> String })` lets a `Peer<EchoRequest>` call with an `Echo`, and a
/// listener's handler receives `EchoRequest::Echo(Echo, Responder<String>)`.
#[macro_export]
macro_rules! define_service {
    ($(#[$attribute:meta])* $visibility:vis enum $service:ident { $($request:ident -> $reply:ty),+ $(,)? }) => {
        $(#[$attribute])*
        #[allow(clippy::large_enum_variant)]
        $visibility enum $service {
            $($request($request, $crate::transport::Responder<$reply>)),+
        }

        $(impl $crate::transport::Call<$service> for $request {
            type Reply = $reply;
            const NAME_HASH: u16 = $crate::transport::hash_name(stringify!($request));
        })+

        impl $crate::transport::Service for $service {
            const NAME: &'static str = stringify!($service);

            // An unreachable pattern means that two request names have the same hash.
            #[deny(unreachable_patterns)]
            fn decode_request(
                name_hash: u16,
                payload: &[u8],
                responder: $crate::transport::UntypedResponder,
            ) -> ::waterline_types::Result<Self> {
                match name_hash {
                    $(<$request as $crate::transport::Call<$service>>::NAME_HASH => {
                        responder.decode(payload).map(|(request, responder)| Self::$request(request, responder))
                    })+
                    _ => Err(::waterline_types::error!(Corrupt, "unknown request type {name_hash}")),
                }
            }
        }
    };
}
