//! Converts between PostgreSQL's values and the row and key encodings of storage.

pub mod key;
pub mod money;
mod numeric;
pub mod row;
pub mod stable_text;
pub mod text_form;
mod value;

pub use self::key::KeyCodec;
pub use self::row::RowCodec;
pub use self::value::{ValueCodec, ValueMemory};
