//! The options that select a log position in the bucket.

use std::sync::Arc;

use anyhow::{Result, bail, ensure};
use clap::Args;
use jiff::Timestamp;
use object_store::ObjectStore;
use waterline_columnar::manifest::{Manifest, ManifestReader, TimePosition};
use waterline_types::Lsn;
use waterline_types::record::LeaseHolder;

#[derive(Args)]
#[group(multiple = false)]
pub struct Position {
    /// Use this retained log position instead of the last watermark
    #[arg(long, value_name = "LSN")]
    at_lsn: Option<u64>,
    /// Use the position with every commit up to this time, such as '2026-03-01 14:30:00+01'. It needs a UTC offset
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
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
            (_, Some(time)) => resolve_time(&reader, &latest, time).await?,
            _ => self.at_lsn.map_or(latest.watermark, Lsn),
        };
        ensure!(lsn <= latest.watermark, "LSN {lsn} is not in the bucket, whose watermark is {}", latest.watermark);
        latest.control.check_retained(lsn)?;
        Ok((lsn, reader.load_for_lsn(lsn).await?))
    }
}

/// Like PostgreSQL, accepts a space before the offset, and `UTC` as one.
pub fn parse_time(text: &str) -> Result<Timestamp, String> {
    let text = text.trim().to_uppercase().replace("UTC", "Z").replace(" Z", "Z").replace(" +", "+").replace(" -", "-");
    let format_error =
        |cause| format!("expected a date, a time and a UTC offset, as in '2026-03-01 14:30:00+01': {cause}");
    text.parse().map_err(format_error)
}

async fn resolve_time(reader: &ManifestReader, latest: &Manifest, time: Timestamp) -> Result<Lsn> {
    match reader.find_position_at_time(latest, time.as_microsecond().try_into().unwrap_or(0)).await? {
        TimePosition::At(lsn) => Ok(lsn),
        TimePosition::AtOrAboveWatermark => bail!(
            "--at-time {time} is not before the bucket's last commit, of {}, so the log may hold more commits up to that \
             time; omit the option to use the last watermark",
            Timestamp::from_microsecond(latest.control.commit_unix_us as i64)?
        ),
        TimePosition::NotRetained => {
            bail!("snapshot too old: --at-time {time} precedes the retained commit timestamps")
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn time_needs_an_offset_in_any_of_its_forms() {
        for text in ["2026-03-01 14:30:00+01", "2026-03-01 12:30 -01:00", " 2026-03-01 13:30 utc", "2026-03-01T13:30Z"]
        {
            assert_eq!(parse_time(text).unwrap().to_string(), "2026-03-01T13:30:00Z");
        }
        // PostgreSQL reads the last one as west of Greenwich, and ISO 8601 as east.
        assert!(["2026-03-01 13:30", "2026-03-01 13:30 UTC+1"].iter().all(|text| parse_time(text).is_err()));
    }
}
