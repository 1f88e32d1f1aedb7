//! Decodes the postcard payloads of earlier format versions, which lack some fields.
//!
//! It serves manifests, the directories of column files and the control state in the log's checkpoints. Log records
//! carry no version, so the types in them can gain only enum variants.

use std::cell::Cell;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer};

thread_local! {
    /// The version of the payload that this thread is decoding. Serde passes no context to a field.
    static DECODED_VERSION: Cell<u32> = const { Cell::new(u32::MAX) };
}

pub fn decode_payload<T: DeserializeOwned>(version: u32, payload: &[u8]) -> postcard::Result<T> {
    DECODED_VERSION.set(version);
    let value = postcard::from_bytes(payload);
    DECODED_VERSION.set(u32::MAX);
    value
}

/// For a field that the versions below `VERSION` lack: `#[serde(deserialize_with = "deserialize_since::<3, _, _>")]`.
pub fn deserialize_since<'de, const VERSION: u32, D: Deserializer<'de>, T: Deserialize<'de> + Default>(
    deserializer: D,
) -> Result<T, D::Error> {
    if DECODED_VERSION.get() < VERSION { Ok(T::default()) } else { T::deserialize(deserializer) }
}

/// For a field in whose place version 1 has a list of integers, which is skipped.
pub fn deserialize_replacing_list<'de, D: Deserializer<'de>, T: Deserialize<'de> + Default>(
    deserializer: D,
) -> Result<T, D::Error> {
    if DECODED_VERSION.get() < 2 {
        Vec::<u64>::deserialize(deserializer).map(|_| T::default())
    } else {
        T::deserialize(deserializer)
    }
}
