//! Makes one transaction's commit depend on the locks of another, as a session's writes do on its advisory locks.

use waterline_types::{Result, ShardSet, error};

use super::locks::check_epochs;
use super::{Channel, OpenTransaction};
use crate::request::{LockProof, Reply};

impl Channel {
    pub(super) async fn get_lock_proof(&mut self, shards: ShardSet) -> Result<Reply> {
        let (client, transaction) = self.get_or_begin_transaction();
        // The commit would fail anyway. With current routes, the error names the cause.
        client.fetch_read_position().await?;
        let epochs = transaction.granted_epochs.iter().copied().filter(|&(shard, _)| shards.contains(shard)).collect();
        let session = transaction.id.session;
        if session != client.0.session.get_id() {
            return Err(error!(SessionFenced, "session {session} was fenced"));
        }
        check_epochs(&client.0.router, &epochs).map(|()| Reply::LockProof(LockProof { session, epochs }))
    }
}

impl OpenTransaction {
    /// The log accepts a commit only while its session and its epochs are current, so it checks the proof too.
    pub(super) fn adopt_required_locks(&mut self) -> Result<()> {
        let Some(proof) = self.required_locks.take() else { return Ok(()) };
        if proof.session != self.id.session {
            return Err(error!(SessionFenced, "locks were lost: session {} was fenced", proof.session));
        }
        self.record_epochs(&proof.epochs)
    }
}
