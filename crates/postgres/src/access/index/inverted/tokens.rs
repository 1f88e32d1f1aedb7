//! Extracts the tokens of indexed values, and encodes them as entries.
//!
//! An entry's key is a single byte string component: the column's number, the token and the row key. So a token's
//! entries are adjacent and in row key order, and yet spread over all shards, which the first component selects.

use bytes::Bytes;
use pgrx::pg_sys::{self, Datum, FmgrInfo, Oid, Relation};
use waterline_types::key::{decode_first_bytes, split_first_component};
use waterline_types::{KeyBuilder, RowReader, SortOrder, Value, error};

use crate::access::index::layout::raise_unsupported_class;
use crate::pg::codec::KeyCodec;
use crate::pg::error::raise_error;
use crate::pg::ffi::{self, Datums};

/// `HASHSTANDARD_PROC`.
pub const HASH_SUPPORT_NUMBER: u32 = 1;
/// Lower bytes would be escaped in a key.
const FIRST_COLUMN_NUMBER: u8 = 2;

/// A column's number followed by one key component.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct Token(pub Vec<u8>);

impl Token {
    fn new(column_index: usize, codec: &KeyCodec, value: Option<Datum>, order: SortOrder) -> Self {
        let mut key = KeyBuilder::new();
        key.push_encoded(&[FIRST_COLUMN_NUMBER + column_index as u8]);
        // SAFETY: the callers pass a value of the column's token type.
        unsafe { codec.encode(value, order, &mut key) };
        Self(key.as_bytes().to_vec())
    }

    /// `row_key` may also be a bound of a range of row keys.
    pub fn build_entry_key(&self, row_key: &[u8]) -> Bytes {
        KeyBuilder::new().push_bytes(&[&self.0, row_key].concat(), SortOrder::ASCENDING).to_bytes()
    }
}

/// Returns the token and the row key.
pub fn split_entry_key(entry_key: &[u8]) -> (Bytes, Bytes) {
    let parts = decode_first_bytes(entry_key).map(Bytes::from).and_then(|mut payload| {
        let token_length = 1 + split_first_component(payload.get(1..)?)?.0.len();
        Some((payload.split_to(token_length), payload))
    });
    parts.unwrap_or_else(|| raise_error(error!(Corrupt, "entry {entry_key:?} of an inverted index is malformed")))
}

/// The result is valid while `index` is open.
pub unsafe fn find_support_function(index: Relation, column_index: usize, number: u32) -> Option<*mut FmgrInfo> {
    let (attribute_number, number) = (column_index as i16 + 1, number as u16);
    (pg_sys::index_getprocid(index, attribute_number, number) != Oid::INVALID)
        .then(|| pg_sys::index_getprocinfo(index, attribute_number, number))
}

/// Like `find_support_function`, but raises an error if the operator class lacks the function.
pub unsafe fn get_support_function(index: Relation, column_index: usize, number: u32) -> *mut FmgrInfo {
    pg_sys::index_getprocinfo(index, column_index as i16 + 1, number as u16)
}

#[derive(Clone)]
pub struct TokenColumn {
    column_index: usize,
    pub codec: KeyCodec,
    pub collation: Oid,
    type_length: i16,
    is_by_value: bool,
    /// An entry's row holds the token's datum, because partial matches need it and the key cannot be decoded.
    stores_datums: bool,
}

impl TokenColumn {
    unsafe fn new(index: Relation, column_index: usize, is_hash: bool) -> Self {
        let attribute = &ffi::get_attributes((*index).rd_att)[column_index];
        let collation = Some(*(*index).rd_indcollation.add(column_index)).filter(|&oid| oid != Oid::INVALID);
        let collation = collation.unwrap_or(pg_sys::DEFAULT_COLLATION_OID);
        let codec = if is_hash {
            Some(KeyCodec::Int32)
        } else if let Some(comparison) = find_support_function(index, column_index, pg_sys::GIN_COMPARE_PROC) {
            KeyCodec::new((*comparison).fn_oid, attribute.atttypid, collation)
        } else {
            KeyCodec::for_default_class(attribute.atttypid, collation)
        };
        let codec = codec.unwrap_or_else(|| raise_unsupported_class(index, attribute.atttypid));
        let stores_datums = !is_hash
            && !matches!(codec, KeyCodec::Text { .. })
            && find_support_function(index, column_index, pg_sys::GIN_COMPARE_PARTIAL_PROC).is_some();
        let (type_length, is_by_value) = (attribute.attlen, attribute.attbyval);
        Self { column_index, codec, collation, type_length, is_by_value, stores_datums }
    }

    /// `None` is a null token, such as a null element of an array. It follows the column's other tokens.
    pub unsafe fn encode_token(&self, value: Option<Datum>) -> Token {
        Token::new(self.column_index, &self.codec, value, SortOrder::ASCENDING)
    }

    /// Returns the token of a value that is not null and has no tokens. It precedes the column's other tokens.
    pub fn get_empty_item_token(&self) -> Token {
        Token::new(self.column_index, &self.codec, None, SortOrder { is_descending: false, has_nulls_first: true })
    }

    /// btree_gin represents the lowest `numeric` by a null pointer.
    pub fn is_null_pointer(&self, value: Datum) -> bool {
        !self.is_by_value && value.is_null()
    }

    unsafe fn encode_entry_row(&self, value: Option<Datum>) -> Vec<u8> {
        let mut row = Vec::new();
        if let Some(value) = value.filter(|_| self.stores_datums) {
            let word = value.value().to_le_bytes();
            let bytes = match usize::try_from(self.type_length) {
                Ok(length) if self.is_by_value => &word[..length],
                Ok(length) => ffi::get_fixed_bytes(value, length),
                Err(_) => ffi::get_varlena_bytes(value),
            };
            Value::Bytes(bytes).encode(&mut row);
        }
        row
    }

    /// Returns the datum of an entry's `token`, in the current memory context. The column must support partial matches.
    pub unsafe fn decode_datum(&self, token: &[u8], entry_row: &[u8]) -> Datum {
        let bytes = match RowReader::new(entry_row).next() {
            Some(Ok(Value::Bytes(bytes))) => Some(bytes.to_vec()),
            _ => decode_first_bytes(&token[1..]).filter(|_| !self.stores_datums),
        };
        let bytes = bytes.unwrap_or_else(|| raise_error(error!(Corrupt, "the entry of token {token:?} has no datum")));
        if self.is_by_value {
            bytes.iter().rev().fold(0, |word, &byte| word << 8 | usize::from(byte)).into()
        } else if self.type_length > 0 {
            ffi::copy_slice(&bytes).as_ptr().into()
        } else {
            pg_sys::cstring_to_text_with_len(bytes.as_ptr().cast(), bytes.len() as i32).into()
        }
    }
}

pub struct TokenLayout {
    pub is_hash: bool,
    pub columns: Vec<TokenColumn>,
}

impl TokenLayout {
    /// Returns `None` unless `index` is a GIN or hash index. Raises 0A000 if its tokens have no key encoding.
    pub unsafe fn new(index: Relation) -> Option<Self> {
        let method = (*(*index).rd_rel).relam;
        super::is_inverted_method(method).then(|| {
            let (is_hash, column_count) = (method == pg_sys::HASH_AM_OID, (*(*index).rd_index).indnkeyatts as usize);
            Self { is_hash, columns: (0..column_count).map(|each| TokenColumn::new(index, each, is_hash)).collect() }
        })
    }

    /// Returns the distinct tokens of the index's column `values`, each with the row of its entry.
    pub unsafe fn extract_tokens(&self, index: Relation, values: Datums) -> Vec<(Token, Vec<u8>)> {
        let mut tokens = Vec::new();
        ffi::with_temporary_context(|| {
            for (column_index, column) in self.columns.iter().enumerate() {
                // A search that can match a null value scans the table, so such a value needs no entry.
                let Some(value) = values.get(column_index) else { continue };
                if self.is_hash {
                    let function = get_support_function(index, column_index, HASH_SUPPORT_NUMBER);
                    let hash_code = pg_sys::FunctionCall1Coll(function, column.collation, value);
                    tokens.push((column.encode_token(Some(hash_code)), Vec::new()));
                    continue;
                }
                let (mut count, mut null_flags) = (0_i32, std::ptr::null_mut::<bool>());
                let datums = pg_sys::FunctionCall3Coll(
                    get_support_function(index, column_index, pg_sys::GIN_EXTRACTVALUE_PROC),
                    column.collation,
                    value,
                    (&raw mut count).into(),
                    (&raw mut null_flags).into(),
                );
                if datums.is_null() || count <= 0 {
                    tokens.push((column.get_empty_item_token(), Vec::new()));
                    continue;
                }
                tokens.extend((0..count as usize).map(|position| {
                    let is_null = !null_flags.is_null() && *null_flags.add(position);
                    let value = (!is_null).then(|| *datums.cast_mut_ptr::<Datum>().add(position));
                    (column.encode_token(value), column.encode_entry_row(value))
                }));
            }
        });
        tokens.sort_unstable();
        tokens.dedup_by(|next, previous| next.0 == previous.0);
        tokens
    }
}
