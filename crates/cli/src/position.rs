//! The options that select a log position in the bucket.

use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use jiff::{SignedDuration, Timestamp};
use object_store::ObjectStore;
use waterline_client::Client;
use waterline_columnar::manifest::{Manifest, ManifestReader, TimePosition};
use waterline_types::Lsn;
use waterline_types::record::LeaseHolder;

use crate::pin::get_pinned_lsn;

#[derive(Args)]
#[group(multiple = false)]
pub struct Position {
    /// Use this retained log position instead of the last watermark
    #[arg(long, value_name = "LSN")]
    at_lsn: Option<u64>,
    /// Use the position with every commit up to this time, such as '2026-03-01 14:30:00+01', which needs a UTC offset, or
    /// '10 minutes ago'
    #[arg(long, value_name = "TIME", value_parser = parse_position_time)]
    at_time: Option<Timestamp>,
    /// Use the position of this pin
    #[arg(long, value_name = "NAME")]
    pin: Option<String>,
}

impl Position {
    pub fn is_latest(&self) -> bool {
        self.at_lsn.is_none() && self.at_time.is_none() && self.pin.is_none()
    }

    /// Returns a retained position of the running cluster, which may be above the watermark.
    pub async fn resolve_in_cluster(&self, client: &Client) -> Result<Lsn> {
        if let Some(time) = self.at_time {
            let result = client.find_position_at_time(convert_to_unix_us(time)).await;
            return result.with_context(|| format!("--at-time {time}"));
        }
        let control = client.fetch_control_state().await?;
        let lsn = match &self.pin {
            Some(name) => get_pinned_lsn(&control, &LeaseHolder::Pin(name.clone()))
                .with_context(|| format!("no pin is named {name:?}"))?,
            None => self.at_lsn.map_or(control.lsn, Lsn),
        };
        ensure!(lsn > Lsn::ZERO && lsn <= control.lsn, "LSN {lsn} is not in the log, which ends at {}", control.lsn);
        Ok(control.check_retained(lsn).map(|()| lsn)?)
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

fn convert_to_unix_us(time: Timestamp) -> u64 {
    time.as_microsecond().try_into().unwrap_or(0)
}

fn parse_position_time(text: &str) -> Result<Timestamp, String> {
    if !text.trim().ends_with(" ago") {
        return parse_time(text);
    }
    let time = text.trim().parse::<SignedDuration>().and_then(|offset| Timestamp::now().checked_add(offset));
    time.map_err(|cause| format!("expected hours, minutes or seconds, as in '10 minutes ago': {cause}"))
}

async fn resolve_time(reader: &ManifestReader, latest: &Manifest, time: Timestamp) -> Result<Lsn> {
    match reader.find_position_at_time(latest, convert_to_unix_us(time)).await? {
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
