//! Conversion between UTC and local time.

use jiff::Timestamp;
use jiff::tz::{AmbiguousOffset, Offset, TimeZone, TimeZoneOffsetInfo};

use crate::calendar::{DAY, DAYS_PER_CYCLE, SECOND};
use crate::datetime::{add_interval, check_timestamp, format_time, is_infinite, truncate_timestamp};
use crate::interval::Interval;
use crate::kernel::Parse;
use crate::{Result, bail, sql_error};

const SECONDS_PER_CYCLE: i64 = DAYS_PER_CYCLE * (DAY / SECOND);

/// Each with its hours east of UTC.
#[rustfmt::skip]
const ABBREVIATIONS: [(&str, i32); 16] = [
    ("UTC", 0), ("GMT", 0), ("Z", 0), ("CET", 1), ("BST", 1), ("CEST", 2), ("EET", 2), ("JST", 9),
    ("EDT", -4), ("EST", -5), ("CDT", -5), ("CST", -6), ("MDT", -6), ("MST", -7), ("PDT", -7), ("PST", -8),
];

#[derive(Clone, Debug)]
pub struct Zone {
    rules: TimeZone,
    /// Set if the zone was named by one of `ABBREVIATIONS`.
    abbreviation: Option<&'static str>,
}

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
    fn from_rules(rules: TimeZone) -> Self {
        Self { rules, abbreviation: None }
    }

    pub fn find_offset(&self, utc: i64) -> TimeZoneOffsetInfo<'_> {
        self.rules.to_offset_info(convert_to_instant(if is_infinite(utc) { 0 } else { utc }))
    }

    pub fn from_offset(seconds: i64) -> Result<Self> {
        let offset = i32::try_from(seconds).ok().and_then(|seconds| Offset::from_seconds(seconds).ok());
        Ok(Self::from_rules(TimeZone::fixed(
            offset.ok_or_else(|| sql_error!(Unsupported, "a time zone offset of {seconds} seconds"))?,
        )))
    }

    pub fn convert_to_local(&self, utc: i64) -> Result<i64> {
        if is_infinite(utc) {
            Ok(utc)
        } else {
            add_seconds(utc, self.rules.to_offset(convert_to_instant(utc)).seconds())
        }
    }

    pub fn convert_to_utc(&self, local: i64) -> Result<i64> {
        if is_infinite(local) {
            return Ok(local);
        }
        let offset =
            match self.rules.to_ambiguous_timestamp(Offset::UTC.to_datetime(convert_to_instant(local))).offset() {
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
        if let Some(&(name, hours)) = ABBREVIATIONS.iter().find(|(name, _)| name.eq_ignore_ascii_case(text)) {
            return Ok(Self { abbreviation: Some(name), ..Self::from_offset(i64::from(hours) * 3600)? });
        }
        let rules = text.contains('/').then(|| TimeZone::get(text).ok()).flatten();
        rules.map(Self::from_rules).ok_or_else(|| refuse_zone(text))
    }
}

fn refuse_zone(text: &str) -> crate::Error {
    sql_error!(Unsupported, "the time zone \"{text:.100}\"; use a name such as Europe/Paris")
}

/// The value of PostgreSQL's `TimeZone` parameter.
#[derive(Clone, Debug)]
pub struct SessionZone {
    pub(crate) zone: Zone,
    /// Bit `index` is set if `zone` has ever given `ABBREVIATIONS[index]` another offset.
    redefined_abbreviations: u32,
}

impl SessionZone {
    /// Unlike in [`Zone`], a name is never an abbreviation, and a number is the hours east of UTC.
    pub fn parse_setting(text: &str) -> Result<Self> {
        let zone = match text.parse::<f64>() {
            // The abbreviation of a zero offset is `+00`, whereas the library's is `UTC`.
            Ok(0.0) => Zone::from_rules(TimeZone::posix("<+00>0").expect("the rule is valid")),
            Ok(hours) => Zone::from_offset((hours * 3600.0) as i64)?,
            Err(_) => Zone::from_rules(TimeZone::get(text).map_err(|_| refuse_zone(text))?),
        };
        let mut redefined_abbreviations = 0;
        for transition in zone.rules.preceding(Timestamp::constant(i32::MAX.into(), 0)) {
            let is_redefined = |&(name, hours): &(&str, i32)| {
                name == transition.abbreviation() && hours * 3600 != transition.offset().seconds()
            };
            redefined_abbreviations |= ABBREVIATIONS.iter().position(is_redefined).map_or(0, |index| 1 << index);
        }
        Ok(Self { zone, redefined_abbreviations })
    }

    /// Returns `zone` unless it is an abbreviation that PostgreSQL resolves in the session's zone, as `CST` in Shanghai.
    pub(crate) fn check_abbreviation<'a>(&self, zone: &'a Zone) -> Result<&'a Zone> {
        let index = zone.abbreviation.and_then(|own| ABBREVIATIONS.iter().position(|&(name, _)| name == own));
        if let Some(index) = index.filter(|index| self.redefined_abbreviations >> index & 1 == 1) {
            let (name, _) = ABBREVIATIONS[index];
            bail!(Unsupported, "the abbreviation {name}, which the database's time zone redefines; use a zone's name");
        }
        Ok(zone)
    }

    /// Months and days are added to the local time, one after the other, and the rest to the instant.
    pub fn add_interval(&self, mut utc: i64, interval: Interval) -> Result<i64> {
        if is_infinite(utc) || interval.is_infinite() {
            return add_interval(utc, interval);
        }
        for (months, days) in [(interval.months, 0), (0, interval.days)] {
            if (months, days) != (0, 0) {
                let local = add_interval(self.zone.convert_to_local(utc)?, Interval { months, days, time: 0 })?;
                utc = self.zone.convert_to_utc(local)?;
            }
        }
        add_interval(utc, Interval { months: 0, days: 0, ..interval })
    }
}

impl Parse for SessionZone {
    fn parse_text(text: &str) -> Result<Self> {
        Self::parse_setting(text)
    }
}

/// Returns `+HH`, followed by the minutes and seconds unless they are zero.
pub(crate) fn format_offset(seconds: i32) -> String {
    let clock = format_time(u64::from(seconds.unsigned_abs()) * SECOND as u64);
    format!("{}{}", if seconds < 0 { '-' } else { '+' }, clock.trim_end_matches(":00"))
}
