//! Memory that the gateway creates and its clients map.

use std::fs::File;
use std::sync::atomic::AtomicU64;

use rustix::fs::{MemfdFlags, memfd_create};
use waterline_types::Result;

pub(crate) const WORD_BYTES: usize = size_of::<u64>();

pub(crate) struct SharedMemory(memmap2::MmapRaw);

impl SharedMemory {
    /// Returns a file of zeros. Only the pages that are touched take memory.
    pub fn create_file(name: &str, word_count: usize) -> Result<File> {
        let file = File::from(memfd_create(name, MemfdFlags::CLOEXEC).map_err(std::io::Error::from)?);
        file.set_len((word_count * WORD_BYTES) as u64)?;
        Ok(file)
    }

    pub fn map_file(file: &File) -> Result<Self> {
        Ok(Self(memmap2::MmapRaw::map_raw(file)?))
    }

    #[allow(unsafe_code)]
    #[inline]
    pub fn get_words(&self) -> &[AtomicU64] {
        // SAFETY: the mapping is page-aligned, lives as long as `self` and is never resized, and every process
        // accesses it through atomics only.
        unsafe { std::slice::from_raw_parts(self.0.as_ptr().cast(), self.0.len() / WORD_BYTES) }
    }
}

/// Splits `bytes` into words, and pads the last with zeros.
#[inline]
pub(crate) fn iter_padded_words(bytes: &[u8]) -> impl Iterator<Item = u64> {
    let (words, tail) = bytes.as_chunks();
    let last_word = (!tail.is_empty()).then(|| tail.iter().rfold(0, |word, &byte| word << 8 | u64::from(byte)));
    words.iter().copied().map(u64::from_le_bytes).chain(last_word)
}

/// Appends the first `byte_count` bytes of `words` to `output`.
#[inline]
pub(crate) fn append_words(output: &mut Vec<u8>, words: impl Iterator<Item = u64>, byte_count: usize) {
    let start = output.len();
    output.resize(start + byte_count.next_multiple_of(WORD_BYTES), 0);
    for (chunk, word) in output[start..].as_chunks_mut().0.iter_mut().zip(words) {
        *chunk = word.to_le_bytes();
    }
    output.truncate(start + byte_count);
}
