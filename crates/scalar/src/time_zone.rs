//! Conversion between UTC and local time.

use jiff::Timestamp;
use jiff::tz::{AmbiguousOffset, Offset, TimeZone};

use crate::calendar::{DAY, DAYS_PER_CYCLE, SECOND};
use crate::datetime::{check_timestamp, is_infinite, truncate_timestamp};
use crate::kernel::Parse;
use crate::{Result, sql_error};

const SECONDS_PER_CYCLE: i64 = DAYS_PER_CYCLE * (DAY / SECOND);

#[derive(Clone)]
pub struct Zone(TimeZone);

/// Moves a time after the year 9170 back by whole calendar cycles, into the library's range. Its offset stays the same.
fn convert_to_instant(timestamp: i64) -> Timestamp {
    let seconds = timestamp.div_euclid(SECOND);
    let cycle_count = (seconds / SECONDS_PER_CYCLE - 17).max(0);
    Timestamp::from_second(seconds - cycle_count * SECONDS_PER_CYCLE).expect("the year is from 4714 BC to 9170")
}

fn add_seconds(timestamp: i64, seconds: i32) -> Result<i64> {
    check_timestamp(i128::from(timestamp) + i128::from(i64::from(seconds) * SECOND))
}

impl Zone {
    pub fn from_offset(seconds: i64) -> Result<Self> {
        let offset = i32::try_from(seconds).ok().and_then(|seconds| Offset::from_seconds(seconds).ok());
        Ok(Self(TimeZone::fixed(
            offset.ok_or_else(|| sql_error!(Unsupported, "a time zone offset of {seconds} seconds"))?,
        )))
    }

    pub fn convert_to_local(&self, utc: i64) -> Result<i64> {
        if is_infinite(utc) { Ok(utc) } else { add_seconds(utc, self.0.to_offset(convert_to_instant(utc)).seconds()) }
    }

    pub fn convert_to_utc(&self, local: i64) -> Result<i64> {
        if is_infinite(local) {
            return Ok(local);
        }
        let offset = match self.0.to_ambiguous_timestamp(Offset::UTC.to_datetime(convert_to_instant(local))).offset() {
            AmbiguousOffset::Unambiguous { offset } => offset,
            AmbiguousOffset::Gap { before, .. } => before,
            AmbiguousOffset::Fold { after, .. } => after,
        };
        add_seconds(local, -offset.seconds())
    }

    /// A unit below a day keeps the offset of `utc`.
    pub fn truncate_timestamp(&self, unit: crate::calendar::Unit, utc: i64) -> Result<i64> {
        let local = self.convert_to_local(utc)?;
        let start = truncate_timestamp(unit, local)?;
        if !is_infinite(utc) && unit.count_microseconds().is_some_and(|length| length < DAY) {
            return check_timestamp((utc - (local - start)).into());
        }
        self.convert_to_utc(start)
    }
}

impl Parse for Zone {
    /// PostgreSQL reads a name without a slash as an abbreviation first, so `CET` has no daylight saving time.
    fn parse_text(text: &str) -> Result<Self> {
        let hours = match text.to_ascii_uppercase().as_str() {
            "UTC" | "GMT" | "Z" => 0,
            "CET" | "BST" => 1,
            "CEST" | "EET" => 2,
            "JST" => 9,
            "EDT" => -4,
            "EST" | "CDT" => -5,
            "CST" | "MDT" => -6,
            "MST" | "PDT" => -7,
            "PST" => -8,
            _ => {
                let zone = text.contains('/').then(|| TimeZone::get(text).ok()).flatten();
                return zone.map(Self).ok_or_else(|| {
                    sql_error!(Unsupported, "the time zone \"{text:.100}\"; use a name such as Europe/Paris")
                });
            }
        };
        Self::from_offset(hours * 3600)
    }
}
