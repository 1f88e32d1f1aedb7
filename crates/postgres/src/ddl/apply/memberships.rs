//! Gives a user the role memberships that it has in another node's transaction, for the duration of one call.
//!
//! PostgreSQL selects a grantor for each table and column among the roles that the user inherits, in breadth-first order. It
//! selects the same one on this node if it reads the same graph of memberships.

use std::collections::BTreeSet;

use pgrx::pg_sys::{self, Datum, Oid};
use serde::{Deserialize, Serialize};

use crate::transaction::catalog::{self, OpenRelation, build_oid_key, get_form};

const AUTH_MEMBERS: u32 = 1261;
const AUTH_MEMBERS_OID_INDEX: u32 = 6303;
const AUTH_MEMBERS_MEMBER_INDEX: u32 = 2695;

/// A row of `pg_auth_members`.
#[repr(C)]
struct MembershipForm {
    oid: Oid,
    role: u32,
    member: u32,
    grantor: Oid,
    has_admin_option: bool,
    has_inherit_option: bool,
}

/// `member` directly inherits the privileges of `role`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Membership {
    member: u32,
    role: u32,
}

/// Returns the memberships through which `user` inherits, with their rows. That of the database's owner has no row.
unsafe fn scan_memberships(relation: &OpenRelation, user: u32) -> Vec<(Membership, Option<pg_sys::HeapTuple>)> {
    let database = catalog::find_cached_row(pg_sys::SysCacheIdentifier::DATABASEOID, pg_sys::MyDatabaseId);
    let database_owner = database.map(|row| get_form::<pg_sys::FormData_pg_database>(row).datdba.into());
    let (mut memberships, mut visited_roles, mut pending_roles) = (Vec::new(), BTreeSet::from([user]), vec![user]);
    while let Some(member) = pending_roles.pop() {
        let keys = &mut [build_oid_key(3, member.into())];
        let rows = catalog::scan_catalog(relation, AUTH_MEMBERS_MEMBER_INDEX.into(), keys).into_iter();
        let granted_roles = rows
            .filter(|&row| get_form::<MembershipForm>(row).has_inherit_option)
            .map(|row| (get_form::<MembershipForm>(row).role, Some(row)));
        let implicit_role = (database_owner == Some(member)).then_some((pg_sys::ROLE_PG_DATABASE_OWNER, None));
        for (role, row) in granted_roles.chain(implicit_role) {
            memberships.push((Membership { member, role }, row));
            if visited_roles.insert(role) {
                pending_roles.push(role);
            }
        }
    }
    memberships
}

/// Returns the memberships through which `user` inherits privileges.
pub unsafe fn list_memberships(user: u32) -> BTreeSet<Membership> {
    let relation = OpenRelation::open(AUTH_MEMBERS.into(), pg_sys::AccessShareLock);
    scan_memberships(&relation, user).into_iter().map(|(membership, _)| membership).collect()
}

/// Calls `function` while `user` inherits through `memberships` only. After an error, the rollback restores the catalog.
pub unsafe fn with_memberships(user: u32, memberships: &BTreeSet<Membership>, function: impl FnOnce()) {
    let relation = OpenRelation::open(AUTH_MEMBERS.into(), pg_sys::RowExclusiveLock);
    let delete_row = |row: pg_sys::HeapTuple| pg_sys::CatalogTupleDelete(relation.0, &raw mut (*row).t_self);
    let placeholders: Vec<_> = memberships
        .difference(&list_memberships(user))
        .map(|&missing| insert_placeholder(&relation, missing))
        .collect();
    let rows = scan_memberships(&relation, user).into_iter();
    let extra_rows: Vec<_> = rows.filter_map(|(each, row)| row.filter(|_| !memberships.contains(&each))).collect();
    extra_rows.iter().copied().for_each(delete_row);
    pg_sys::CommandCounterIncrement();
    function();
    placeholders.into_iter().for_each(delete_row);
    extra_rows.into_iter().for_each(|row| pg_sys::CatalogTupleInsert(relation.0, row));
    pg_sys::CommandCounterIncrement();
}

unsafe fn insert_placeholder(relation: &OpenRelation, Membership { member, role }: Membership) -> pg_sys::HeapTuple {
    let oid = pg_sys::GetNewOidWithIndex(relation.0, AUTH_MEMBERS_OID_INDEX.into(), 1);
    // The grantor is part of two unique keys, and no other row has this one.
    let values: [Datum; 7] =
        [oid.into(), role.into(), member.into(), oid.into(), false.into(), true.into(), false.into()];
    let row = pg_sys::heap_form_tuple((*relation.0).rd_att, values.as_ptr(), [false; 7].as_ptr());
    pg_sys::CatalogTupleInsert(relation.0, row);
    row
}
