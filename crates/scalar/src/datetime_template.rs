//! The templates of `to_char` for timestamps, and of `to_date`.

use std::fmt::Write;
use std::rc::Rc;

use crate::calendar::{CivilDate, DAY, HOUR, MINUTE, SECOND, get_iso_weekday};
use crate::datetime::{get_time, make_date};
use crate::kernel::Parse;
use crate::{Result, bail, sql_error};

const MONTH_NAMES: [&str; 12] = [
    "January",
    "February",
    "March",
    "April",
    "May",
    "June",
    "July",
    "August",
    "September",
    "October",
    "November",
    "December",
];
const DAY_NAMES: [&str; 7] = ["Monday", "Tuesday", "Wednesday", "Thursday", "Friday", "Saturday", "Sunday"];
/// Each also exists in lower case.
const NUMBER_KEYWORDS: &str = "HH24 HH12 HH MI SSSSS SSSS SS MS US FF1 FF2 FF3 FF4 FF5 FF6 \
    YYYY YYY YY Y IYYY IYY IY I MM DDD DD D IDDD ID WW IW W J Q";
const NAME_KEYWORDS: &str = "MONTH Month MON Mon DAY Day DY Dy AM PM A.M. P.M. AD BC A.D. B.C. TZH TZM TZ OF";
const UNSUPPORTED_KEYWORDS: &str = "Y,YYY CC RM FX TM SP FM";

enum Item {
    Literal(char),
    /// The keyword in upper case, and the `TH` or `th` after it.
    Number {
        keyword: &'static str,
        is_padded: bool,
        ordinal: Option<&'static str>,
    },
    Name {
        keyword: &'static str,
        is_padded: bool,
        is_lowercase: bool,
    },
}

#[derive(Clone)]
pub struct DateTimeTemplate {
    items: Rc<[Item]>,
    /// The template `""` has no items either.
    is_text_empty: bool,
}

fn find_keyword(text: &str, keywords: &'static str) -> &'static str {
    let is_prefix = |keyword: &&str| text.starts_with(keyword) || text.starts_with(&keyword.to_ascii_lowercase());
    keywords.split(' ').filter(is_prefix).max_by_key(|keyword| keyword.len()).unwrap_or("")
}

impl Parse for DateTimeTemplate {
    fn parse_text(template: &str) -> Result<Self> {
        if template.contains('\\') {
            bail!(Unsupported, "a backslash in the template \"{template:.100}\"");
        }
        let mut items = Vec::new();
        let mut rest = template;
        while let Some(character) = rest.chars().next() {
            let unprefixed = rest.strip_prefix("FM").or(rest.strip_prefix("fm")).unwrap_or(rest);
            let is_padded = unprefixed.len() == rest.len();
            let [number, name, unsupported] = [NUMBER_KEYWORDS, NAME_KEYWORDS, UNSUPPORTED_KEYWORDS]
                .map(|keywords| find_keyword(unprefixed, keywords));
            let keyword_length = number.len().max(name.len());
            if !unsupported.is_empty() || (!is_padded && (keyword_length == 0 || name == "OF")) {
                bail!(Unsupported, "the pattern at \"{rest:.20}\" in the template \"{template:.100}\"");
            } else if character == '"' {
                let (quoted, after) = rest[1..].split_once('"').unwrap_or((&rest[1..], ""));
                items.extend(quoted.chars().map(Item::Literal));
                rest = after;
            } else if keyword_length == 0 {
                items.push(Item::Literal(character));
                rest = &rest[character.len_utf8()..];
            } else {
                rest = &unprefixed[keyword_length..];
                let ordinal = ["TH", "th"].into_iter().find(|suffix| rest.starts_with(suffix));
                rest = &rest[ordinal.map_or(0, str::len)..];
                items.push(if number.len() > name.len() {
                    Item::Number { keyword: number, is_padded, ordinal }
                } else {
                    Item::Name { keyword: name, is_padded, is_lowercase: !unprefixed.starts_with(name) }
                });
            }
        }
        Ok(Self { items: items.into(), is_text_empty: template.is_empty() })
    }
}

/// Returns the value and its padded width.
fn compute_number(keyword: &str, date: CivilDate, time: i64) -> (i64, usize) {
    let take_year_digits = |year: i64| {
        let year = if year > 0 { year } else { 1 - year };
        (if keyword.len() == 4 { year } else { year % 10i64.pow(keyword.len() as u32) }, keyword.len())
    };
    let take_fraction_digits = |count: u8| (time % SECOND / 10i64.pow(6 - u32::from(count)), count.into());
    match keyword {
        "YYYY" | "YYY" | "YY" | "Y" => take_year_digits(date.year),
        "IYYY" | "IYY" | "IY" | "I" => take_year_digits(date.get_iso_week().0),
        "Q" => ((date.month + 2) / 3, 1),
        "MM" => (date.month, 2),
        "WW" => ((date.get_day_of_year() + 6) / 7, 2),
        "IW" => (date.get_iso_week().1, 2),
        "W" => ((date.day + 6) / 7, 1),
        "DDD" => (date.get_day_of_year(), 3),
        "IDDD" => (7 * (date.get_iso_week().1 - 1) + get_iso_weekday(date.to_days()), 3),
        "DD" => (date.day, 2),
        "D" => (get_iso_weekday(date.to_days()) % 7 + 1, 1),
        "ID" => (get_iso_weekday(date.to_days()), 1),
        "J" => (date.to_days() + 2_440_588, 1),
        "HH24" => (time / HOUR, 2),
        "HH12" | "HH" => ((time / HOUR + 11) % 12 + 1, 2),
        "MI" => (time % HOUR / MINUTE, 2),
        "SS" => (time % MINUTE / SECOND, 2),
        "SSSS" | "SSSSS" => (time / SECOND, 1),
        "MS" => take_fraction_digits(3),
        "US" => take_fraction_digits(6),
        _ => take_fraction_digits(keyword.as_bytes()[2] - b'0'),
    }
}

/// Returns the name and its padded width.
fn get_name(keyword: &str, date: CivilDate, time: i64) -> (&'static str, usize) {
    let month_name = MONTH_NAMES[date.month as usize - 1];
    let day_name = DAY_NAMES[get_iso_weekday(date.to_days()) as usize - 1];
    let half_day = usize::from(time >= 12 * HOUR);
    match keyword {
        "MONTH" | "Month" => (month_name, 9),
        "MON" | "Mon" => (&month_name[..3], 0),
        "DAY" | "Day" => (day_name, 9),
        "DY" | "Dy" => (&day_name[..3], 0),
        "AM" | "PM" => (["AM", "PM"][half_day], 0),
        "A.M." | "P.M." => (["A.M.", "P.M."][half_day], 0),
        "AD" | "BC" => (if date.year > 0 { "AD" } else { "BC" }, 0),
        _ => (if date.year > 0 { "A.D." } else { "B.C." }, 0),
    }
}

/// Returns `None` if `keyword` does not describe the time zone.
fn format_zone_field(keyword: &str, zone_name: &str, offset_seconds: i32) -> Option<String> {
    let sign = if offset_seconds < 0 { '-' } else { '+' };
    let (hours, minutes) = (offset_seconds.abs() / 3600, offset_seconds.abs() / 60 % 60);
    Some(match keyword {
        "TZ" => zone_name.to_owned(),
        "OF" if minutes != 0 => format!("{sign}{hours:02}:{minutes:02}"),
        "OF" | "TZH" => format!("{sign}{hours:02}"),
        "TZM" => format!("{minutes:02}"),
        _ => return None,
    })
}

impl DateTimeTemplate {
    /// Returns `None` for an infinite timestamp or an empty template.
    pub fn format_timestamp(&self, timestamp: i64, zone_name: &str, offset_seconds: i32) -> Option<String> {
        let time = get_time(timestamp).filter(|_| !self.is_text_empty)?;
        let date = CivilDate::from_days(timestamp.div_euclid(DAY));
        let mut output = String::new();
        for item in self.items.iter() {
            let start = output.len();
            match *item {
                Item::Literal(character) => output.push(character),
                Item::Number { keyword, is_padded, ordinal } => {
                    let (value, width) = compute_number(keyword, date, time);
                    let is_fraction = matches!(keyword, "MS" | "US") || keyword.starts_with("FF");
                    let width = if is_padded || is_fraction { width } else { 0 };
                    let suffix_index = if value % 100 / 10 == 1 || value % 10 > 3 { 0 } else { value as usize % 10 };
                    let suffix = ordinal.map_or("", |_| ["th", "st", "nd", "rd"][suffix_index]);
                    write!(output, "{value:0width$}{suffix}").ok()?;
                    if ordinal == Some("TH") {
                        output[start..].make_ascii_uppercase();
                    }
                }
                Item::Name { keyword, is_padded, is_lowercase } => {
                    let zone_field = format_zone_field(keyword, zone_name, offset_seconds);
                    let (name, width) =
                        zone_field.as_deref().map_or_else(|| get_name(keyword, date, time), |field| (field, 0));
                    write!(output, "{name:0$}", if is_padded { width } else { 0 }).ok()?;
                    if is_lowercase {
                        output[start..].make_ascii_lowercase();
                    } else if !keyword.contains(char::is_lowercase) {
                        output[start..].make_ascii_uppercase();
                    }
                }
            }
        }
        Some(output)
    }

    /// Supports `YYYY`, `MM` and `DD` at their full widths, between punctuation that the input repeats exactly.
    pub fn parse_date(&self, text: &str) -> Result<i32> {
        let parse_fields = || {
            let mut fields = [None; 3];
            let mut rest = text;
            for item in self.items.iter() {
                match *item {
                    Item::Literal(character @ ('-' | '/' | '.' | ' ')) => rest = rest.strip_prefix(character)?,
                    Item::Number { keyword, is_padded: true, ordinal: None } => {
                        let index = ["YYYY", "MM", "DD"].iter().position(|&field| field == keyword)?;
                        let (digits, after) = rest.split_at_checked(keyword.len())?;
                        let value =
                            digits.parse::<i64>().ok().filter(|&value| value > 0 && !digits.starts_with('+'))?;
                        fields[index].replace(value).is_none().then_some(())?;
                        rest = after;
                    }
                    _ => return None,
                }
            }
            rest.is_empty().then_some(make_date(fields[0]?, fields[1].unwrap_or(1), fields[2].unwrap_or(1)))
        };
        parse_fields().ok_or_else(|| {
            sql_error!(
                Unsupported,
                "to_date of \"{text:.100}\", unless it exactly matches a template of YYYY, MM and DD"
            )
        })?
    }
}
