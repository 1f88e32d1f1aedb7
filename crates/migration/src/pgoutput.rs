//! Decodes version 1 of pgoutput with text values, as `pg_recvlogical` writes it: a line feed follows each message.

use bytes::{Buf, Bytes, TryGetError};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Value {
    Null,
    /// A TOAST value that an UPDATE did not modify.
    Unchanged,
    Text(Bytes),
}

pub type Row = Vec<Value>;

#[derive(Clone, Debug, PartialEq)]
pub enum Message {
    /// `commit_time` is in microseconds since 2000.
    Begin {
        commit_lsn: u64,
        commit_time: i64,
    },
    Commit,
    /// Each column has a name, a type OID and a type modifier.
    Relation {
        oid: u32,
        columns: Vec<(String, u32, i32)>,
    },
    /// An INSERT has no `old` row and a DELETE no `new` one. An UPDATE may omit `old` if the key is unchanged.
    Change {
        oid: u32,
        is_insert: bool,
        old: Option<Row>,
        new: Option<Row>,
    },
    Truncate {
        oids: Vec<u32>,
    },
    /// An origin, a type or a logical message.
    Ignored,
}

#[derive(Debug, PartialEq, thiserror::Error)]
pub enum DecodeError {
    #[error("the message is incomplete")]
    Incomplete,
    #[error("unexpected byte {0:#04x}")]
    UnexpectedByte(u8),
}

impl From<TryGetError> for DecodeError {
    fn from(_: TryGetError) -> Self {
        Self::Incomplete
    }
}

struct Decoder<'a> {
    buffer: &'a Bytes,
    input: &'a [u8],
}

impl<'a> Decoder<'a> {
    fn read_bytes(&mut self, length: usize) -> Result<&'a [u8], DecodeError> {
        self.input.split_off(..length).ok_or(DecodeError::Incomplete)
    }

    fn read_counted_bytes(&mut self) -> Result<&'a [u8], DecodeError> {
        let length = self.input.try_get_u32()?;
        self.read_bytes(length as usize)
    }

    fn read_string(&mut self) -> Result<String, DecodeError> {
        let length = self.input.iter().position(|&byte| byte == 0).ok_or(DecodeError::Incomplete)?;
        Ok(String::from_utf8_lossy(&self.read_bytes(length + 1)?[..length]).into_owned())
    }

    /// After a power loss, the unsynced end of a file may read as zeros.
    fn read_tag(&mut self, expected_tags: &[u8]) -> Result<u8, DecodeError> {
        match self.input.try_get_u8()? {
            tag if expected_tags.contains(&tag) => Ok(tag),
            0 if self.input.iter().all(|&byte| byte == 0) => Err(DecodeError::Incomplete),
            tag => Err(DecodeError::UnexpectedByte(tag)),
        }
    }

    fn read_row(&mut self) -> Result<Row, DecodeError> {
        let column_count = self.input.try_get_u16()?;
        let mut row = Vec::with_capacity(column_count.into());
        for _ in 0..column_count {
            row.push(match self.read_tag(b"tnu")? {
                b'n' => Value::Null,
                b'u' => Value::Unchanged,
                _ => Value::Text(self.buffer.slice_ref(self.read_counted_bytes()?)),
            });
        }
        Ok(row)
    }

    fn read_relation(&mut self) -> Result<Message, DecodeError> {
        let oid = self.input.try_get_u32()?;
        let (_schema, _name, _replica_identity) = (self.read_string()?, self.read_string()?, self.read_bytes(1)?);
        let columns = (0..self.input.try_get_u16()?).map(|_| {
            let _flags = self.read_bytes(1)?;
            Ok((self.read_string()?, self.input.try_get_u32()?, self.input.try_get_i32()?))
        });
        Ok(Message::Relation { oid, columns: columns.collect::<Result<_, DecodeError>>()? })
    }

    fn read_change(&mut self, tag: u8) -> Result<Message, DecodeError> {
        let oid = self.input.try_get_u32()?;
        let (old, new) = match (self.read_tag(b"NKO")?, self.read_row()?) {
            (b'N', new) => (None, Some(new)),
            (_, old) if tag == b'D' => (Some(old), None),
            (_, old) => (Some(old), Some(self.read_tag(b"N").and_then(|_| self.read_row())?)),
        };
        Ok(Message::Change { oid, is_insert: tag == b'I', old, new })
    }

    fn read_message(&mut self) -> Result<Message, DecodeError> {
        Ok(match self.read_tag(b"IUBCDRTMOY")? {
            b'B' => {
                let (commit_lsn, commit_time) = (self.input.try_get_u64()?, self.input.try_get_i64()?);
                let _transaction_id = self.read_bytes(4)?;
                Message::Begin { commit_lsn, commit_time }
            }
            b'C' => self.read_bytes(25).map(|_| Message::Commit)?,
            b'R' => self.read_relation()?,
            b'T' => {
                let (table_count, _options) = (self.input.try_get_u32()?, self.read_bytes(1)?);
                let oids = (0..table_count).map(|_| self.input.try_get_u32());
                Message::Truncate { oids: oids.collect::<Result<_, _>>()? }
            }
            b'M' => {
                let (_header, _prefix, _content) =
                    (self.read_bytes(9)?, self.read_string()?, self.read_counted_bytes()?);
                Message::Ignored
            }
            b'O' => {
                let (_lsn, _name) = (self.read_bytes(8)?, self.read_string()?);
                Message::Ignored
            }
            b'Y' => {
                let (_oid, _schema, _name) = (self.read_bytes(4)?, self.read_string()?, self.read_string()?);
                Message::Ignored
            }
            tag => self.read_change(tag)?,
        })
    }
}

/// Returns the first message of `buffer`, and its length.
pub fn decode_message(buffer: &Bytes) -> Result<(Message, usize), DecodeError> {
    let mut decoder = Decoder { buffer, input: buffer };
    let message = decoder.read_message()?;
    decoder.read_tag(b"\n")?;
    Ok((message, buffer.len() - decoder.input.len()))
}
