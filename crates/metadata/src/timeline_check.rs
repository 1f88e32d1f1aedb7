//! Compares the bucket with the log before a metadata service first takes over in a timeline.
//!
//! The disk that `waterline log accept-data-loss-risk` has trusted may end with records that a deposed leader never
//! replicated. The new timeline commits them, so it can differ from the bucket below its own first record.

use waterline_columnar::manifest::Manifest;
use waterline_protocol::LogFeed;
use waterline_protocol::log::FeedFilter;
use waterline_types::record::LeaseHolder;
use waterline_types::{ControlState, ErrorKind, Lsn, Result, error};

use crate::service::Node;

/// Fails with `ClusterFenced` unless the log's records above its last watermark lead to the state of `head`.
///
/// Returns the highest watermark that the result holds for: an earlier timeline's fold may still reach the bucket.
pub async fn check_folded_records(node: &Node, head: &Manifest, log_state: &ControlState) -> Result<Lsn> {
    let (logged_lsn, watermark) = (log_state.watermark.lsn, head.watermark);
    let [head_timelines, log_timelines] = [&head.cluster, &log_state.cluster]
        .map(|cluster| cluster.as_ref().map_or(&[][..], |cluster| &cluster.timeline_starts));
    if head_timelines == log_timelines {
        return Ok(Lsn::MAX);
    }
    if watermark <= logged_lsn {
        return Ok(logged_lsn);
    }
    match replay_records(node, logged_lsn, watermark).await {
        Ok(state) if select_compared_fields(&state) == select_compared_fields(&head.control) => Ok(watermark),
        Err(error) if error.kind != ErrorKind::SnapshotTooOld => Err(error),
        _ => Err(error!(
            ClusterFenced,
            "the cluster is fenced: between LSN {logged_lsn} and {watermark} the bucket has other records than the log \
             that `waterline log accept-data-loss-risk` has kept. Stop every node, and continue with `waterline restore`"
        )),
    }
}

/// Returns what identifies the folded commits, and what a restore takes from the manifest. The last commit's position
/// and timestamp identify its entry, and so all earlier ones. Formats 1 to 3 have no timestamp; for their records, the
/// sessions have the position and outcome of each client's last transactions.
fn select_compared_fields(state: &ControlState) -> impl PartialEq {
    let mut sessions = state.sessions.clone();
    // A manifest of an earlier format may lack this field.
    sessions.values_mut().for_each(|session| session.missed_change_lsn = Lsn::ZERO);
    let pins: Vec<_> = state.leases.iter().filter(|(holder, _)| matches!(holder, LeaseHolder::Pin(_))).collect();
    let last_commit = (state.commit_lsn, state.commit_unix_us);
    (last_commit, &state.write_lsns, sessions, &state.open_intents, &state.sequences, pins, &state.purge_requests)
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
