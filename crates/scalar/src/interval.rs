//! `interval`: months, days and microseconds, each with its own sign.

use std::fmt;

use arrow::datatypes::IntervalMonthDayNano;

use crate::calendar::{DAY, SECOND, Unit};
use crate::datetime::{Field, extract_from_time, format_time, parse_clock, parse_fraction};
use crate::kernel::Parse;
use crate::numeric::Numeric;
use crate::text::reject_input;
use crate::{Error, Result, Type, bail, sql_error};

const SECONDS_PER_DAY: f64 = (DAY / SECOND) as f64;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Interval {
    pub months: i32,
    pub days: i32,
    /// Microseconds.
    pub time: i64,
}

impl From<IntervalMonthDayNano> for Interval {
    fn from(value: IntervalMonthDayNano) -> Self {
        Self { months: value.months, days: value.days, time: value.nanoseconds }
    }
}

impl From<Interval> for IntervalMonthDayNano {
    fn from(value: Interval) -> Self {
        Self::new(value.months, value.days, value.time)
    }
}

fn build_range_error() -> Error {
    sql_error!(Invalid, "interval out of range")
}

impl Interval {
    pub fn new(months: i64, days: i64, time: i128) -> Result<Self> {
        let convert_fields =
            || Some(Self { months: months.try_into().ok()?, days: days.try_into().ok()?, time: time.try_into().ok()? });
        convert_fields().filter(|interval| !interval.is_infinite()).ok_or_else(build_range_error)
    }

    pub fn get_infinity(is_positive: bool) -> Self {
        if is_positive {
            Self { months: i32::MAX, days: i32::MAX, time: i64::MAX }
        } else {
            Self { months: i32::MIN, days: i32::MIN, time: i64::MIN }
        }
    }

    pub fn is_infinite(self) -> bool {
        self == Self::get_infinity(self.time > 0)
    }

    fn widen_fields(self) -> (i64, i64, i128) {
        (self.months.into(), self.days.into(), self.time.into())
    }

    /// The length by which intervals compare: a month counts as 30 days.
    pub fn count_microseconds(self) -> i128 {
        let (months, days, time) = self.widen_fields();
        i128::from(30 * months + days) * i128::from(DAY) + time
    }

    pub fn negate_value(self) -> Result<Self> {
        let (months, days, time) = self.widen_fields();
        if self.is_infinite() { Ok(Self::get_infinity(time < 0)) } else { Self::new(-months, -days, -time) }
    }

    pub fn add_value(self, other: Self) -> Result<Self> {
        let (months, days, time) = self.widen_fields();
        match (self.is_infinite(), other.is_infinite()) {
            (true, true) if self != other => Err(build_range_error()),
            (true, _) => Ok(self),
            (_, true) => Ok(other),
            _ => {
                Self::new(months + i64::from(other.months), days + i64::from(other.days), time + i128::from(other.time))
            }
        }
    }

    pub fn multiply_by(self, factor: f64) -> Result<Self> {
        if self.is_infinite() || factor.is_infinite() {
            return Self::convert_infinite_float(self.count_microseconds() as f64 * f64::INFINITY * factor);
        }
        self.scale_fields(|field| field * factor)
    }

    pub fn divide_by(self, divisor: f64) -> Result<Self> {
        if divisor == 0.0 {
            bail!(Invalid, "division by zero");
        } else if self.is_infinite() {
            return Self::convert_infinite_float(self.time as f64 * f64::INFINITY / divisor);
        }
        self.scale_fields(|field| field / divisor)
    }

    fn convert_infinite_float(value: f64) -> Result<Self> {
        if value.is_nan() { Err(build_range_error()) } else { Ok(Self::get_infinity(value > 0.0)) }
    }

    /// Fractions of months become days, and fractions of days become time. Each is rounded to six places first.
    fn scale_fields(self, scale: impl Fn(f64) -> f64) -> Result<Self> {
        let round_fraction = |value: f64| (value * 1e6).round_ties_even() / 1e6;
        let [months, days] = [self.months, self.days].map(|field| scale(field.into()));
        if ![months, days].iter().all(|field| (f64::from(i32::MIN)..-f64::from(i32::MIN)).contains(field)) {
            return Err(build_range_error());
        }
        let extra_days = round_fraction(months.fract() * 30.0);
        let seconds = round_fraction((days.fract() + extra_days - extra_days.trunc()) * SECONDS_PER_DAY);
        let time = (scale(self.time as f64) + seconds % SECONDS_PER_DAY * 1e6).round_ties_even();
        Self::new(months as i64, days as i64 + extra_days as i64 + (seconds / SECONDS_PER_DAY) as i64, time as i128)
    }

    /// Converts 30 days to a month, 24 hours to a day, or both. The fields involved get one sign.
    pub(crate) fn justify_fields(self, converts_days: bool, converts_hours: bool) -> Result<Self> {
        let (months, days, time) = self.widen_fields();
        let day = i128::from(DAY);
        if self.is_infinite() {
            Ok(self)
        } else if !converts_hours {
            Self::new((30 * months + days) / 30, (30 * months + days) % 30, time)
        } else if converts_days {
            let length = self.count_microseconds();
            Self::new((length / day / 30) as i64, (length / day % 30) as i64, length % day)
        } else {
            let length = i128::from(days) * day + time;
            Self::new(months, (length / day) as i64, length % day)
        }
    }

    pub(crate) fn truncate_to_unit(self, unit: Unit) -> Result<Self> {
        match (unit.count_microseconds().filter(|&length| length <= DAY), unit.count_months()) {
            (None, None) => bail!(Invalid, "unit {unit:?} not supported for type interval"),
            _ if self.is_infinite() => Ok(self),
            (Some(DAY), _) => Ok(Self { time: 0, ..self }),
            (Some(length), _) => Ok(Self { time: self.time / length * length, ..self }),
            (_, Some(length)) => Self::new(i64::from(self.months) / length * length, 0, 0),
        }
    }

    pub(crate) fn extract_field(self, unit: Unit) -> Result<Option<Field>> {
        let (months, days, time) = self.widen_fields();
        let (field, is_monotonic) = match (unit, unit.count_months()) {
            (Unit::Day, _) => (Field::from_integer(days), true),
            (Unit::Week, _) => (Field::from_integer(days / 7), false),
            (Unit::Month, _) => (Field::from_integer(months % 12), false),
            (Unit::Quarter, _) => (Field::from_integer(months % 12 / 3 + if months < 0 { -1 } else { 1 }), false),
            (_, Some(length)) => (Field::from_integer(months / length), true),
            (Unit::Epoch, _) => {
                // A year has 365.25 days.
                let seconds = [months / 12 * 31_557_600, months % 12 * 2_592_000, days * 86_400];
                let exact = Numeric::new(i128::from(seconds.iter().sum::<i64>()) * i128::from(SECOND) + time, 6);
                (Field { exact, float: seconds.iter().fold(time as f64 / 1e6, |sum, &part| sum + part as f64) }, true)
            }
            _ if unit.count_microseconds().is_some() => (extract_from_time(unit, self.time)?, unit == Unit::Hour),
            _ => bail!(Invalid, "unit {unit:?} not supported for type interval"),
        };
        Ok(if self.is_infinite() { is_monotonic.then(|| Field::from_infinity(time > 0)) } else { Some(field) })
    }

    /// Accepts quantities with units, and a clock time after them, as in `1 year -2 days 03:04:05`.
    pub fn parse_literal(text: &str) -> Result<Self> {
        match text.trim_ascii().to_ascii_lowercase().as_str() {
            "infinity" | "+infinity" => Ok(Self::get_infinity(true)),
            "-infinity" => Ok(Self::get_infinity(false)),
            "0" => Ok(Self::default()),
            lowercase => {
                let past = lowercase.strip_suffix(" ago");
                let interval =
                    parse_terms(past.unwrap_or(lowercase)).ok_or_else(|| reject_input(Type::Interval, text))?;
                if past.is_some() { interval.negate_value() } else { Ok(interval) }
            }
        }
    }
}

fn parse_terms(text: &str) -> Option<Interval> {
    let mut words = text.split_ascii_whitespace();
    let mut used_units = Vec::new();
    let mut sum = Interval::default();
    while let Some(word) = words.next() {
        let unsigned = word.strip_prefix(['+', '-']).unwrap_or(word);
        let (term, units) = if let Some(time) = parse_clock(unsigned) {
            // PostgreSQL lets a clock time overwrite the fractional days of later terms.
            words.next().is_none().then_some(())?;
            (
                Interval { time, ..Interval::default() },
                vec![Unit::Hour, Unit::Minute, Unit::Second, Unit::Millisecond, Unit::Microsecond],
            )
        } else {
            let (number, unit) = match unsigned.find(|character: char| character.is_ascii_alphabetic()) {
                Some(offset) => unsigned.split_at(offset),
                None => (unsigned, words.next()?),
            };
            let unit = Unit::parse_text(unit).ok().filter(|&unit| unit != Unit::Quarter)?;
            let has_subseconds = unit == Unit::Second && number.contains('.');
            (
                parse_quantity(number, unit)?,
                if has_subseconds { vec![unit, Unit::Millisecond, Unit::Microsecond] } else { vec![unit] },
            )
        };
        if units.iter().any(|unit| used_units.contains(unit)) {
            return None;
        }
        used_units.extend(units);
        sum = sum.add_value(if word.starts_with('-') { term.negate_value().ok()? } else { term }).ok()?;
    }
    (!used_units.is_empty()).then_some(sum)
}

fn parse_quantity(number: &str, unit: Unit) -> Option<Interval> {
    let (integer, fraction) = number.split_once('.').unwrap_or((number, "0"));
    let integer: i64 = integer.parse().ok().filter(|_| !integer.starts_with(['+', '-']))?;
    let fraction = parse_fraction(fraction)?;
    let round_half_down = |value: f64| value as i128 + i128::from(value.fract() > 0.5);
    let (months, days, fractional_days) = match (unit.count_months(), unit.count_microseconds()) {
        (Some(1), _) => (integer, 0, fraction * 30.0),
        (Some(length), _) => {
            (integer.checked_mul(length)?.checked_add((fraction * length as f64).round_ties_even() as i64)?, 0, 0.0)
        }
        (_, Some(length @ DAY..)) => (0, integer.checked_mul(length / DAY)?, fraction * (length / DAY) as f64),
        (_, length) => {
            let time = i128::from(integer) * i128::from(length?) + round_half_down(fraction * length? as f64);
            return Interval::new(0, 0, time).ok();
        }
    };
    Interval::new(
        months,
        days.checked_add(fractional_days as i64)?,
        round_half_down(fractional_days.fract() * DAY as f64),
    )
    .ok()
}

impl fmt::Display for Interval {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.is_infinite() {
            return formatter.write_str(if self.time > 0 { "infinity" } else { "-infinity" });
        }
        let mut parts = Vec::new();
        // A positive part has a sign only after a negative one.
        let mut positive_sign = "";
        for (count, unit) in [(self.months / 12, "year"), (self.months % 12, "mon"), (self.days, "day")] {
            if count != 0 {
                let sign = if count > 0 { positive_sign } else { "" };
                parts.push(format!("{sign}{count} {unit}{}", if count == 1 { "" } else { "s" }));
                positive_sign = if count < 0 { "+" } else { "" };
            }
        }
        if self.time != 0 || parts.is_empty() {
            let sign = if self.time < 0 { "-" } else { positive_sign };
            parts.push(format!("{sign}{}", format_time(self.time.unsigned_abs())));
        }
        formatter.write_str(&parts.join(" "))
    }
}
