//! Maps a time to a log position in a running cluster.

use std::time::{SystemTime, UNIX_EPOCH};

use waterline_columnar::manifest::TimePosition;
use waterline_columnar::manifest::rpc::FoldThrough;
use waterline_types::{ClusterVersion, Lsn, Result, error};

use super::Client;

impl Client {
    /// Returns the retained position that has every commit up to `unix_us`, and ends before the first later one.
    /// The position is not leased. Only folds record commit timestamps, so a recent time causes one.
    pub async fn find_position_at_time(&self, unix_us: u64) -> Result<Lsn> {
        if u128::from(unix_us) > SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_micros() {
            return Err(error!(InvalidInput, "the time is in the future"));
        }
        let (commit_lsn, store) = (self.fetch_read_position().await?.commit_lsn, self.get_column_store());
        let lsn = loop {
            let latest = store.refresh().await?;
            // An idle cluster does not fold the end of an upgrade.
            if latest.control.version < ClusterVersion::V6 {
                let control = self.fetch_control_state().await?;
                if control.version >= ClusterVersion::V6 {
                    self.0.transcoder.call_active(&FoldThrough(control.lsn)).await?;
                    continue;
                }
            }
            match store.get_manifest_reader().find_position_at_time(&latest, unix_us).await? {
                TimePosition::At(lsn) => break Some(lsn),
                _ if latest.watermark < commit_lsn => {
                    self.0.transcoder.call_active(&FoldThrough(commit_lsn)).await?;
                }
                TimePosition::AtOrAboveWatermark => break Some(latest.watermark),
                TimePosition::NotRetained => break None,
            }
        };
        let control = self.fetch_control_state().await?;
        lsn.filter(|&lsn| control.check_retained(lsn).is_ok()).ok_or_else(|| {
            error!(
                SnapshotTooOld,
                "snapshot too old: the time precedes the retained history (settings.retention_seconds)"
            )
        })
    }
}
