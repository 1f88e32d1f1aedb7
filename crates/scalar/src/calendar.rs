//! The proleptic Gregorian calendar over PostgreSQL's whole range of 5.8 million years, which no date library covers.

use crate::kernel::Parse;
use crate::{Result, bail};

/// Durations in microseconds.
pub const SECOND: i64 = 1_000_000;
pub const MINUTE: i64 = 60 * SECOND;
pub const HOUR: i64 = 60 * MINUTE;
pub const DAY: i64 = 24 * HOUR;

/// The calendar repeats after 400 years, weekdays included.
pub const DAYS_PER_CYCLE: i64 = 146_097;
/// From 1 March of the year 0 to 1 January 1970.
const EPOCH_OFFSET_DAYS: i64 = 719_468;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CivilDate {
    /// 0 is 1 BC.
    pub year: i64,
    pub month: i64,
    pub day: i64,
}

impl CivilDate {
    pub fn new(year: i64, month: i64, day: i64) -> Self {
        Self { year, month, day }
    }

    /// Both conversions start the year in March, so that the leap day comes last.
    #[inline]
    pub fn from_days(days: i64) -> Self {
        let quarter_days = 4 * (days + EPOCH_OFFSET_DAYS) + 3;
        let century = quarter_days.div_euclid(DAYS_PER_CYCLE);
        let century_quarter_days = quarter_days.rem_euclid(DAYS_PER_CYCLE) as u32 | 3;
        let fifth_days = century_quarter_days % 1461 / 4 * 5 + 2;
        let month_index = fifth_days / 153 + 2;
        let year = 100 * century + i64::from(century_quarter_days / 1461 + month_index / 12);
        Self::new(year, (month_index % 12 + 1).into(), (fifth_days % 153 / 5 + 1).into())
    }

    /// Returns the days since 1 January 1970.
    #[inline]
    pub fn to_days(self) -> i64 {
        let year = self.year - i64::from(self.month < 3);
        let century = year.div_euclid(100);
        let leap_day_count = (year >> 2) - century + (century >> 2);
        let month_start = (153 * ((self.month as u32 + 9) % 12) + 2) / 5;
        365 * year + leap_day_count + i64::from(month_start) + self.day - 1 - EPOCH_OFFSET_DAYS
    }

    pub fn count_month_days(self) -> i64 {
        Self::new(self.year + self.month / 12, self.month % 12 + 1, self.day).to_days() - self.to_days()
    }

    /// A day that the resulting month lacks becomes its last.
    #[must_use]
    pub fn add_months(self, month_count: i64) -> Self {
        let months = 12 * self.year + self.month - 1 + month_count;
        let date = Self::new(months.div_euclid(12), months.rem_euclid(12) + 1, self.day);
        Self { day: date.day.min(date.count_month_days()), ..date }
    }

    pub fn get_day_of_year(self) -> i64 {
        self.to_days() - Self::new(self.year, 1, 0).to_days()
    }

    /// Returns the ISO 8601 year and week.
    pub fn get_iso_week(self) -> (i64, i64) {
        let thursday = Self::from_days(self.to_days() - get_iso_weekday(self.to_days()) + 4);
        (thursday.year, (thursday.get_day_of_year() + 6) / 7)
    }
}

/// Monday is 1 and Sunday is 7.
pub fn get_iso_weekday(days: i64) -> i64 {
    (days + 3).rem_euclid(7) + 1
}

/// A field of `extract`, a precision of `date_trunc` or a unit of an interval.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unit {
    Microsecond,
    Millisecond,
    Second,
    Minute,
    Hour,
    Day,
    Week,
    Month,
    Quarter,
    Year,
    Decade,
    Century,
    Millennium,
    DayOfWeek,
    IsoDayOfWeek,
    DayOfYear,
    IsoYear,
    Epoch,
}

impl Unit {
    #[inline]
    pub fn count_microseconds(self) -> Option<i64> {
        [1, 1000, SECOND, MINUTE, HOUR, DAY, 7 * DAY].get(self as usize).copied()
    }

    pub fn count_months(self) -> Option<i64> {
        [1, 3, 12, 120, 1200, 12_000].get((self as usize).checked_sub(Self::Month as usize)?).copied()
    }
}

impl Parse for Unit {
    fn parse_text(text: &str) -> Result<Self> {
        Ok(match text.to_ascii_lowercase().as_str() {
            "microsecond" | "microseconds" | "us" | "usec" | "usecs" => Self::Microsecond,
            "millisecond" | "milliseconds" | "ms" | "msec" | "msecs" => Self::Millisecond,
            "second" | "seconds" | "s" | "sec" | "secs" => Self::Second,
            "minute" | "minutes" | "m" | "min" | "mins" => Self::Minute,
            "hour" | "hours" | "h" | "hr" | "hrs" => Self::Hour,
            "day" | "days" | "d" => Self::Day,
            "week" | "weeks" | "w" => Self::Week,
            "month" | "months" | "mon" | "mons" => Self::Month,
            "quarter" | "qtr" => Self::Quarter,
            "year" | "years" | "y" | "yr" | "yrs" => Self::Year,
            "decade" | "decades" => Self::Decade,
            "century" | "centuries" => Self::Century,
            "millennium" | "millennia" => Self::Millennium,
            "dow" => Self::DayOfWeek,
            "isodow" => Self::IsoDayOfWeek,
            "doy" => Self::DayOfYear,
            "isoyear" => Self::IsoYear,
            "epoch" => Self::Epoch,
            _ => bail!(Unsupported, "the date or time unit \"{text:.100}\""),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn consecutive_days_are_consecutive_dates() {
        let mut expected = CivilDate::new(-430, 1, 1);
        for days in -6 * DAYS_PER_CYCLE..DAYS_PER_CYCLE {
            assert_eq!((CivilDate::from_days(days), expected.to_days()), (expected, days));
            let CivilDate { year, month, day } = expected;
            let next = jiff::civil::date(year as i16, month as i8, day as i8).tomorrow().unwrap();
            expected = CivilDate::new(next.year().into(), next.month().into(), next.day().into());
        }
    }
}
