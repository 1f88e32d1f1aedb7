//! The options that select a log position in the bucket.

use std::sync::Arc;

use anyhow::{Result, bail, ensure};
use clap::Args;
use jiff::Timestamp;
use object_store::ObjectStore;
use waterline_columnar::manifest::{Manifest, ManifestReader, find_lsn_at_time};
use waterline_types::Lsn;
use waterline_types::record::LeaseHolder;

#[derive(Args)]
#[group(multiple = false)]
pub struct Position {
    /// Use this retained log position instead of the last watermark
    #[arg(long, value_name = "LSN")]
    at_lsn: Option<u64>,
    /// Use the position with every commit up to this time, such as '2026-03-01 14:30:00+01'. It needs a UTC offset
    #[arg(long, value_name = "TIME")]
    at_time: Option<Timestamp>,
    /// Use the position of this pin
    #[arg(long, value_name = "NAME")]
    pin: Option<String>,
}

impl Position {
    pub fn is_latest(&self) -> bool {
        self.at_lsn.is_none() && self.at_time.is_none() && self.pin.is_none()
    }

    /// Returns the position and a manifest that covers it.
    pub async fn load_manifest(&self, store: &Arc<dyn ObjectStore>) -> Result<(Lsn, Arc<Manifest>)> {
        let reader = ManifestReader::new(store.clone());
        let latest = reader.load_latest().await?;
        let lsn = match (&self.pin, self.at_time) {
            (Some(name), _) => match latest.control.leases.get(&LeaseHolder::Pin(name.clone())) {
                Some(lease) => lease.lsn,
                None => bail!("the bucket has no pin named {name:?}"),
            },
            (_, Some(time)) => resolve_time(store, &latest, time).await?,
            _ => self.at_lsn.map_or(latest.watermark, Lsn),
        };
        ensure!(lsn <= latest.watermark, "LSN {lsn} is not in the bucket, whose watermark is {}", latest.watermark);
        latest.control.check_retained(lsn)?;
        Ok((lsn, reader.load_for_lsn(lsn).await?))
    }
}

async fn resolve_time(store: &dyn ObjectStore, latest: &Manifest, time: Timestamp) -> Result<Lsn> {
    if let Some(lsn) = find_lsn_at_time(store, time.as_microsecond().try_into().unwrap_or(0)).await? {
        return Ok(lsn);
    }
    let last_time = Timestamp::from_microsecond(latest.control.commit_unix_us as i64)?;
    ensure!(
        last_time > Timestamp::UNIX_EPOCH,
        "--at-time needs commit timestamps, which begin with the first commit after an upgrade or a restore"
    );
    ensure!(
        time < last_time,
        "--at-time {time} is not before the bucket's last commit, of {last_time}, so the log may hold more commits up to \
         that time; omit the option to use the last watermark"
    );
    bail!("snapshot too old: --at-time {time} precedes the retained commit timestamps")
}
