//! Reads `pg_constraint`, without locking the constraints' tables.

use std::ffi::{CStr, c_char};

use pgrx::pg_sys::{self, Oid};

use super::{OpenRelation, build_oid_key, get_form, scan_catalog};

pub const CONSTRAINT: Oid = Oid::from_u32(2606);
const TABLE_INDEX: u32 = 2665;
const TABLE_COLUMN_NUMBER: i16 = 9;

/// A row of `pg_constraint`.
#[repr(C)]
pub struct ConstraintForm {
    pub oid: Oid,
    conname: pg_sys::NameData,
    connamespace: Oid,
    contype: u8,
    condeferrable: bool,
    condeferred: bool,
    conenforced: bool,
    convalidated: bool,
    pub conrelid: Oid,
    pub contypid: Oid,
    conindid: Oid,
    conparentid: Oid,
    pub confrelid: Oid,
    foreign_key_types: [u8; 3],
    conislocal: bool,
    coninhcount: i16,
    connoinherit: bool,
}

impl ConstraintForm {
    /// Only CHECK and NOT NULL constraints pass to inheritance children.
    pub fn is_inheritable(&self) -> bool {
        matches!(self.contype, b'c' | b'n') && !self.connoinherit
    }
}

pub unsafe fn list_constraints<'a>(table: Oid) -> Vec<&'a ConstraintForm> {
    let constraints = OpenRelation::open(CONSTRAINT, pg_sys::AccessShareLock);
    let rows = scan_catalog(&constraints, TABLE_INDEX.into(), &mut [build_oid_key(TABLE_COLUMN_NUMBER, table)]);
    rows.into_iter().map(|row| &*get_form(row)).collect()
}

pub unsafe fn find_constraint<'a>(table: Oid, name: *const c_char) -> Option<&'a ConstraintForm> {
    list_constraints(table).into_iter().find(|each| CStr::from_ptr(each.conname.data.as_ptr()) == CStr::from_ptr(name))
}
