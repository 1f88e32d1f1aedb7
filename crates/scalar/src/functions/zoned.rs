//! The functions and casts that depend on the session's time zone, which is their last argument.

use crate::Result;
use crate::calendar::Unit;
use crate::datetime::*;
use crate::kernel::define_functions;
use crate::time_zone::{Zone, format_offset};

define_functions! {
    "$cast"(date: Date, session: SessionZone) -> TimestampTz =
        session.zone.convert_to_utc(combine_date_and_time(date, 0)?)?;
    "$cast"(local: Timestamp, session: SessionZone) -> TimestampTz = session.zone.convert_to_utc(local)?;
    "$cast"(text: Text, session: SessionZone) -> TimestampTz = parse_zoned_timestamp(text, &session)?;
    "$cast"(utc: TimestampTz, session: SessionZone) -> Date = get_date(session.zone.convert_to_local(utc)?);
    "$cast"(utc: TimestampTz, session: SessionZone) -> Time = get_time(session.zone.convert_to_local(utc)?);
    "$cast"(utc: TimestampTz, session: SessionZone) -> Timestamp = session.zone.convert_to_local(utc)?;
    "$output"(utc: TimestampTz, session: SessionZone) -> Text = {
        let offset = format_offset(session.zone.find_offset(utc).offset().seconds());
        format_timestamp(session.zone.convert_to_local(utc)?, &offset)
    };

    "+"(utc: TimestampTz, interval: Interval, session: SessionZone) -> TimestampTz =
        session.add_interval(utc, interval)?;
    "+"(interval: Interval, utc: TimestampTz, session: SessionZone) -> TimestampTz =
        session.add_interval(utc, interval)?;
    "-"(utc: TimestampTz, interval: Interval, session: SessionZone) -> TimestampTz =
        session.add_interval(utc, interval.negate_value()?)?;
    "age"(left: TimestampTz, right: TimestampTz, session: SessionZone) -> Interval =
        compute_age(left, right, Some(&session.zone))?;

    "date_trunc"(unit: Unit, utc: TimestampTz, session: SessionZone) -> TimestampTz =
        session.zone.truncate_timestamp(unit, utc)?;
    "extract"(unit: Unit, utc: TimestampTz, session: SessionZone) -> Numeric =
        extract_local_field(unit, utc, &session.zone)?.map(|field| field.exact);
    "date_part"(unit: Unit, utc: TimestampTz, session: SessionZone) -> Float8 =
        extract_local_field(unit, utc, &session.zone)?.map(|field| field.float);
    "to_char"(utc: TimestampTz, template: DateTimeTemplate, session: SessionZone) -> Text = {
        let offset = session.zone.find_offset(utc);
        template.format_timestamp(session.zone.convert_to_local(utc)?, offset.abbreviation(), offset.offset().seconds())
    };

    "date_trunc"(unit: Unit, utc: TimestampTz, zone: Zone, session: SessionZone) -> TimestampTz =
        session.check_abbreviation(&zone)?.truncate_timestamp(unit, utc)?;
    "timezone"(zone: Zone, local: Timestamp, session: SessionZone) -> TimestampTz =
        session.check_abbreviation(&zone)?.convert_to_utc(local)?;
    "timezone"(zone: Zone, utc: TimestampTz, session: SessionZone) -> Timestamp =
        session.check_abbreviation(&zone)?.convert_to_local(utc)?;
}

fn extract_local_field(unit: Unit, utc: i64, zone: &Zone) -> Result<Option<Field>> {
    extract_from_timestamp(unit, if unit == Unit::Epoch { utc } else { zone.convert_to_local(utc)? })
}
