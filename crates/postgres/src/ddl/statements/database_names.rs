//! Queues the statements of all nodes that change the row of `pg_database` with one name.
//!
//! Other nodes apply such a change only after its commit, when a conflict with one of their transactions can no longer fail it.

use std::collections::BTreeSet;
use std::ffi::{CStr, c_char};
use std::time::Duration;

use pgrx::pg_sys::ObjectType::OBJECT_DATABASE;
use pgrx::pg_sys::{self, Node, NodeTag, Oid};
use waterline_transaction::{LockMode, WaitPolicy};
use waterline_types::{KeyBuilder, SortOrder};

use super::adaptations::{check_database_is_unused, find_option};
use crate::ddl::apply::temporary_owners::list_granted_databases;
use crate::ddl::database_users;
use crate::ddl::locks::fence::{self, LockKind};
use crate::pg::ffi::iter_pointers;
use crate::pg::settings;
use crate::transaction::catalog::{self, OpenRelation};

/// After this wait, DROP and RENAME assume that the holder of the name may be a session in their database.
const FIRST_ATTEMPT_TIMEOUT: Duration = Duration::from_secs(2);

/// Must run before `statement` locks a database.
pub unsafe fn lock_names(statement: *mut Node) {
    let (removed_name, is_forced) = match (*statement).type_ {
        NodeTag::T_DropdbStmt => {
            let drop = &*statement.cast::<pg_sys::DropdbStmt>();
            (Some(drop.dbname), find_option(drop.options, c"force").is_some())
        }
        tag => ((tag == NodeTag::T_RenameStmt).then(|| (*statement.cast::<pg_sys::RenameStmt>()).subname), false),
    };
    let mode = match (*statement).type_ {
        _ if removed_name.is_some() => LockMode::Update,
        // These change only the database's rows in `pg_db_role_setting`, which its drop deletes.
        NodeTag::T_AlterDatabaseSetStmt | NodeTag::T_DropRoleStmt => LockMode::KeyShare,
        _ => LockMode::NoKeyUpdate,
    };
    for name in BTreeSet::from_iter(list_changed_names(statement).into_iter().map(|name| CStr::from_ptr(name))) {
        if let Some(removed_name) = removed_name {
            let timeout = settings::get_lock_timeout().unwrap_or(Duration::MAX).min(FIRST_ATTEMPT_TIMEOUT);
            // FORCE terminates such a session, but on another node only after the commit.
            if try_lock_name(name, mode, WaitPolicy::Timeout(timeout)) || is_forced {
                continue;
            }
            check_database_is_unused(removed_name);
            database_users::check_is_unused(pg_sys::get_database_oid(removed_name, true), "database");
        }
        if !try_lock_name(name, mode, fence::get_wait_policy()) {
            fence::raise_lock_refusal(pg_sys::DatabaseRelationId, fence::get_wait_policy());
        }
    }
}

/// Returns false if `wait_policy` has ended the wait. Otherwise the local catalog has the last holder's change.
unsafe fn try_lock_name(name: &CStr, mode: LockMode, wait_policy: WaitPolicy) -> bool {
    let order = SortOrder::ASCENDING;
    let key =
        KeyBuilder::new().push_int(LockKind::DatabaseName as i64, order).push_bytes(name.to_bytes(), order).to_bytes();
    let is_locked = fence::try_lock_keys(&[key], mode, wait_policy);
    crate::transaction::snapshot::fetch_newest_lsn();
    pg_sys::AcceptInvalidationMessages();
    is_locked
}

/// Omits the names for which the role must get its error at once. A missing database may exist when PostgreSQL looks for it.
unsafe fn list_changed_names(statement: *mut Node) -> Vec<*mut c_char> {
    let select_owned = |name: *mut c_char| {
        let owner =
            catalog::find_cached_row(pg_sys::SysCacheIdentifier::DATABASEOID, pg_sys::get_database_oid(name, true))
                .map(|row| catalog::get_form::<pg_sys::FormData_pg_database>(row).datdba);
        Vec::from_iter(owner.is_none_or(|owner| pg_sys::has_privs_of_role(pg_sys::GetUserId(), owner)).then_some(name))
    };
    match (*statement).type_ {
        NodeTag::T_CreatedbStmt if pg_sys::have_createdb_privilege() => {
            vec![(*statement.cast::<pg_sys::CreatedbStmt>()).dbname]
        }
        NodeTag::T_DropdbStmt => select_owned((*statement.cast::<pg_sys::DropdbStmt>()).dbname),
        NodeTag::T_AlterDatabaseStmt => select_owned((*statement.cast::<pg_sys::AlterDatabaseStmt>()).dbname),
        NodeTag::T_AlterDatabaseSetStmt => select_owned((*statement.cast::<pg_sys::AlterDatabaseSetStmt>()).dbname),
        NodeTag::T_AlterDatabaseRefreshCollStmt => {
            select_owned((*statement.cast::<pg_sys::AlterDatabaseRefreshCollStmt>()).dbname)
        }
        NodeTag::T_AlterOwnerStmt if (*statement.cast::<pg_sys::AlterOwnerStmt>()).objectType == OBJECT_DATABASE => {
            select_owned((*(*statement.cast::<pg_sys::AlterOwnerStmt>()).object.cast::<pg_sys::String>()).sval)
        }
        NodeTag::T_RenameStmt if (*statement.cast::<pg_sys::RenameStmt>()).renameType == OBJECT_DATABASE => {
            let rename = &*statement.cast::<pg_sys::RenameStmt>();
            select_owned(rename.subname).into_iter().flat_map(|name| [name, rename.newname]).collect()
        }
        NodeTag::T_GrantStmt if (*statement.cast::<pg_sys::GrantStmt>()).objtype == OBJECT_DATABASE => {
            iter_pointers::<pg_sys::String>((*statement.cast::<pg_sys::GrantStmt>()).objects)
                .map(|name| (*name).sval)
                .collect()
        }
        NodeTag::T_ReassignOwnedStmt => {
            let roles = list_role_oids((*statement.cast::<pg_sys::ReassignOwnedStmt>()).roles);
            let databases = catalog::list_databases().into_iter().filter(|database| roles.contains(&database.datdba));
            databases.flat_map(|database| select_owned(database.datname.data.as_ptr().cast_mut())).collect()
        }
        NodeTag::T_DropOwnedStmt => {
            let mut roles = list_role_oids((*statement.cast::<pg_sys::DropOwnedStmt>()).roles);
            roles.retain(|&role| pg_sys::has_privs_of_role(pg_sys::GetUserId(), role));
            list_database_names(roles.into_iter().flat_map(|role| list_granted_databases(role)))
        }
        NodeTag::T_DropRoleStmt => {
            let mut roles = list_role_oids((*statement.cast::<pg_sys::DropRoleStmt>()).roles);
            roles.retain(|&role| pg_sys::is_admin_of_role(pg_sys::GetUserId(), role));
            list_database_names(roles.into_iter().flat_map(|role| list_databases_with_settings(role)))
        }
        _ => Vec::new(),
    }
}

/// Omits PUBLIC and missing roles, for which each statement has its own error.
unsafe fn list_role_oids(roles: *mut pg_sys::List) -> Vec<Oid> {
    iter_pointers::<pg_sys::RoleSpec>(roles)
        .filter(|&role| (*role).roletype != pg_sys::RoleSpecType::ROLESPEC_PUBLIC)
        .map(|role| pg_sys::get_rolespec_oid(role, true))
        .filter(|&role| role != Oid::INVALID)
        .collect()
}

unsafe fn list_database_names(databases: impl Iterator<Item = Oid>) -> Vec<*mut c_char> {
    databases.map(|database| pg_sys::get_database_name(database)).filter(|name| !name.is_null()).collect()
}

unsafe fn list_databases_with_settings(role: Oid) -> Vec<Oid> {
    let settings = OpenRelation::open(catalog::DB_ROLE_SETTING.into(), pg_sys::AccessShareLock);
    let rows = catalog::scan_catalog(&settings, Oid::INVALID, &mut [catalog::build_oid_key(2, role)]);
    rows.into_iter().map(|row| *catalog::get_form(row)).collect()
}
