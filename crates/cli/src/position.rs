//! The options that select a log position in the bucket.

use std::sync::Arc;

use anyhow::{Result, ensure};
use clap::Args;
use object_store::ObjectStore;
use waterline_columnar::manifest::{Manifest, ManifestReader};
use waterline_types::Lsn;
use waterline_types::record::LeaseHolder;

#[derive(Args)]
#[group(multiple = false)]
pub struct Position {
    /// Use this retained log position instead of the last watermark
    #[arg(long, value_name = "LSN")]
    at_lsn: Option<u64>,
    /// Use the position of this pin
    #[arg(long, value_name = "NAME")]
    pin: Option<String>,
}

impl Position {
    pub fn is_latest(&self) -> bool {
        self.at_lsn.is_none() && self.pin.is_none()
    }

    /// Returns the position and a manifest that covers it.
    pub async fn load_manifest(&self, store: &Arc<dyn ObjectStore>) -> Result<(Lsn, Arc<Manifest>)> {
        let reader = ManifestReader::new(store.clone());
        let latest = reader.load_latest().await?;
        let lsn = match &self.pin {
            Some(name) => match latest.control.leases.get(&LeaseHolder::Pin(name.clone())) {
                Some(lease) => lease.lsn,
                None => anyhow::bail!("the bucket has no pin named {name:?}"),
            },
            None => self.at_lsn.map_or(latest.watermark, Lsn),
        };
        ensure!(lsn <= latest.watermark, "LSN {lsn} is not in the bucket, whose watermark is {}", latest.watermark);
        latest.control.check_retained(lsn)?;
        Ok((lsn, reader.load_for_lsn(lsn).await?))
    }
}
