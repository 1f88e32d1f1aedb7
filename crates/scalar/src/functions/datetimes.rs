//! Date and time functions. These are for the time zone UTC, where both timestamp types compute alike.

use crate::calendar::{DAY, SECOND};
use crate::datetime::*;
use crate::interval::Interval;
use crate::kernel::define_functions;
use crate::time_zone::Zone;
use crate::{Result, bail};

define_functions! {
    "+"(date: Date, day_count: Int4) -> Date = add_days(date, day_count.into())?;
    "+"(day_count: Int4, date: Date) -> Date = add_days(date, day_count.into())?;
    "-"(date: Date, day_count: Int4) -> Date = add_days(date, -i64::from(day_count))?;
    "-"(left: Date, right: Date) -> Int4 = subtract_dates(left, right)?;
    "+"(date: Date, time: Time) -> Timestamp = combine_date_and_time(date, time)?;
    "+"(time: Time, date: Date) -> Timestamp = combine_date_and_time(date, time)?;
    "+"(date: Date, interval: Interval) -> Timestamp = add_interval(combine_date_and_time(date, 0)?, interval)?;
    "+"(interval: Interval, date: Date) -> Timestamp = add_interval(combine_date_and_time(date, 0)?, interval)?;
    "-"(date: Date, interval: Interval) -> Timestamp =
        add_interval(combine_date_and_time(date, 0)?, interval.negate_value()?)?;

    "+"(time: Time, interval: Interval) -> Time = add_to_time(time, interval)?;
    "+"(interval: Interval, time: Time) -> Time = add_to_time(time, interval)?;
    "-"(time: Time, interval: Interval) -> Time = add_to_time(time, interval.negate_value()?)?;
    "-"(left: Time, right: Time) -> Interval = Interval { months: 0, days: 0, time: left - right };

    "+"(timestamp: Timestamp, interval: Interval) -> Timestamp = add_interval(timestamp, interval)?;
    "+"(interval: Interval, timestamp: Timestamp) -> Timestamp = add_interval(timestamp, interval)?;
    "-"(timestamp: Timestamp, interval: Interval) -> Timestamp = add_interval(timestamp, interval.negate_value()?)?;
    "-"(left: Timestamp, right: Timestamp) -> Interval = subtract_timestamps(left, right)?;
    "age"(left: Timestamp, right: Timestamp) -> Interval = compute_age(left, right, None)?;

    "+"(timestamp: TimestampTz, interval: Interval) -> TimestampTz = add_interval(timestamp, interval)?;
    "+"(interval: Interval, timestamp: TimestampTz) -> TimestampTz = add_interval(timestamp, interval)?;
    "-"(timestamp: TimestampTz, interval: Interval) -> TimestampTz = add_interval(timestamp, interval.negate_value()?)?;
    "-"(left: TimestampTz, right: TimestampTz) -> Interval = subtract_timestamps(left, right)?;
    "age"(left: TimestampTz, right: TimestampTz) -> Interval = compute_age(left, right, None)?;

    "+"(left: Interval, right: Interval) -> Interval = left.add_value(right)?;
    "-"(left: Interval, right: Interval) -> Interval = left.add_value(right.negate_value()?)?;
    "-"(interval: Interval) -> Interval = interval.negate_value()?;
    "*"(interval: Interval, factor: Float8) -> Interval = interval.multiply_by(factor)?;
    "*"(factor: Float8, interval: Interval) -> Interval = interval.multiply_by(factor)?;
    "/"(interval: Interval, divisor: Float8) -> Interval = interval.divide_by(divisor)?;
    "justify_days"(interval: Interval) -> Interval = interval.justify_fields(true, false)?;
    "justify_hours"(interval: Interval) -> Interval = interval.justify_fields(false, true)?;
    "justify_interval"(interval: Interval) -> Interval = interval.justify_fields(true, true)?;
    "$interpolate"(lower: Interval, upper: Interval, position: Float8) -> Interval = match position.fract() {
        0.0 => lower,
        fraction => upper.add_value(lower.negate_value()?)?.multiply_by(fraction)?.add_value(lower)?,
    };

    "date_trunc"(unit: Unit, timestamp: Timestamp) -> Timestamp = truncate_timestamp(unit, timestamp)?;
    "date_trunc"(unit: Unit, timestamp: TimestampTz) -> TimestampTz = truncate_timestamp(unit, timestamp)?;
    "date_trunc"(unit: Unit, timestamp: TimestampTz, zone: Zone) -> TimestampTz =
        zone.truncate_timestamp(unit, timestamp)?;
    "date_trunc"(unit: Unit, interval: Interval) -> Interval = interval.truncate_to_unit(unit)?;
    "date_bin"(stride: Interval, timestamp: Timestamp, origin: Timestamp) -> Timestamp =
        bin_timestamp(stride, timestamp, origin)?;
    "date_bin"(stride: Interval, timestamp: TimestampTz, origin: TimestampTz) -> TimestampTz =
        bin_timestamp(stride, timestamp, origin)?;

    "extract"(unit: Unit, date: Date) -> Numeric = extract_from_date(unit, date)?.map(|field| field.exact);
    "extract"(unit: Unit, time: Time) -> Numeric = extract_from_time(unit, time)?.exact;
    "extract"(unit: Unit, value: Timestamp) -> Numeric = extract_from_timestamp(unit, value)?.map(|field| field.exact);
    "extract"(unit: Unit, value: TimestampTz) -> Numeric =
        extract_from_timestamp(unit, value)?.map(|field| field.exact);
    "extract"(unit: Unit, interval: Interval) -> Numeric = interval.extract_field(unit)?.map(|field| field.exact);
    "date_part"(unit: Unit, date: Date) -> Float8 =
        extract_from_timestamp(unit, combine_date_and_time(date, 0)?)?.map(|field| field.float);
    "date_part"(unit: Unit, time: Time) -> Float8 = extract_from_time(unit, time)?.float;
    "date_part"(unit: Unit, value: Timestamp) -> Float8 = extract_from_timestamp(unit, value)?.map(|field| field.float);
    "date_part"(unit: Unit, value: TimestampTz) -> Float8 =
        extract_from_timestamp(unit, value)?.map(|field| field.float);
    "date_part"(unit: Unit, interval: Interval) -> Float8 = interval.extract_field(unit)?.map(|field| field.float);

    "timezone"(zone: Zone, local: Timestamp) -> TimestampTz = zone.convert_to_utc(local)?;
    "timezone"(zone: Zone, utc: TimestampTz) -> Timestamp = zone.convert_to_local(utc)?;
    "timezone"(offset: Interval, local: Timestamp) -> TimestampTz = convert_to_zone(offset)?.convert_to_utc(local)?;
    "timezone"(offset: Interval, utc: TimestampTz) -> Timestamp = convert_to_zone(offset)?.convert_to_local(utc)?;

    "$check_frame_key"(timestamp: Timestamp) -> Timestamp = if is_infinite(timestamp) {
        bail!(Unsupported, "an infinite date or timestamp in a RANGE frame that excludes the current row")
    } else {
        timestamp
    };
    "isfinite"(date: Date) -> Bool = !is_infinite_date(date);
    "isfinite"(timestamp: Timestamp) -> Bool = !is_infinite(timestamp);
    "isfinite"(timestamp: TimestampTz) -> Bool = !is_infinite(timestamp);
    "isfinite"(interval: Interval) -> Bool = !interval.is_infinite();

    "make_date"(year: Int4, month: Int4, day: Int4) -> Date = make_date(year.into(), month.into(), day.into())?;
    "to_timestamp"(seconds: Float8) -> TimestampTz = convert_epoch_seconds(seconds)?;
    "to_date"(text: Text, template: DateTimeTemplate) -> Date = template.parse_date(text)?;
    "to_char"(timestamp: Timestamp, template: DateTimeTemplate) -> Text = template.format_timestamp(timestamp, "", 0);
    "to_char"(timestamp: TimestampTz, template: DateTimeTemplate) -> Text =
        template.format_timestamp(timestamp, "UTC", 0);
    "to_char"(interval: Interval, template: Text) -> Text;
}

fn add_to_time(time: i64, interval: Interval) -> Result<i64> {
    match time.checked_add(interval.time) {
        Some(sum) if !interval.is_infinite() => Ok(sum.rem_euclid(DAY)),
        _ => bail!(Invalid, "cannot add the interval {interval} to a time"),
    }
}

fn convert_to_zone(offset: Interval) -> Result<Zone> {
    if offset.months != 0 || offset.days != 0 {
        bail!(Unsupported, "the time zone offset \"{offset}\", which has months or days");
    }
    Zone::from_offset(offset.time / SECOND)
}
