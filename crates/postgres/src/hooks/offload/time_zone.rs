//! Compares PostgreSQL's rules for a time zone with those of the database that this release bundles for query servers.
//!
//! The two databases can differ in their version and in their build options.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ffi::{CStr, CString};

use jiff::Timestamp;
use jiff::tz::TimeZone;
use pgrx::pg_sys::{self, pg_tz};

use super::Result;
use super::allowlist::copy_text;
use crate::pg::local::BackendLocal;

/// 1800-01-01, which precedes every transition.
const START_SECONDS: i64 = -5_364_662_400;
/// 2150-01-01. By then only annual rules apply, and they have met every calendar.
const END_SECONDS: i64 = 5_680_281_600;
/// PostgreSQL's `TOKMAXLEN`.
const MAX_ABBREVIATION_BYTES: usize = 10;

/// PostgreSQL loads a zone once for each process, and never frees it.
static HAS_EQUAL_RULES: BackendLocal<RefCell<BTreeMap<*mut pg_tz, bool>>> =
    BackendLocal::new(RefCell::new(BTreeMap::new()));

pub unsafe fn check_zone(zone: *mut pg_tz) -> Result<()> {
    let name = copy_text(pg_sys::pg_get_timezone_name(zone));
    if *HAS_EQUAL_RULES.borrow_mut().entry(zone).or_insert_with(|| has_equal_rules(zone, &name)) {
        return Ok(());
    }
    Err(format!("query servers have other rules for the time zone {name:?}"))
}

/// A query server looks up only the arguments that contain a slash. It has the abbreviations of the set `Default`.
pub unsafe fn check_zone_argument(name: &str) -> Result<()> {
    let abbreviation_set = copy_text(pg_sys::GetConfigOption(c"timezone_abbreviations".as_ptr(), false, false));
    if abbreviation_set != "Default" && name.len() <= MAX_ABBREVIATION_BYTES {
        return Err(format!("timezone_abbreviations = '{abbreviation_set}' may define the time zone {name:?}"));
    }
    if !name.contains('/') {
        return Ok(());
    }
    let zone = pg_sys::pg_tzset(CString::new(name).expect("text has no zero byte").as_ptr());
    if zone.is_null() { Err(format!("the time zone {name:?} is not recognized")) } else { check_zone(zone) }
}

unsafe fn has_equal_rules(zone: *mut pg_tz, name: &str) -> bool {
    // A query server takes any other name as a fixed offset, or refuses it.
    let Ok(bundled_zone) = TimeZone::get(name) else { return true };
    let is_equal_at = |seconds: i64| {
        let expected = &*pg_sys::pg_localtime(&seconds, zone);
        let actual = bundled_zone.to_offset_info(Timestamp::constant(seconds, 0));
        expected.tm_gmtoff == i64::from(actual.offset().seconds())
            && CStr::from_ptr(expected.tm_zone).to_bytes() == actual.abbreviation().as_bytes()
    };
    let transitions = std::iter::successors(Some(START_SECONDS), |&seconds| find_next_transition(zone, seconds));
    let bundled_transitions =
        bundled_zone.following(Timestamp::MIN).map(|transition| transition.timestamp().as_second());
    transitions.take_while(|&seconds| seconds < END_SECONDS).all(is_equal_at)
        && bundled_transitions.take_while(|&seconds| seconds < END_SECONDS).all(is_equal_at)
}

unsafe fn find_next_transition(zone: *mut pg_tz, seconds: i64) -> Option<i64> {
    let (mut offset, mut is_dst, mut boundary) = (0, 0, 0);
    let (offset, is_dst) = (&raw mut offset, &raw mut is_dst);
    let status = pg_sys::pg_next_dst_boundary(&seconds, offset, is_dst, &mut boundary, offset, is_dst, zone);
    (status == 1).then_some(boundary)
}
