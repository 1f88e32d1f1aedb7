//! The bottom layer: PostgreSQL's C interface, errors, settings and value encodings.

pub mod builtin;
pub mod codec;
pub mod error;
pub mod ffi;
pub mod huge_pages;
pub mod input_functions;
pub mod interrupt_hook;
pub mod local;
pub mod nodes;
pub mod settings;
pub mod symbols;
