//! The dispatches that a backend runs after its current one without waiting for the gateway, in shared memory.
//!
//! The gateway appends while the queue is open. Either side may close it, which voids the entries that are not taken. The
//! backend takes an entry or closes the queue before it sends each message, so that message shows the gateway a settled state.

use std::sync::atomic::{AtomicU64, Ordering};

use waterline_transaction::shared_memory::{WORD_BYTES, append_words, iter_padded_words};

pub const MAX_QUEUED_DISPATCH_COUNT: usize = 32;
/// A length, then the entry.
const SLOT_WORDS: usize = 512;
/// The state has a cache line of its own.
const HEADER_WORDS: usize = 8;
pub(crate) const QUEUE_WORDS: usize = HEADER_WORDS + MAX_QUEUED_DISPATCH_COUNT * SLOT_WORDS;
/// The state is this flag and two 16-bit counts since the queue was opened.
const IS_OPEN: u64 = 1 << 32;
const ONE_APPENDED: u64 = 1 << 16;
const ONE_TAKEN: u64 = 1;

/// The gateway must not call `open` or `try_append` concurrently.
#[derive(Clone, Copy)]
pub struct DispatchQueue<'a>(pub(super) &'a [AtomicU64]);

#[derive(Clone, Copy)]
pub struct QueueState(u64);

impl QueueState {
    pub fn is_open(self) -> bool {
        self.0 & IS_OPEN != 0
    }

    pub fn get_taken_count(self) -> u16 {
        (self.0 / ONE_TAKEN) as u16
    }

    fn get_appended_count(self) -> u16 {
        (self.0 / ONE_APPENDED) as u16
    }

    pub fn count_entries(self) -> usize {
        (self.get_appended_count() - self.get_taken_count()).into()
    }
}

impl<'a> DispatchQueue<'a> {
    pub fn load_state(self) -> QueueState {
        QueueState(self.0[0].load(Ordering::Acquire))
    }

    fn get_slot(self, entry_index: u16) -> &'a [AtomicU64] {
        &self.0[HEADER_WORDS + usize::from(entry_index) % MAX_QUEUED_DISPATCH_COUNT * SLOT_WORDS..][..SLOT_WORDS]
    }

    /// The backend must be idle.
    pub fn open(self) {
        self.0[0].store(IS_OPEN, Ordering::Release);
    }

    /// Returns the final state.
    pub fn close(self) -> QueueState {
        let state = self.load_state();
        if state.is_open() { QueueState(self.0[0].fetch_and(!IS_OPEN, Ordering::AcqRel) & !IS_OPEN) } else { state }
    }

    /// Returns false if the queue is closed or full, or `entry` is too long.
    pub fn try_append(self, entry: &[u8]) -> bool {
        let state = self.load_state();
        if state.count_entries() == MAX_QUEUED_DISPATCH_COUNT || entry.len() > (SLOT_WORDS - 1) * WORD_BYTES {
            return false;
        }
        // A count must not wrap. The backend closes the queue once it has taken the last entry.
        if state.get_appended_count() == u16::MAX {
            return false;
        }
        let words = std::iter::once(entry.len() as u64).chain(iter_padded_words(entry));
        words
            .zip(self.get_slot(state.get_appended_count()))
            .for_each(|(word, slot)| slot.store(word, Ordering::Relaxed));
        let append = |state| QueueState(state).is_open().then_some(state + ONE_APPENDED);
        self.0[0].fetch_update(Ordering::AcqRel, Ordering::Acquire, append).is_ok()
    }

    /// Moves the next entry to `output`. If there is none, closes the queue and returns false.
    pub(crate) fn take_or_close(self, output: &mut Vec<u8>) -> bool {
        let advance = |word| {
            let state = Some(QueueState(word)).filter(|state| state.is_open())?;
            if state.count_entries() == 0 {
                return Some(word & !IS_OPEN);
            }
            // The slot may be overwritten as soon as the entry is taken.
            let mut words = self.get_slot(state.get_taken_count()).iter().map(|word| word.load(Ordering::Relaxed));
            let byte_count = words.next()? as usize;
            output.clear();
            append_words(output, words, byte_count);
            Some(word + ONE_TAKEN)
        };
        let previous_word = self.0[0].fetch_update(Ordering::AcqRel, Ordering::Acquire, advance);
        previous_word.is_ok_and(|word| QueueState(word).count_entries() > 0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn exactly_the_entries_counted_at_closing_are_taken_whole_and_in_order() {
        let words: Vec<_> = (0..QUEUE_WORDS).map(|_| AtomicU64::new(0)).collect();
        let queue = DispatchQueue(&words);
        let build_entry = |index: usize| vec![index as u8; index * 37 % 300];
        for attempt_count in 0..500 {
            queue.open();
            let mut appended_count =
                (0..MAX_QUEUED_DISPATCH_COUNT).filter(|&index| queue.try_append(&build_entry(index))).count();
            std::thread::scope(|scope| {
                let backend = scope.spawn(|| {
                    let mut entry = Vec::new();
                    std::iter::from_fn(|| queue.take_or_close(&mut entry).then(|| entry.clone())).collect::<Vec<_>>()
                });
                for _ in 0..10 * attempt_count {
                    appended_count += usize::from(queue.try_append(&build_entry(appended_count)));
                }
                let expected: Vec<_> = (0..queue.close().get_taken_count().into()).map(build_entry).collect();
                assert!(expected.len() <= appended_count && backend.join().unwrap() == expected);
            });
        }
    }
}
