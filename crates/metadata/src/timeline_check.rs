//! Compares the bucket with the log before a metadata service first takes over in a timeline.
//!
//! The disk that `waterline log accept-data-loss-risk` has trusted may end with records that a deposed leader never
//! replicated. The new timeline commits them, so it can differ from the bucket below its own first record.

use waterline_columnar::manifest::Manifest;
use waterline_protocol::LogFeed;
use waterline_protocol::log::FeedFilter;
use waterline_types::{ControlState, ErrorKind, Lsn, Result, error};

use crate::service::Node;

/// Fails with `ClusterFenced` unless the log's records above its last watermark lead to the state of `head`.
pub async fn check_folded_records(node: &Node, head: &Manifest, log_state: &ControlState) -> Result<()> {
    let (logged_lsn, watermark) = (log_state.watermark.lsn, head.watermark);
    if head.cluster.is_none() || head.cluster == log_state.cluster || watermark <= logged_lsn {
        return Ok(());
    }
    let expected = &head.control;
    match replay_records(node, logged_lsn, watermark).await {
        // The sessions have the position and outcome of each client's last transactions.
        Ok(state)
            if (state.commit_lsn, &state.write_lsns, &state.sessions, &state.open_intents)
                == (expected.commit_lsn, &expected.write_lsns, &expected.sessions, &expected.open_intents) =>
        {
            Ok(())
        }
        Err(error) if error.kind != ErrorKind::SnapshotTooOld => Err(error),
        _ => Err(error!(
            ClusterFenced,
            "the cluster is fenced: between LSN {logged_lsn} and {watermark} the bucket has other records than the log \
             that `waterline log accept-data-loss-risk` has kept. Stop every node, and continue with `waterline restore`"
        )),
    }
}

async fn replay_records(node: &Node, base_lsn: Lsn, last_lsn: Lsn) -> Result<ControlState> {
    let mut state = match base_lsn {
        Lsn::ZERO => ControlState::default(),
        _ => ControlState::clone(&node.reader.load_for_lsn(base_lsn).await?.control),
    };
    if state.lsn != base_lsn {
        return Err(error!(SnapshotTooOld, "no retained manifest has the watermark {base_lsn}"));
    }
    let mut feed = LogFeed::new(node.log.clone(), base_lsn, FeedFilter::All);
    while state.lsn < last_lsn {
        for (lsn, record) in feed.read_batch().await?.records.iter().take_while(|(lsn, _)| *lsn <= last_lsn) {
            state.apply(*lsn, record);
        }
    }
    Ok(state)
}
