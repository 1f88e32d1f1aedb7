//! GIN and hash indexes, which map *tokens* to rows. A GIN operator class extracts any number of tokens from a value.
//! The only token of a value in a hash index is its hash code.
//!
//! The index holds one entry for each distinct token of each live row. A search returns a superset of the matching rows,
//! each once. It runs only as a branch of a bitmap scan, which rechecks the conditions and the index's predicate.

mod postings;
mod query;
mod scan;
mod search;
mod tokens;
mod write;

use pgrx::pg_sys::{self, Oid};

pub use self::query::{Query, QueryArgument};
pub use self::scan::{InvertedScan, add_bitmap_branch};
pub use self::tokens::TokenLayout;

pub fn is_inverted_method(access_method: Oid) -> bool {
    access_method == pg_sys::GIN_AM_OID || access_method == pg_sys::HASH_AM_OID
}
