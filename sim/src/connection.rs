//! The connections of the production transport. As in TCP, bytes arrive in order, and a loss or a cut link delays them.

use futures::StreamExt;
use futures::channel::mpsc;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, DuplexStream, duplex, split};
use waterline_protocol::transport::{Service, Transport, serve_stream};
use waterline_types::NodeName;

use crate::message::{Reply, Request};
use crate::world::{Host, Responder};

const BUFFER_BYTES: usize = 1 << 20;
const RETRANSMISSION_TIMEOUT_MS: u64 = 50;
const CONNECT_TIMEOUT_MS: u64 = 500;

impl Host {
    /// Returns a transport whose addresses are the names of machines.
    pub fn create_transport(&self) -> Transport {
        let (sender, mut receiver) = mpsc::unbounded();
        let host = self.clone();
        self.spawn_task(async move {
            while let Some((server, stream)) = receiver.next().await {
                host.spawn_task(host.clone().forward_connection(server, stream));
            }
        });
        Transport::with_connector(move |address| {
            let (client_stream, network_stream) = duplex(BUFFER_BYTES);
            sender.unbounded_send((NodeName::from(address), network_stream)).expect("the machine is running");
            client_stream
        })
    }

    /// Answers a `Request::Connect`, and passes the connection's requests to `handler`, each with whether the next has arrived.
    pub fn accept_connection<S: Service>(
        &self,
        stream: DuplexStream,
        responder: Responder,
        handler: impl FnMut(S, bool) + 'static,
    ) {
        responder.send(Ok(Reply::Done));
        self.spawn_task(async move { drop(serve_stream(stream, handler).await) });
    }

    async fn forward_connection(self, server: NodeName, client_stream: DuplexStream) {
        let (server_stream, accepted_stream) = duplex(BUFFER_BYTES);
        if self.call_node(&server, Request::Connect(accepted_stream), CONNECT_TIMEOUT_MS).await.is_ok() {
            let (client_input, client_output) = split(client_stream);
            let (server_input, server_output) = split(server_stream);
            tokio::select! {
                biased;
                _ = self.forward_bytes(client_input, server_output, &self.name, &server) => {}
                _ = self.forward_bytes(server_input, client_output, &server, &self.name) => {}
            }
        }
    }

    async fn forward_bytes(
        &self,
        mut input: impl AsyncRead + Unpin,
        mut output: impl AsyncWrite + Unpin,
        from: &NodeName,
        to: &NodeName,
    ) -> std::io::Result<()> {
        let mut packet = Vec::with_capacity(64 << 10);
        while input.read_buf(&mut packet).await? > 0 {
            while !self.world.transmit_packet(from, to).await {
                self.sleep_ms(RETRANSMISSION_TIMEOUT_MS).await;
            }
            output.write_all(&packet).await?;
            packet.clear();
        }
        Ok(())
    }
}
