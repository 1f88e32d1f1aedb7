//! Dates, times and timestamps, as days or microseconds since 1970.

use crate::calendar::{CivilDate, DAY, HOUR, MINUTE, SECOND, Unit, get_iso_weekday};
use crate::interval::Interval;
use crate::kernel::Parse;
use crate::numeric::Numeric;
use crate::text::reject_input;
use crate::time_zone::{SessionZone, Zone};
use crate::{Result, Type, bail};

/// 24 November 4714 BC and 31 December 5874897.
const MIN_DATE: i64 = -2_440_588;
const MAX_DATE: i64 = 2_145_042_905;
/// 1 January 2000, from which PostgreSQL counts when it rounds.
const POSTGRES_EPOCH: i64 = 10_957 * DAY;

#[inline]
pub fn is_infinite(timestamp: i64) -> bool {
    timestamp == i64::MIN || timestamp == i64::MAX
}

pub fn is_infinite_date(date: i32) -> bool {
    date == i32::MIN || date == i32::MAX
}

pub(crate) fn check_date(days: i64) -> Result<i32> {
    if !(MIN_DATE..=MAX_DATE).contains(&days) {
        bail!(Invalid, "date out of range");
    }
    Ok(days as i32)
}

#[inline]
pub(crate) fn check_timestamp(microseconds: i128) -> Result<i64> {
    if microseconds < (MIN_DATE * DAY).into() {
        bail!(Invalid, "timestamp out of range");
    } else if microseconds >= i64::MAX.into() {
        bail!(Unsupported, "a timestamp after 294247-01-10");
    }
    Ok(microseconds as i64)
}

#[inline]
pub(crate) fn build_timestamp(days: i64, time: i64) -> Result<i64> {
    check_timestamp(i128::from(days) * i128::from(DAY) + i128::from(time))
}

#[inline]
pub(crate) fn combine_date_and_time(date: i32, time: i64) -> Result<i64> {
    match date {
        i32::MIN => Ok(i64::MIN),
        i32::MAX => Ok(i64::MAX),
        _ => build_timestamp(date.into(), time),
    }
}

#[inline]
pub(crate) fn get_date(timestamp: i64) -> i32 {
    match timestamp {
        i64::MIN => i32::MIN,
        i64::MAX => i32::MAX,
        _ => timestamp.div_euclid(DAY) as i32,
    }
}

pub(crate) fn get_time(timestamp: i64) -> Option<i64> {
    (!is_infinite(timestamp)).then_some(timestamp.rem_euclid(DAY))
}

pub(crate) fn add_days(date: i32, day_count: i64) -> Result<i32> {
    if is_infinite_date(date) { Ok(date) } else { check_date(i64::from(date) + day_count) }
}

pub(crate) fn subtract_dates(left: i32, right: i32) -> Result<i32> {
    if is_infinite_date(left) || is_infinite_date(right) {
        bail!(Invalid, "cannot subtract infinite dates");
    }
    Ok(left - right)
}

/// A negative `year` is BC.
pub(crate) fn make_date(year: i64, month: i64, day: i64) -> Result<i32> {
    let date = CivilDate::new(year + i64::from(year < 0), month, day);
    if year == 0 || !(1..=12).contains(&month) || !(1..=date.count_month_days()).contains(&day) {
        bail!(Invalid, "date field value out of range: {year}-{month:02}-{day:02}");
    }
    check_date(date.to_days())
}

pub fn add_interval(timestamp: i64, interval: Interval) -> Result<i64> {
    match (is_infinite(timestamp), interval.is_infinite()) {
        (true, true) if timestamp != interval.time => bail!(Invalid, "timestamp out of range"),
        (true, _) => return Ok(timestamp),
        (false, true) => return Ok(interval.time),
        (false, false) => {}
    }
    let mut result = timestamp;
    if interval.months != 0 {
        let date = CivilDate::from_days(timestamp.div_euclid(DAY)).add_months(interval.months.into());
        result = build_timestamp(date.to_days(), timestamp.rem_euclid(DAY))?;
    }
    result = build_timestamp(interval.days.into(), result)?;
    check_timestamp(i128::from(result) + i128::from(interval.time))
}

pub(crate) fn subtract_timestamps(left: i64, right: i64) -> Result<Interval> {
    let has_infinity = is_infinite(left) || is_infinite(right);
    match left.checked_sub(right) {
        Some(difference) if !has_infinity => Interval::new(0, difference / DAY, (difference % DAY).into()),
        _ if has_infinity && left != right => Ok(Interval::get_infinity(left > right)),
        _ => bail!(Invalid, "interval out of range"),
    }
}

/// Subtracts field by field. A missing day is borrowed from the month of the earlier timestamp.
pub(crate) fn compute_age(later: i64, earlier: i64, zone: Option<&Zone>) -> Result<Interval> {
    if is_infinite(later) || is_infinite(earlier) {
        return subtract_timestamps(later, earlier);
    } else if later < earlier {
        return compute_age(earlier, later, zone)?.negate_value();
    }
    let convert_to_local = |utc| zone.map_or(Ok(utc), |zone| zone.convert_to_local(utc));
    let (later, earlier) = (convert_to_local(later)?, convert_to_local(earlier)?);
    let [end, start] = [later, earlier].map(|timestamp| CivilDate::from_days(timestamp.div_euclid(DAY)));
    let mut months = 12 * (end.year - start.year) + end.month - start.month;
    let mut rest = (end.day - start.day) * DAY + later.rem_euclid(DAY) - earlier.rem_euclid(DAY);
    if rest < 0 {
        rest += start.count_month_days() * DAY;
        months -= 1;
    }
    Interval::new(months, rest / DAY, (rest % DAY).into())
}

#[inline]
pub(crate) fn truncate_timestamp(unit: Unit, timestamp: i64) -> Result<i64> {
    let days = timestamp.div_euclid(DAY);
    let CivilDate { year, month, day } = CivilDate::from_days(days);
    let find_year_start =
        |period: i64, offset: i64| CivilDate::new(year - (year - offset).rem_euclid(period), 1, 1).to_days();
    let (start_day, time) = match (unit, unit.count_microseconds()) {
        (Unit::Week, _) => (days + 1 - get_iso_weekday(days), 0),
        (_, Some(length)) => (days, timestamp.rem_euclid(DAY) / length * length),
        (Unit::Month, _) => (days + 1 - day, 0),
        (Unit::Quarter, _) => (CivilDate::new(year, month - (month - 1) % 3, 1).to_days(), 0),
        (Unit::Year, _) => (find_year_start(1, 0), 0),
        (Unit::Decade, _) => (find_year_start(10, 0), 0),
        (Unit::Century, _) => (find_year_start(100, 1), 0),
        (Unit::Millennium, _) => (find_year_start(1000, 1), 0),
        _ => bail!(Invalid, "unit {unit:?} not recognized by date_trunc"),
    };
    if is_infinite(timestamp) { Ok(timestamp) } else { build_timestamp(start_day, time) }
}

pub(crate) fn bin_timestamp(stride: Interval, timestamp: i64, origin: i64) -> Result<i64> {
    if is_infinite(timestamp) {
        return Ok(timestamp);
    }
    let stride_length =
        i64::try_from(stride.count_microseconds()).ok().filter(|&length| length > 0 && stride.months == 0);
    let Some((length, offset)) = stride_length.zip(timestamp.checked_sub(origin).filter(|_| !is_infinite(origin)))
    else {
        bail!(Invalid, "date_bin needs a positive stride without months, not {stride}, and an origin in range");
    };
    check_timestamp(i128::from(timestamp) - i128::from(offset.rem_euclid(length)))
}

/// Keeps `precision` fractional digits. Halves round away from `origin`.
pub(crate) fn round_microseconds(value: i64, origin: i64, precision: i32) -> i128 {
    let unit = 10i128.pow(6 - precision.clamp(0, 6) as u32);
    let offset = i128::from(value) - i128::from(origin);
    (offset + offset.signum() * (unit / 2)) / unit * unit + i128::from(origin)
}

pub(crate) fn round_timestamp(timestamp: i64, precision: i32) -> Result<i64> {
    if is_infinite(timestamp) {
        Ok(timestamp)
    } else {
        check_timestamp(round_microseconds(timestamp, POSTGRES_EPOCH, precision))
    }
}

pub(crate) fn convert_epoch_seconds(seconds: f64) -> Result<i64> {
    if seconds.is_nan() {
        bail!(Invalid, "timestamp cannot be NaN");
    } else if seconds.is_infinite() {
        return Ok(seconds as i64);
    }
    let offset = ((seconds - (POSTGRES_EPOCH / SECOND) as f64) * 1e6).round_ties_even();
    check_timestamp((offset as i128).saturating_add(POSTGRES_EPOCH.into()))
}

/// A field as `extract` returns it, and as `date_part` does. The latter has its own rounding errors.
pub(crate) struct Field {
    pub exact: Numeric,
    pub float: f64,
}

impl Field {
    pub fn from_integer(value: i64) -> Self {
        Self { exact: Numeric::new(value, 0), float: value as f64 }
    }

    pub fn from_infinity(is_positive: bool) -> Self {
        let float = if is_positive { f64::INFINITY } else { f64::NEG_INFINITY };
        Self { exact: Numeric::Special(float), float }
    }
}

/// `time` is a time of day or the time part of an interval.
pub(crate) fn extract_from_time(unit: Unit, time: i64) -> Result<Field> {
    let seconds = (time % MINUTE / SECOND) as f64;
    let fraction = (time % SECOND) as f64;
    Ok(match unit {
        Unit::Microsecond => Field::from_integer(time % MINUTE),
        Unit::Millisecond => Field { exact: Numeric::new(time % MINUTE, 3), float: seconds * 1e3 + fraction / 1e3 },
        Unit::Second => Field { exact: Numeric::new(time % MINUTE, 6), float: seconds + fraction / 1e6 },
        Unit::Minute => Field::from_integer(time % HOUR / MINUTE),
        Unit::Hour => Field::from_integer(time / HOUR),
        Unit::Epoch => Field { exact: Numeric::new(time, 6), float: time as f64 / 1e6 },
        _ => bail!(Invalid, "unit {unit:?} not supported for type time"),
    })
}

pub(crate) fn extract_from_date(unit: Unit, date: i32) -> Result<Option<Field>> {
    let days = i64::from(date);
    let civil = CivilDate::from_days(days);
    let skip_zero = |number: i64| number - i64::from(number <= 0);
    let (value, is_monotonic) = match unit {
        Unit::Day => (civil.day, false),
        Unit::Week => (civil.get_iso_week().1, false),
        Unit::Month => (civil.month, false),
        Unit::Quarter => ((civil.month + 2) / 3, false),
        Unit::DayOfWeek => (get_iso_weekday(days) % 7, false),
        Unit::IsoDayOfWeek => (get_iso_weekday(days), false),
        Unit::DayOfYear => (civil.get_day_of_year(), false),
        Unit::Year => (skip_zero(civil.year), true),
        Unit::IsoYear => (skip_zero(civil.get_iso_week().0), true),
        Unit::Decade => (civil.year.div_euclid(10), true),
        Unit::Century => (skip_zero((civil.year + 99).div_euclid(100)), true),
        Unit::Millennium => (skip_zero((civil.year + 999).div_euclid(1000)), true),
        Unit::Epoch => (days * (DAY / SECOND), true),
        _ => bail!(Invalid, "unit {unit:?} not supported for type date"),
    };
    Ok(if is_infinite_date(date) {
        is_monotonic.then(|| Field::from_infinity(date > 0))
    } else {
        Some(Field::from_integer(value))
    })
}

pub(crate) fn extract_from_timestamp(unit: Unit, timestamp: i64) -> Result<Option<Field>> {
    if unit.count_microseconds().is_some_and(|length| length < DAY) {
        get_time(timestamp).map(|time| extract_from_time(unit, time)).transpose()
    } else if unit == Unit::Epoch && !is_infinite(timestamp) {
        extract_from_time(unit, timestamp).map(Some)
    } else {
        extract_from_date(unit, get_date(timestamp))
    }
}

pub fn format_time(microseconds: u64) -> String {
    let seconds = microseconds / SECOND as u64;
    let fraction = format!(".{:06}", microseconds % SECOND as u64);
    format!(
        "{:02}:{:02}:{:02}{}",
        seconds / 3600,
        seconds / 60 % 60,
        seconds % 60,
        fraction.trim_end_matches(['0', '.'])
    )
}

fn format_date_with_time(date: i32, time: &str) -> String {
    let CivilDate { year, month, day } = CivilDate::from_days(date.into());
    match date {
        i32::MIN => "-infinity".to_owned(),
        i32::MAX => "infinity".to_owned(),
        _ if year > 0 => format!("{year:04}-{month:02}-{day:02}{time}"),
        _ => format!("{:04}-{month:02}-{day:02}{time} BC", 1 - year),
    }
}

pub fn format_date(date: i32) -> String {
    format_date_with_time(date, "")
}

pub fn format_timestamp(timestamp: i64, zone: &str) -> String {
    format_date_with_time(get_date(timestamp), &format!(" {}{zone}", format_time(timestamp.rem_euclid(DAY) as u64)))
}

fn parse_digits(text: &str, lengths: std::ops::RangeInclusive<usize>) -> Option<i64> {
    (lengths.contains(&text.len()) && text.bytes().all(|byte| byte.is_ascii_digit())).then(|| text.parse().ok())?
}

/// Returns the value of the digits after a decimal point.
pub(crate) fn parse_fraction(digits: &str) -> Option<f64> {
    parse_digits(digits, 1..=15).map(|value| value as f64 / 10i64.pow(digits.len() as u32) as f64)
}

/// Parses `H:MM[:SS[.F]]`, with any number of hours.
pub(crate) fn parse_clock(text: &str) -> Option<i64> {
    let (hours, rest) = text.split_once(':')?;
    let (minutes, rest) = rest.split_once(':').unwrap_or((rest, "0"));
    let (seconds, fraction) = rest.split_once('.').unwrap_or((rest, "0"));
    let [minutes, seconds] = [minutes, seconds].map(|text| parse_digits(text, 1..=2).filter(|&value| value < 60));
    let microseconds = (parse_fraction(fraction)? * 1e6).round_ties_even() as i64;
    parse_digits(hours, 1..=10)?.checked_mul(HOUR)?.checked_add(minutes? * MINUTE + seconds? * SECOND + microseconds)
}

pub fn parse_time(text: &str) -> Result<i64> {
    parse_clock(text.trim_ascii()).filter(|&time| time <= DAY).ok_or_else(|| reject_input(Type::Time, text))
}

fn parse_zone_suffix(text: &str) -> Option<Zone> {
    let Some(digits) = text.strip_prefix(['+', '-']) else {
        return Zone::parse_text(text).ok();
    };
    let offset = match parse_digits(digits, 4..=4) {
        Some(_) => parse_clock(&format!("{}:{}", &digits[..2], &digits[2..])),
        None => parse_digits(digits, 1..=2).map(|hours| hours * HOUR).or_else(|| parse_clock(digits)),
    };
    let seconds = offset.filter(|&offset| offset < 16 * HOUR && !digits.contains('.'))? / SECOND;
    Zone::from_offset(if text.starts_with('-') { -seconds } else { seconds }).ok()
}

/// Parses ISO 8601 with an optional `BC`, into the date, the time of day and the zone.
fn parse_fields(text: &str, target: Type) -> Result<(i32, i64, Option<Zone>)> {
    let lowercase = text.trim_ascii().to_ascii_lowercase();
    let special_date = match lowercase.as_str() {
        "infinity" | "+infinity" => Some(i32::MAX),
        "-infinity" => Some(i32::MIN),
        "epoch" => Some(0),
        _ => None,
    };
    if let Some(date) = special_date {
        return Ok((date, 0, Some(Zone::from_offset(0)?)));
    }
    let (rest, era_sign) = lowercase.strip_suffix(" bc").map_or((&*lowercase, 1), |rest| (rest, -1));
    let (date, rest) = rest.split_once([' ', 't']).unwrap_or((rest, "0:0"));
    let (clock, zone) =
        rest.split_at(rest.find(|character| !matches!(character, '0'..='9' | ':' | '.')).unwrap_or(rest.len()));
    let parse_parts = || {
        let [year, month, day] = match parse_digits(date, 8..=8) {
            Some(_) => [&date[..4], &date[4..6], &date[6..]],
            None => date.split(if date.contains('/') { '/' } else { '-' }).collect::<Vec<_>>().try_into().ok()?,
        };
        let date =
            make_date(era_sign * parse_digits(year, 4..=7)?, parse_digits(month, 1..=2)?, parse_digits(day, 1..=2)?);
        let zone = match zone.trim_start_matches(' ') {
            "" => None,
            suffix => Some(parse_zone_suffix(suffix)?),
        };
        Some((date, parse_time(clock).ok()?, zone))
    };
    let (date, time, zone) = parse_parts().ok_or_else(|| reject_input(target, text))?;
    Ok((date?, time, zone))
}

pub fn parse_date(text: &str) -> Result<i32> {
    Ok(parse_fields(text, Type::Date)?.0)
}

/// A `timestamp` ignores the zone of its input.
pub fn parse_timestamp(text: &str, target: Type) -> Result<i64> {
    let (date, time, zone) = parse_fields(text, target)?;
    let local = combine_date_and_time(date, time)?;
    zone.filter(|_| target == Type::TimestampTz).map_or(Ok(local), |zone| zone.convert_to_utc(local))
}

pub(crate) fn parse_zoned_timestamp(text: &str, session: &SessionZone) -> Result<i64> {
    let (date, time, zone) = parse_fields(text, Type::TimestampTz)?;
    session
        .check_abbreviation(zone.as_ref().unwrap_or(&session.zone))?
        .convert_to_utc(combine_date_and_time(date, time)?)
}
