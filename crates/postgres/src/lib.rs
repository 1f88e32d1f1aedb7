//! The extension for stock PostgreSQL 18 that keeps tables, indexes, sequences and the catalog in Waterline.
//!
//! The layers, from the top, are `hooks`, `session`, `ddl`, `access`, `transaction` and `pg`. Each imports only from those
//! below it, apart from the exceptions in `xtask/upward-imports.txt`.
//!
//! Safety convention: a pointer that PostgreSQL passes to a callback is valid for that call, and an `unsafe fn` here
//! requires the same of its pointer arguments. Comments give only the conditions beyond that.

#![allow(unsafe_op_in_unsafe_fn, clippy::missing_safety_doc)]

mod access;
mod ddl;
mod hooks;
mod pg;
mod session;
mod transaction;

pgrx::pg_module_magic!();
