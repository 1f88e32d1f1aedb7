//! Format versions, and the decoding of payloads that earlier versions wrote.
//!
//! Invariant: no process stores or sends anything of a version above the cluster's, so a build can be rolled back until
//! [`Record::RaiseClusterVersion`](crate::Record::RaiseClusterVersion) is committed. A later version's record, request
//! or file must first pass [`ClusterVersion::require_version`].

use std::cell::Cell;
use std::fmt;
use std::sync::LazyLock;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize};

use crate::{Result, error};

const BUILD_VERSIONS: VersionRange = VersionRange { min: 4, max: 6 };
/// In a development build, `MIN-MAX` in this variable replaces [`BUILD_VERSIONS`], so that tests can run a later release.
const SIMULATION_VARIABLE: &str = "WATERLINE_SIMULATED_VERSIONS";

/// The format in which a cluster writes. Every process of the cluster supports it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ClusterVersion(pub u32);

impl ClusterVersion {
    /// Earlier formats store no cluster version. They reach this one by a restart of all nodes.
    pub const FIRST: Self = Self(4);
    /// The first version that b3081022 does not support.
    pub const V6: Self = Self(6);

    /// Fails with `Unsupported` unless the cluster may use `feature`, which format `required_version` introduced.
    pub fn require_version(self, required_version: u32, feature: &str) -> Result<()> {
        if self.0 >= required_version {
            return Ok(());
        }
        Err(error!(
            Unsupported,
            "{feature} requires cluster version {required_version}, and the cluster has version {self}; upgrade every \
             node, then run `waterline upgrade finalize`"
        ))
    }

    /// Fails with `Unsupported` unless this build can run in a cluster of this version.
    pub fn check_supported(self) -> Result<()> {
        let supported = get_supported_versions();
        if supported.contains(self.0) {
            return Ok(());
        }
        let remedy = match self.0 < supported.min {
            true => format!("first finalize version {} with an earlier release", supported.min),
            false => "install a later release".to_owned(),
        };
        Err(error!(Unsupported, "the cluster has version {self}, and this build supports {supported}; {remedy}"))
    }
}

impl Default for ClusterVersion {
    fn default() -> Self {
        Self::FIRST
    }
}

impl fmt::Display for ClusterVersion {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// The cluster versions in which a build can run, inclusive. It also reads the stored data of all earlier ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VersionRange {
    pub min: u32,
    pub max: u32,
}

impl VersionRange {
    pub fn contains(self, version: u32) -> bool {
        (self.min..=self.max).contains(&version)
    }

    pub fn find_highest_common_version(self, other: Self) -> Option<u32> {
        Some(self.max.min(other.max)).filter(|&version| self.contains(version) && other.contains(version))
    }
}

impl fmt::Display for VersionRange {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.min == self.max {
            true => write!(formatter, "version {}", self.min),
            false => write!(formatter, "versions {} to {}", self.min, self.max),
        }
    }
}

pub fn get_supported_versions() -> VersionRange {
    static SIMULATED_VERSIONS: LazyLock<Option<VersionRange>> = LazyLock::new(|| {
        let text = std::env::var(SIMULATION_VARIABLE).ok()?;
        let bounds = text.split_once('-').and_then(|(min, max)| min.parse().ok().zip(max.parse().ok()));
        let (min, max) = bounds.unwrap_or_else(|| panic!("{SIMULATION_VARIABLE} is {text:?}; expected MIN-MAX"));
        Some(VersionRange { min, max })
    });
    if cfg!(debug_assertions) { SIMULATED_VERSIONS.unwrap_or(BUILD_VERSIONS) } else { BUILD_VERSIONS }
}

/// Fails with `Unsupported` unless this build can decode `object`, which was stored in format `version`.
pub fn check_readable_version(object: impl fmt::Display, version: u32) -> Result<()> {
    let max_version = get_supported_versions().max;
    if (1..=max_version).contains(&version) {
        return Ok(());
    }
    Err(error!(Unsupported, "{object} has format version {version}; this build reads 1 to {max_version}"))
}

thread_local! {
    /// The version of the payload that this thread is decoding. Serde passes no context to a field.
    static DECODED_VERSION: Cell<u32> = const { Cell::new(u32::MAX) };
}

pub fn decode_payload<T: DeserializeOwned>(version: u32, payload: &[u8]) -> postcard::Result<T> {
    decode_prefix(version, payload).map(|(value, _)| value)
}

/// Also returns the bytes that follow the value.
pub fn decode_prefix<T: DeserializeOwned>(version: u32, payload: &[u8]) -> postcard::Result<(T, &[u8])> {
    DECODED_VERSION.set(version);
    let result = postcard::take_from_bytes(payload);
    DECODED_VERSION.set(u32::MAX);
    result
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
