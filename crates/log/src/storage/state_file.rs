//! A small value that is replaced in place.
//!
//! Two files alternate, so a torn write leaves the previous value and an update normally needs no free space.

use std::fs::{File, OpenOptions};
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::path::Path;

use bytes::{Buf, BufMut};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::recovery::rewrite_file;
use super::segment::{FORMAT_VERSION, check_format_version};
use crate::entry::append_encoded;

/// Checksum, format version, generation and value size.
const HEADER_BYTES: usize = 20;

pub(super) struct StateFile {
    files: [File; 2],
    /// The generation of the current value, which is in `files[generation % 2]`.
    generation: u64,
}

impl StateFile {
    /// Also returns the newest intact value, with its format version. The caller syncs the directory.
    pub fn open<T: DeserializeOwned>(directory: &Path, name: &str) -> io::Result<(Self, Option<(u32, T)>)> {
        let mut options = OpenOptions::new();
        options.read(true).write(true).create(true);
        let open_file = |slot: usize| options.open(directory.join(format!("{name}.{slot}")));
        let files = [open_file(0)?, open_file(1)?];
        files.iter().try_for_each(rewrite_file)?;
        let versions = [read_version(&files[0])?, read_version(&files[1])?];
        let (generation, value) = versions.into_iter().flatten().max_by_key(|(generation, _)| *generation).unzip();
        Ok((Self { files, generation: generation.unwrap_or(0) }, value))
    }

    pub fn write(&mut self, value: &impl Serialize) -> io::Result<()> {
        let generation = self.generation + 1;
        let mut bytes = append_encoded(value, vec![0; HEADER_BYTES]);
        let value_size = (bytes.len() - HEADER_BYTES) as u32;
        let mut fields = &mut bytes[4..];
        fields.put_u32_le(FORMAT_VERSION);
        fields.put_u64_le(generation);
        fields.put_u32_le(value_size);
        let checksum = crc32c::crc32c(&bytes[4..]);
        bytes[..4].copy_from_slice(&checksum.to_le_bytes());
        let file = &self.files[generation as usize % 2];
        file.write_all_at(&bytes, 0)?;
        file.sync_data()?;
        self.generation = generation;
        Ok(())
    }
}

fn read_version<T: DeserializeOwned>(mut file: &File) -> io::Result<Option<(u64, (u32, T))>> {
    let mut bytes = Vec::new();
    file.read_to_end(&mut bytes)?;
    let Some(mut fields) = bytes.get(..HEADER_BYTES) else { return Ok(None) };
    let (checksum, version, generation) = (fields.get_u32_le(), fields.get_u32_le(), fields.get_u64_le());
    let end = HEADER_BYTES + fields.get_u32_le() as usize;
    if bytes.get(4..end).is_none_or(|covered| crc32c::crc32c(covered) != checksum) {
        return Ok(None);
    }
    check_format_version(version)?;
    let value = postcard::from_bytes(&bytes[HEADER_BYTES..end]).map_err(io::Error::other)?;
    Ok(Some((generation, (version, value))))
}
