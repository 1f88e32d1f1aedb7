//! A pooled session's connection to its client.

use std::io;

use bytes::Bytes;

use crate::frontend::ClientStream;

pub struct Client {
    /// For reading only: a direct write would precede `pending_replies`.
    pub stream: ClientStream,
    /// The replies to the first messages of the current batch. They are sent with the next output.
    pub pending_replies: Bytes,
}

impl Client {
    pub async fn send_bytes(&mut self, bytes: &[u8]) -> io::Result<()> {
        match std::mem::take(&mut self.pending_replies) {
            replies if replies.is_empty() => self.stream.send_bytes(bytes).await,
            replies => self.stream.send_bytes(&[&replies, bytes].concat()).await,
        }
    }

    pub async fn close_with(mut self, last_message: &[u8]) {
        self.stream.close_with(&[&self.pending_replies, last_message].concat()).await;
    }
}
