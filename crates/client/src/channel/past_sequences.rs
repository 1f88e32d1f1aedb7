//! The states of sequences at an earlier position. The log keeps only the current ones.

use waterline_types::{Lsn, Result};

use super::Channel;
use super::index_build::wait_for_fold;
use crate::request::Reply;

impl Channel {
    pub(super) async fn fetch_replaced_sequences(&mut self, lsn: Lsn) -> Result<Reply> {
        let reset_lsns = self.client.fetch_control_state().await?.sequence_resets;
        // The creation of the storage that replaces a sequence's is a reset too.
        if reset_lsns.values().all(|&reset_lsn| reset_lsn <= lsn) {
            return Ok(Reply::ReplacedSequences(Default::default()));
        }
        wait_for_fold(&self.client, lsn).await?;
        let mut states = self.client.get_column_store().view_at(lsn).await?.get_manifest().get_sequences_at(lsn);
        states.retain(|id, _| reset_lsns.get(id).is_none_or(|&reset_lsn| reset_lsn > lsn));
        Ok(Reply::ReplacedSequences(states))
    }
}
