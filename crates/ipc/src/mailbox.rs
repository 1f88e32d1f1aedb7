//! A byte stream in each direction between one client and the gateway, in shared memory.
//!
//! A direction holds one chunk at a time, always at the start of its buffer, so small messages reuse the same cache lines.

use std::fs::File;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering};
use std::time::Duration;

use rustix::thread::futex;
use waterline_transaction::lock_slots::{LOCK_SLOT_WORDS, LockSlots};
use waterline_transaction::shared_memory::{SharedMemory, WORD_BYTES, append_words, iter_padded_words};
use waterline_types::Result;

use crate::dispatch_queue::{DispatchQueue, QUEUE_WORDS};

const END_OF_READS_INDEX: usize = 0;
/// An `IdleState`.
const IDLE_STATE_INDEX: usize = 1;
const DEFERRED_COMMIT_COUNT_INDEX: usize = 2;
const CANCEL_REQUEST_INDEX: usize = 3;
const NEW_INPUT_INDEX: usize = 4;
/// The event loop that last wrote to the client. Any loop may be rung, but the others must wake this one.
const LOOP_INDEX_INDEX: usize = 5;
/// The two directions, the dispatch queue and the lock slots follow the header.
const HEADER_WORDS: usize = 8;
/// The words other than those of the two directions, which divide the rest of the file equally.
const FIXED_WORDS: usize = HEADER_WORDS + QUEUE_WORDS + LOCK_SLOT_WORDS;
/// The state is the length of the unread chunk, or 0. This bit means that the writer waits for it to be read.
const WRITER_WAITS: u32 = 1 << 31;

/// Where a pooled backend waits for its next instruction.
#[repr(u64)]
enum IdleState {
    OnMailbox,
    OnSocket,
    /// An instruction is on its way, so the backend must not leave the mailbox.
    Claimed,
}

pub struct Mailbox(Arc<SharedMemory>);

/// It has one writer and one reader. Each must notify the other where the methods say so.
#[derive(Clone, Copy)]
pub struct Direction<'a> {
    state: &'a AtomicU32,
    chunk: &'a [AtomicU64],
}

impl Mailbox {
    /// Each direction takes `direction_bytes`: a state word, then the chunk.
    pub fn create_file(direction_bytes: usize) -> Result<File> {
        SharedMemory::create_file("waterline-mailbox", FIXED_WORDS + 2 * (direction_bytes / WORD_BYTES))
    }

    pub fn map_file(file: &File) -> Result<Self> {
        SharedMemory::map_file(file).map(Arc::new).map(Self)
    }

    pub fn get_lock_slots(&self) -> LockSlots {
        LockSlots(self.0.clone())
    }

    fn count_direction_words(&self) -> usize {
        (self.0.get_words().len() - FIXED_WORDS) / 2
    }

    pub fn get_requests(&self) -> Direction<'_> {
        Direction::new(&self.0.get_words()[HEADER_WORDS..][..self.count_direction_words()])
    }

    pub fn get_replies(&self) -> Direction<'_> {
        let word_count = self.count_direction_words();
        Direction::new(&self.0.get_words()[HEADER_WORDS + word_count..][..word_count])
    }

    pub fn get_dispatch_queue(&self) -> DispatchQueue<'_> {
        DispatchQueue(&self.0.get_words()[HEADER_WORDS + 2 * self.count_direction_words()..][..QUEUE_WORDS])
    }

    /// The client must have no request open. The gateway sees the signal before it executes the next one.
    pub fn signal_end_of_reads(&self) {
        self.0.get_words()[END_OF_READS_INDEX].store(1, Ordering::SeqCst);
    }

    pub fn take_end_of_reads(&self) -> bool {
        self.take_flag(END_OF_READS_INDEX)
    }

    /// Records a cancel request for the running batch. Unlike a SIGINT, it lasts until the backend has begun a statement.
    pub fn set_cancel_request(&self, is_requested: bool) {
        self.0.get_words()[CANCEL_REQUEST_INDEX].store(is_requested.into(), Ordering::SeqCst);
    }

    pub fn has_cancel_request(&self) -> bool {
        self.0.get_words()[CANCEL_REQUEST_INDEX].load(Ordering::SeqCst) != 0
    }

    pub fn take_cancel_request(&self) -> bool {
        self.take_flag(CANCEL_REQUEST_INDEX)
    }

    /// Records that a stream has received a statement which no Flush precedes.
    pub fn record_new_input(&self) {
        self.0.get_words()[NEW_INPUT_INDEX].store(1, Ordering::SeqCst);
    }

    pub fn take_new_input_flag(&self) -> bool {
        self.take_flag(NEW_INPUT_INDEX)
    }

    fn take_flag(&self, index: usize) -> bool {
        let flag = &self.0.get_words()[index];
        flag.load(Ordering::SeqCst) != 0 && flag.swap(0, Ordering::SeqCst) != 0
    }

    /// Returns whether the backend waits on its socket.
    pub fn claim_backend(&self) -> bool {
        self.0.get_words()[IDLE_STATE_INDEX].swap(IdleState::Claimed as u64, Ordering::SeqCst)
            == IdleState::OnSocket as u64
    }

    /// Returns false if the backend is claimed.
    pub fn try_park_backend(&self) -> bool {
        let park = |state| (state != IdleState::Claimed as u64).then_some(IdleState::OnSocket as u64);
        self.0.get_words()[IDLE_STATE_INDEX].fetch_update(Ordering::SeqCst, Ordering::SeqCst, park).is_ok()
    }

    /// Must follow the receipt of an instruction, or the decision to send none.
    pub fn release_claim(&self) {
        self.0.get_words()[IDLE_STATE_INDEX].store(IdleState::OnMailbox as u64, Ordering::Release);
    }

    pub fn get_loop_index(&self) -> usize {
        self.0.get_words()[LOOP_INDEX_INDEX].load(Ordering::Relaxed) as usize
    }

    pub fn set_loop_index(&self, loop_index: usize) {
        self.0.get_words()[LOOP_INDEX_INDEX].store(loop_index as u64, Ordering::Relaxed);
    }

    pub fn get_deferred_commit_count(&self) -> &AtomicU64 {
        &self.0.get_words()[DEFERRED_COMMIT_COUNT_INDEX]
    }
}

impl<'a> Direction<'a> {
    #[allow(unsafe_code)]
    fn new(words: &'a [AtomicU64]) -> Self {
        // SAFETY: the word is aligned and shared for `'a`, and is only ever accessed as this futex-sized atomic.
        Self { state: unsafe { AtomicU32::from_ptr(words[0].as_ptr().cast()) }, chunk: &words[1..] }
    }

    /// Moves a chunk out of `input`, after which the reader must be notified. Returns false if the last one is unread.
    pub fn try_write(self, input: &mut &[u8]) -> bool {
        let mark_waiting = |state| (state != 0).then_some(state | WRITER_WAITS);
        if self.state.fetch_update(Ordering::Acquire, Ordering::Acquire, mark_waiting).is_ok() {
            return false;
        }
        let (bytes, rest) = input.split_at(input.len().min(size_of_val(self.chunk)));
        iter_padded_words(bytes).zip(self.chunk).for_each(|(word, target)| target.store(word, Ordering::Relaxed));
        self.state.store(bytes.len() as u32, Ordering::SeqCst);
        *input = rest;
        true
    }

    /// Like `try_write`, but extends an unread chunk if all of `input` fits.
    pub fn try_append(self, input: &mut &[u8]) -> bool {
        let state = self.state.load(Ordering::Acquire);
        let (start, end) = (state as usize, state as usize + input.len());
        if start > 0 && start.is_multiple_of(WORD_BYTES) && end <= size_of_val(self.chunk) {
            let targets = &self.chunk[start / WORD_BYTES..];
            iter_padded_words(input).zip(targets).for_each(|(word, target)| target.store(word, Ordering::Relaxed));
            if self.state.compare_exchange(state, end as u32, Ordering::SeqCst, Ordering::Relaxed).is_ok() {
                *input = &[];
                return true;
            }
        }
        self.try_write(input)
    }

    /// Appends the unread chunk to `output`, and returns whether the writer must be notified. `None` if there is none.
    pub fn try_read(self, output: &mut Vec<u8>) -> Option<bool> {
        let mut start = 0;
        let copy_chunk = |state| {
            let end = std::num::NonZero::new(state & !WRITER_WAITS)?.get() as usize;
            let words = self.chunk[start / WORD_BYTES..].iter().map(|word| word.load(Ordering::Relaxed));
            append_words(output, words, end - std::mem::replace(&mut start, end));
            Some(0)
        };
        Some(self.state.fetch_update(Ordering::SeqCst, Ordering::SeqCst, copy_chunk).ok()? & WRITER_WAITS != 0)
    }

    /// Blocks after a failed `try_read`. Returns false on a signal or after `timeout`.
    pub fn wait_until_readable(self, timeout: Duration) -> bool {
        self.wait_for_change(0, timeout)
    }

    /// Blocks after a failed `try_write`. Returns false on a signal or after `timeout`.
    pub fn wait_until_writable(self, timeout: Duration) -> bool {
        let state = self.state.load(Ordering::Relaxed);
        state == 0 || self.wait_for_change(state, timeout)
    }

    fn wait_for_change(self, state: u32, timeout: Duration) -> bool {
        let timeout = timeout.try_into().expect("the timeout is short");
        matches!(
            futex::wait(self.state, futex::Flags::empty(), state, Some(&timeout)),
            Ok(()) | Err(rustix::io::Errno::AGAIN)
        )
    }

    pub fn wake_blocked_peer(self) {
        futex::wake(self.state, futex::Flags::empty(), 1).expect("the futex is mapped");
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn messages_of_any_length_arrive_whole_and_in_order() {
        const MAX_CHUNK_BYTES: usize = 16 * 1024;
        let file = Mailbox::create_file(WORD_BYTES + MAX_CHUNK_BYTES).unwrap();
        let (writer, reader) = (Mailbox::map_file(&file).unwrap(), Mailbox::map_file(&file).unwrap());
        let (output, input) = (writer.get_requests(), reader.get_requests());
        let lengths = (1..2000).chain([MAX_CHUNK_BYTES - 1, MAX_CHUNK_BYTES, 5 * MAX_CHUNK_BYTES + 1]);
        let messages: Vec<Vec<u8>> =
            lengths.map(|length| (0..length).map(|index| (index * 7 + length) as u8).collect()).collect();
        let (expected, mut received) = (messages.concat(), Vec::new());
        let timeout = Duration::from_secs(60);
        std::thread::scope(|scope| {
            scope.spawn(|| {
                for mut rest in messages.iter().map(Vec::as_slice) {
                    while !rest.is_empty() {
                        match output.try_append(&mut rest) {
                            true => output.wake_blocked_peer(),
                            false => assert!(output.wait_until_writable(timeout), "the writer missed a notification"),
                        }
                    }
                }
            });
            while received.len() < expected.len() {
                match input.try_read(&mut received) {
                    Some(true) => input.wake_blocked_peer(),
                    Some(false) => {}
                    None => assert!(input.wait_until_readable(timeout), "the reader missed a notification"),
                }
            }
        });
        assert!(received == expected);
    }
}
