//! Object tags, and the conditions of a session policy on them.
//!
//! The tags are an extended attribute of the object's file, so they are synced and renamed with the data.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;

use rustix::fs::{XattrFlags, fgetxattr, fsetxattr};
use rustix::io::Errno;
use s3s::{S3Result, s3_error};
use serde::{Deserialize, Serialize};

use crate::storage::convert_io_error;

/// Has the value of the header `x-amz-tagging`.
const TAGS_ATTRIBUTE: &str = "user.waterline.tags";
const MAX_TAGGING_BYTES: usize = 1024;
const CONDITION_KEY_PREFIX: &str = "s3:ExistingObjectTag/";

/// A file system without extended attributes discards `tagging`.
pub fn attach_tags(file: &File, tagging: Option<&str>) -> S3Result<()> {
    let Some(tagging) = tagging else { return Ok(()) };
    if tagging.len() > MAX_TAGGING_BYTES {
        return Err(s3_error!(InvalidArgument, "x-amz-tagging must have at most {MAX_TAGGING_BYTES} bytes"));
    }
    match fsetxattr(file, TAGS_ATTRIBUTE, tagging.as_bytes(), XattrFlags::empty()) {
        Ok(()) | Err(Errno::OPNOTSUPP) => Ok(()),
        Err(error) => Err(convert_io_error(error.into())),
    }
}

/// Returns the value of each tag by its condition key.
fn read_tags(file: &File) -> io::Result<BTreeMap<String, String>> {
    let mut tagging = [0; MAX_TAGGING_BYTES];
    let length = match fgetxattr(file, TAGS_ATTRIBUTE, &mut tagging) {
        Err(Errno::NODATA | Errno::OPNOTSUPP) => 0,
        result => result?,
    };
    let tags = form_urlencoded::parse(&tagging[..length]);
    Ok(tags.map(|(name, value)| (format!("{CONDITION_KEY_PREFIX}{name}"), value.into_owned())).collect())
}

/// The `Condition` of a policy's statement, which holds if all its comparisons do.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(rename_all = "PascalCase", deny_unknown_fields, default)]
pub struct TagCondition {
    numeric_greater_than: BTreeMap<String, String>,
    string_not_equals: BTreeMap<String, String>,
}

impl TagCondition {
    pub fn is_supported(&self) -> bool {
        let mut keys = self.numeric_greater_than.keys().chain(self.string_not_equals.keys());
        keys.all(|key| key.starts_with(CONDITION_KEY_PREFIX))
            && self.numeric_greater_than.values().all(|bound| bound.parse::<u64>().is_ok())
    }

    /// As on S3, an absent tag satisfies only the negated comparison.
    pub fn matches_object(&self, file: &File) -> io::Result<bool> {
        let (tags, parse_number) = (read_tags(file)?, |text: &String| text.parse::<u64>().ok());
        Ok(self
            .numeric_greater_than
            .iter()
            .all(|(key, bound)| tags.get(key).and_then(parse_number) > parse_number(bound))
            && self.string_not_equals.iter().all(|(key, value)| tags.get(key) != Some(value)))
    }
}
