//! Answers `ListObjectsV2` with the stored objects and the computed files, merged in key order.

use std::fmt::Write;

use anyhow::Result;
use futures::{StreamExt, TryStreamExt};
use object_store::ObjectStore;
use object_store::path::Path;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_decode_str, utf8_percent_encode};
use quick_xml::escape::escape;
use serde::Deserialize;

use crate::history::History;

const MAX_KEY_COUNT: usize = 1000;
const ESCAPED_CHARACTERS: &AsciiSet = &NON_ALPHANUMERIC.remove(b'/').remove(b'.').remove(b'-').remove(b'_');
/// No client compares it with the file's id.
const MODIFICATION_TIME: &str = "2027-01-01T00:00:00Z";

#[derive(Default, Deserialize)]
#[serde(default, rename_all = "kebab-case")]
pub struct ListRequest {
    pub list_type: String,
    pub prefix: String,
    delimiter: String,
    start_after: String,
    continuation_token: Option<String>,
    max_keys: Option<usize>,
    encoding_type: Option<String>,
}

struct Object {
    key: String,
    size_bytes: u64,
    modification_time: String,
    entity_tag: String,
}

impl ListRequest {
    fn find_common_prefix<'a>(&self, key: &'a str) -> Option<&'a str> {
        let index = key.strip_prefix(&self.prefix)?.find(&self.delimiter).filter(|_| !self.delimiter.is_empty())?;
        Some(&key[..self.prefix.len() + index + self.delimiter.len()])
    }

    /// `bucket` has no prefix, and `root` precedes the keys of `history`.
    pub async fn list_page(&self, bucket: &dyn ObjectStore, root: &str, history: &History) -> Result<String> {
        let token = self.continuation_token.as_deref().map(|token| percent_decode_str(token).decode_utf8_lossy());
        let start_after = token.as_deref().unwrap_or(&self.start_after);
        let directory = Path::parse(self.prefix.rsplit_once('/').map_or("", |(directory, _)| directory))?;
        let stored = bucket.list_with_offset(Some(&directory), &Path::parse(start_after)?).map_ok(|object| Object {
            key: object.location.into(),
            size_bytes: object.size,
            modification_time: object.last_modified.to_rfc3339(),
            entity_tag: object.e_tag.unwrap_or_default(),
        });
        let computed = history.files.iter().map(|(key, file)| Object {
            key: format!("{root}{key}"),
            size_bytes: file.info.size_bytes,
            modification_time: MODIFICATION_TIME.to_owned(),
            entity_tag: format!("\"{}\"", file.info.name.id),
        });
        let (mut stored, mut computed) = (stored.fuse(), computed.collect::<Vec<_>>().into_iter().peekable());
        let mut next_stored = stored.try_next().await?;
        let (mut body, mut last_name, mut key_count) = (String::new(), start_after.to_owned(), 0);
        let encode = |name: &str| match self.encoding_type {
            Some(_) => utf8_percent_encode(name, ESCAPED_CHARACTERS).to_string(),
            None => escape(name).into_owned(),
        };
        let is_truncated = loop {
            let object = match computed.next_if(|file| next_stored.as_ref().is_none_or(|stored| file.key < stored.key))
            {
                Some(file) => file,
                None => match std::mem::replace(&mut next_stored, stored.try_next().await?) {
                    Some(object) => object,
                    None => break false,
                },
            };
            let common_prefix = self.find_common_prefix(&object.key);
            let name = common_prefix.unwrap_or(&object.key);
            if !name.starts_with(&self.prefix) || name <= last_name.as_str() {
                continue;
            }
            if key_count == self.max_keys.unwrap_or(MAX_KEY_COUNT).min(MAX_KEY_COUNT) {
                break true;
            }
            match common_prefix {
                Some(_) => write!(body, "<CommonPrefixes><Prefix>{}</Prefix></CommonPrefixes>", encode(name))?,
                None => write!(
                    body,
                    "<Contents><Key>{}</Key><Size>{}</Size><LastModified>{}</LastModified><ETag>{}</ETag></Contents>",
                    encode(name),
                    object.size_bytes,
                    object.modification_time,
                    escape(&object.entity_tag)
                )?,
            }
            (last_name, key_count) = (name.to_owned(), key_count + 1);
        };
        if is_truncated {
            let token = utf8_percent_encode(&last_name, ESCAPED_CHARACTERS);
            write!(body, "<NextContinuationToken>{token}</NextContinuationToken>")?;
        }
        if let Some(encoding_type) = &self.encoding_type {
            write!(body, "<EncodingType>{}</EncodingType>", escape(encoding_type))?;
        }
        Ok(format!(
            "<ListBucketResult><KeyCount>{key_count}</KeyCount><IsTruncated>{is_truncated}</IsTruncated>{body}</ListBucketResult>"
        ))
    }
}
