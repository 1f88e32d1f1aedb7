//! The options of replication commands and of pgoutput.

use std::ffi::{CString, c_char};

use pgrx::pg_sys;

use crate::pg::error::Report;
use crate::pg::ffi::iter_pointers;
use crate::transaction::catalog::to_string;

const PROTOCOL_VERSIONS: std::ops::RangeInclusive<u32> = 1..=4;

/// The default selects no change.
#[derive(Default)]
pub struct OutputOptions {
    pub publication_names: Vec<String>,
    pub is_binary: bool,
    pub has_messages: bool,
}

/// Returns the names and values in a list of `DefElem`. An option without a value is true.
pub unsafe fn list_options(options: *mut pg_sys::List) -> Vec<(String, String)> {
    let convert_option = |option: *mut pg_sys::DefElem| {
        let value = if (*option).arg.is_null() { "true".to_owned() } else { to_string(pg_sys::defGetString(option)) };
        (to_string((*option).defname), value)
    };
    iter_pointers(options).map(convert_option).collect()
}

pub fn raise_unknown_option(name: &str, value: &str) -> ! {
    Report::new("22023", format!("unrecognized option or value: {name} \"{value}\"")).raise()
}

fn to_c_string(text: &str) -> CString {
    CString::new(text).expect("the text came from a C string")
}

pub unsafe fn parse_boolean(name: &str, value: &str) -> bool {
    let mut result = false;
    if !pg_sys::parse_bool(to_c_string(value).as_ptr(), &mut result) {
        Report::new("42601", format!("{name} requires a Boolean value")).raise();
    }
    result
}

unsafe fn parse_publication_names(value: &str) -> Vec<String> {
    let mut names = std::ptr::null_mut();
    if !pg_sys::SplitIdentifierString(pg_sys::pstrdup(to_c_string(value).as_ptr()), b',' as c_char, &mut names) {
        Report::new("42602", "invalid publication_names syntax").raise();
    }
    let check_name = |&name: &*mut c_char| {
        if pg_sys::get_publication_oid(name, true) == pg_sys::Oid::INVALID {
            let message = format!("publication \"{}\" does not exist", to_string(name));
            pgrx::ereport!(WARNING, pgrx::PgSqlErrorCode::ERRCODE_OBJECT_NOT_IN_PREREQUISITE_STATE, message);
        }
    };
    iter_pointers(names).inspect(check_name).map(|name| to_string(name)).collect()
}

impl OutputOptions {
    pub unsafe fn parse_options(pairs: &[(String, String)]) -> Self {
        let (mut options, mut has_version) = (Self::default(), false);
        for (index, (name, value)) in pairs.iter().enumerate() {
            if pairs[..index].iter().any(|(earlier_name, _)| earlier_name == name) {
                Report::new("42601", "conflicting or redundant options").raise();
            }
            match (&**name, &*value.to_ascii_lowercase()) {
                ("proto_version", _) if value.parse().is_ok_and(|version| PROTOCOL_VERSIONS.contains(&version)) => {
                    has_version = true;
                }
                ("proto_version", _) => {
                    Report::new("0A000", format!("proto_version is {value}; expected {PROTOCOL_VERSIONS:?}")).raise()
                }
                ("publication_names", _) => options.publication_names = parse_publication_names(value),
                ("binary", _) => options.is_binary = parse_boolean(name, value),
                ("messages", _) => options.has_messages = parse_boolean(name, value),
                // The log has no transaction that is in progress, is prepared or has an origin.
                ("streaming", "parallel") | ("origin", "any" | "none") => {}
                ("streaming" | "two_phase", _) => _ = parse_boolean(name, value),
                _ => raise_unknown_option(name, value),
            }
        }
        if !has_version || options.publication_names.is_empty() {
            let name = if has_version { "publication_names" } else { "proto_version" };
            Report::new("22023", format!("option \"{name}\" missing")).raise();
        }
        options
    }
}
