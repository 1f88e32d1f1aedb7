//! Divides a client's input into batches, and finds the prepared statements that each refers to.

use bytes::Bytes;
use smallvec::SmallVec;
use waterline_ipc::dispatch::{BatchKind, MessagePosition};

use super::Call;
use crate::frontend::wire::{Bind, HEADER_BYTES, Message, Parse, iter_messages, split_string};

/// A longer batch is streamed.
const MAX_BATCH_BYTES: usize = 1024 * 1024;
/// PostgreSQL ignores the rest of a statement's name.
pub const MAX_NAME_BYTES: usize = 63;

/// Returns the length of the message that `input` starts with, which need not be complete.
pub fn get_message_length(input: &[u8]) -> Option<usize> {
    let [_, length @ ..] = *input.first_chunk::<HEADER_BYTES>()?;
    Some((1 + u32::from_be_bytes(length) as usize).max(HEADER_BYTES))
}

#[derive(Debug, PartialEq, Eq)]
pub enum Boundary {
    /// More input is needed.
    Incomplete,
    /// The first messages form a batch, or the start of a streamed one.
    Batch(BatchKind, usize),
    Terminate,
    /// The first message has this length, and no effect between batches.
    Ignored(usize),
}

/// Finds the end of a batch. Visits each message once, however the input is divided.
#[derive(Default)]
pub struct BatchSplitter {
    /// The length of the whole messages so far.
    pub scanned_bytes: usize,
    /// The client may be waiting for the replies to those messages.
    pub should_stream: bool,
}

impl BatchSplitter {
    pub fn find_boundary(&mut self, input: &[u8]) -> Boundary {
        while let Some(length) = get_message_length(&input[self.scanned_bytes..]) {
            let (start, end) = (self.scanned_bytes, self.scanned_bytes + length);
            match input[start] {
                b'X' if start == 0 => return Boundary::Terminate,
                // PostgreSQL rejects a length that is too small.
                _ if input[start + 1..][..4] < [0, 0, 0, 4][..] => return Boundary::Batch(BatchKind::Streamed, start),
                b'd' | b'c' | b'f' if start == 0 => return Boundary::Ignored(length),
                // A Flush with a body is an error.
                b'H' if start == 0 && length == HEADER_BYTES => return Boundary::Ignored(length),
                _ if end > MAX_BATCH_BYTES => return Boundary::Batch(BatchKind::Streamed, start),
                b'P' | b'B' | b'D' | b'E' | b'C' | b'H' | b'S' | b'Q' if end > input.len() => break,
                b'Q' if start == 0 => return Boundary::Batch(BatchKind::Simple, end),
                b'S' => return Boundary::Batch(BatchKind::Extended, end),
                b'H' => self.should_stream = true,
                b'P' | b'B' | b'D' | b'E' | b'C' => {}
                // After an error PostgreSQL skips even a Query until the next Sync, so only it can tell where these end.
                _ => return Boundary::Batch(BatchKind::Streamed, start),
            }
            self.scanned_bytes = end;
        }
        if self.should_stream { Boundary::Batch(BatchKind::Streamed, self.scanned_bytes) } else { Boundary::Incomplete }
    }
}

/// What a message does to a prepared statement.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum StatementAccess {
    Parse,
    Close,
    Use,
}

/// Returns the statement that a message, or its start, refers to. A Query closes the unnamed one.
pub fn find_statement(message: &[u8]) -> Option<(StatementAccess, &[u8])> {
    let body = message.get(HEADER_BYTES..)?;
    let (access, rest) = match message[0] {
        b'Q' => return Some((StatementAccess::Close, &body[..0])),
        b'P' => (StatementAccess::Parse, body),
        b'B' => (StatementAccess::Use, split_string(body)?.1),
        b'D' => (StatementAccess::Use, body.strip_prefix(b"S")?),
        b'C' => (StatementAccess::Close, body.strip_prefix(b"S")?),
        _ => return None,
    };
    let start = &rest[..rest.len().min(MAX_NAME_BYTES)];
    let name = split_string(start).map(|(name, _)| name).or(Some(start).filter(|name| name.len() == MAX_NAME_BYTES))?;
    Some((access, name))
}

/// A message that replaces or closes the unnamed statement.
pub struct UnnamedChange {
    pub position: MessagePosition,
    /// `None` closes the statement. An empty message stands for any change that the gateway has not kept.
    pub parse_message: Option<Bytes>,
}

pub struct Batch {
    pub input: Bytes,
    /// The length of the messages that the relay has forwarded after `input`.
    pub streamed_bytes: usize,
    pub kind: BatchKind,
    /// The named statements, each with whether the batch parses or closes it.
    pub names: SmallVec<[(Bytes, bool); 1]>,
    /// It uses the unnamed statement of an earlier batch.
    pub needs_unnamed: bool,
    /// Its first message replaces the unnamed statement.
    pub replaces_unnamed_first: bool,
    /// Of streamed messages, only the last one and the first after each Sync are listed.
    pub unnamed_changes: SmallVec<[UnnamedChange; 1]>,
    /// An Execute follows the last change of the unnamed statement.
    pub ends_with_execute: bool,
    /// A statement is parsed or closed after an Execute. Such a change could not be undone with that execution's output.
    pub has_late_change: bool,
    pub next_position: MessagePosition,
    /// It has streamed a Query, a FunctionCall or COPY data, after which requests and replies count positions differently.
    pub has_inexact_positions: bool,
}

impl Batch {
    pub fn new(input: Bytes, kind: BatchKind) -> Self {
        let mut batch = Self {
            input: Bytes::new(),
            streamed_bytes: 0,
            kind,
            names: SmallVec::new(),
            needs_unnamed: false,
            replaces_unnamed_first: false,
            unnamed_changes: SmallVec::new(),
            ends_with_execute: false,
            has_late_change: false,
            next_position: MessagePosition::FIRST,
            has_inexact_positions: false,
        };
        let mut has_execute = false;
        for (index, message) in iter_messages(&input).map(|message| message.bytes).enumerate() {
            match find_statement(message) {
                None if message[0] == b'E' => {
                    has_execute = true;
                    batch.ends_with_execute = true;
                }
                None => {}
                Some((StatementAccess::Use, [])) => batch.needs_unnamed |= batch.unnamed_changes.is_empty(),
                Some((access, [])) => {
                    batch.replaces_unnamed_first |= index == 0;
                    batch.add_unnamed_change((access == StatementAccess::Parse).then(|| input.slice_ref(message)));
                }
                Some((access, name)) => {
                    batch.has_late_change |= has_execute && access != StatementAccess::Use;
                    batch.names.push((input.slice_ref(name), access != StatementAccess::Use));
                }
            }
            batch.next_position.advance_past_request(message[0]);
        }
        // A changing access sorts first, and is the one that stays.
        batch.names.sort_unstable_by(|left, right| right.cmp(left));
        batch.names.dedup_by(|later, earlier| later.0 == earlier.0);
        Self { input, ..batch }
    }

    fn add_unnamed_change(&mut self, parse_message: Option<Bytes>) {
        self.ends_with_execute = false;
        self.unnamed_changes.push(UnnamedChange { position: self.next_position, parse_message });
    }

    /// Drops the previous change's message, because a stream has any number of them.
    pub fn add_streamed_change(&mut self, parse_message: Option<Bytes>) {
        if let [.., earlier, last] = &self.unnamed_changes[..]
            && earlier.position.sync_count == last.position.sync_count
        {
            self.unnamed_changes.pop();
        }
        if let Some(last) = self.unnamed_changes.last_mut() {
            last.parse_message = Some(Bytes::new());
        }
        self.add_unnamed_change(parse_message);
    }

    /// Returns the `parse_message` of the last change that no error has skipped. `failed_messages` ascend.
    pub fn find_executed_change(&self, failed_messages: &[MessagePosition]) -> Option<Option<Bytes>> {
        let find_failed_index = |change: &UnnamedChange| {
            let found = failed_messages.binary_search_by_key(&change.position.sync_count, |failed| failed.sync_count);
            found.ok().map(|index| failed_messages[index].index)
        };
        let is_executed =
            |change: &&UnnamedChange| find_failed_index(change).is_none_or(|index| index >= change.position.index);
        let change = self.unnamed_changes.iter().rfind(is_executed)?;
        let is_first_message = self.unnamed_changes.len() == 1 && change.position == MessagePosition::FIRST;
        Some(if self.has_inexact_positions && !failed_messages.is_empty() && !is_first_message {
            Some(Bytes::new())
        } else {
            // A Parse drops the old statement before it can fail.
            change.parse_message.clone().filter(|_| find_failed_index(change) != Some(change.position.index))
        })
    }

    pub fn is_lone_named_parse(&self) -> bool {
        self.unnamed_changes.is_empty() && iter_messages(&self.input).map(|message| message.tag).eq(*b"PS")
    }

    /// Also returns true for a semicolon in a literal or a comment.
    pub fn has_many_statements(&self) -> bool {
        let count_statements = |message: Message| match (message.tag, message.body) {
            (b'Q', [text @ .., _]) => {
                text.split(|&byte| byte == b';').filter(|part| !part.trim_ascii().is_empty()).count()
            }
            (tag, _) => usize::from(tag == b'E'),
        };
        iter_messages(&self.input).map(count_statements).sum::<usize>() > 1
    }

    /// `get_text` returns the text of a statement that an earlier batch prepared.
    pub fn iter_calls<'a>(&'a self, get_text: impl Fn(&[u8]) -> Option<&'a [u8]>) -> impl Iterator<Item = Call<'a>> {
        let mut last_parse = None;
        iter_messages(&self.input).filter_map(move |message| match message.tag {
            b'Q' => Some(Call { text: message.body.strip_suffix(b"\0")?, bound_arguments: None }),
            b'P' => {
                last_parse = Parse::parse(message.body);
                None
            }
            b'B' => {
                let bind = Bind::parse(message.body)?;
                let parsed_text = last_parse.filter(|parse| parse.statement == bind.statement).map(|parse| parse.query);
                Some(Call {
                    text: parsed_text.or_else(|| get_text(bind.statement))?,
                    bound_arguments: Some(bind.arguments),
                })
            }
            _ => None,
        })
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn generate_input() -> impl Strategy<Value = Vec<u8>> {
        let body = prop::collection::vec(prop::sample::select(&b"\0\0SPab"[..]), 0..80);
        let message =
            (prop::sample::select(&b"PBDECPBDECHSQXFd?"[..]), body, -6..2_i32).prop_map(|(tag, body, excess)| {
                let length =
                    (body.len() as u32 + 4).wrapping_add_signed(if excess < -4 { excess } else { excess.max(0) });
                [&[tag], &length.to_be_bytes()[..], &body].concat()
            });
        prop::collection::vec(message, 0..8).prop_map(|messages| messages.concat())
    }

    proptest! {
        #[test]
        fn batch_is_whole_messages_however_the_input_arrives(input in generate_input(), step in 1..40_usize) {
            let mut splitter = BatchSplitter::default();
            let mut ends = (0..input.len()).step_by(step).chain([input.len()]);
            let is_complete = |boundary: &Boundary| *boundary != Boundary::Incomplete;
            let boundary = ends.find_map(|end| Some(splitter.find_boundary(&input[..end])).filter(is_complete));
            if let Some(Boundary::Batch(kind, length)) = boundary {
                prop_assert_eq!(iter_messages(&input[..length]).map(|message| message.bytes.len()).sum::<usize>(), length);
                let batch = Batch::new(Bytes::copy_from_slice(&input[..length]), kind);
                prop_assert!(batch.names.iter().all(|(name, _)| (1..=MAX_NAME_BYTES).contains(&name.len()) && !name.contains(&0)));
                if kind != BatchKind::Streamed {
                    prop_assert_eq!(BatchSplitter::default().find_boundary(&input), Boundary::Batch(kind, length));
                }
            }
        }
    }
}
