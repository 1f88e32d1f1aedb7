//! PostgreSQL's scalar types and functions over Arrow arrays, for the query server.
//!
//! A function returns what PostgreSQL 18 returns in the time zone UTC and the collation `C.UTF-8`, or an error.
//! [`find_zoned_function`] has the variants for other time zones.

pub mod calendar;
pub mod datetime;
mod datetime_template;
pub mod decimal;
mod error;
pub mod float;
mod functions;
pub mod integer_filter;
pub mod interval;
pub mod json;
mod kernel;
mod monotonic;
mod number_template;
pub mod numeric;
mod pattern;
mod reducers;
mod text;
pub mod text_budget;
mod time_zone;
mod types;

pub use error::{Error, ErrorKind, Result};
pub use functions::{convert_to_wide_decimals, find_function, find_zoned_function, list_overloads};
pub use kernel::{Call, Function, count_string_bytes};
pub use reducers::{Reducer, create_reducer};
pub use text::format_uuid;
pub use time_zone::SessionZone;
pub use types::{Bounds, Category, MAX_DECIMAL_PRECISION, Type};
