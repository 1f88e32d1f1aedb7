//! CREATE, DROP and RENAME of databases, which change more than catalog rows.

use std::cell::{Cell, RefCell};
use std::ffi::{CStr, CString, c_char};

use pgrx::pg_sys::{self, FormData_pg_class, FormData_pg_database, Oid};
use waterline_ipc::block_on;
use waterline_types::key::skip_components;
use waterline_types::record::CatalogChange;
use waterline_types::{Lsn, TableDescriptor};

use crate::ddl::locks::{self, fence};
use crate::ddl::peers::{self, PeerRequest};
use crate::ddl::publish::capture::{CapturedCatalog, RowState};
use crate::ddl::publish::descriptors::{get_drop_change, has_storage_id};
use crate::pg::error::raise_unsupported;
use crate::pg::ffi::get_varlena_bytes;
use crate::pg::local::BackendLocal;
use crate::pg::settings;
use crate::session;
use crate::transaction;
use crate::transaction::catalog::shared::request_rebuild;
use crate::transaction::catalog::store::{self, CATALOG_ROWS, StoredRow};
use crate::transaction::catalog::{self, Catalog, OpenRelation, RowChange, get_form, to_string};

pub const BOOTSTRAP_SUPERUSER: u32 = 10;
pub const TEMPLATE0_OID: u32 = 4;
/// The columns that PostgreSQL passes to `setlocale` at each connection, whatever the locale provider, with their categories.
const LOCALE_COLUMNS: [(u32, i32); 2] = [
    (pg_sys::Anum_pg_database_datcollate, libc::LC_COLLATE_MASK),
    (pg_sys::Anum_pg_database_datctype, libc::LC_CTYPE_MASK),
];

/// The template of the database that the current transaction creates.
static TEMPLATE_NAME: BackendLocal<RefCell<Option<String>>> = BackendLocal::new(RefCell::new(None));
/// The current transaction is about to remove the files of a database, or has done so.
static IS_DROPPING_DATABASE: BackendLocal<Cell<bool>> = BackendLocal::new(Cell::new(false));

/// Must run before CREATE DATABASE. Other nodes apply it only after its commit, when a conflicting name can no longer fail it.
pub unsafe fn wait_for_other_creations() {
    if pg_sys::have_createdb_privilege() {
        let (kind, mode) = (fence::LockKind::Relation, waterline_transaction::LockMode::Update);
        fence::lock_relation(pg_sys::DatabaseRelationId, kind, mode, fence::get_wait_policy(), false);
        crate::transaction::snapshot::fetch_newest_lsn();
    }
}

pub fn record_template(name: String) {
    TEMPLATE_NAME.replace(Some(name));
}

/// Locks the database `name` on all nodes before DROP DATABASE removes anything, so that those waits can be canceled.
pub unsafe fn lock_dropped_database(name: *const c_char) {
    let database = pg_sys::get_database_oid(name, true);
    if database != Oid::INVALID && database != pg_sys::MyDatabaseId && session::databases::is_owner(database) {
        pg_sys::LockSharedObject(pg_sys::DatabaseRelationId, database, 0, pg_sys::AccessExclusiveLock as i32);
        fence::acquire_cluster_locks();
    }
    // The name may have passed to another database during the wait.
    if database != pg_sys::get_database_oid(name, true) {
        lock_dropped_database(name);
    }
}

/// Fails if another node has a session in `template`, which this node has locked. Each node copies its own files.
///
/// A node gets the lock only once its sessions have ended, because they may need a new backend, which waits for that lock.
pub unsafe fn check_template_is_unused(template: Oid) {
    // The check waits for its lock only briefly, and this request for as long as `lock_timeout` allows.
    let locks = locks::list_cluster_locks();
    peers::run_locking_request(&PeerRequest::WaitForLocks { locks }, settings::get_lock_timeout());
    peers::broadcast(&PeerRequest::CheckTemplateIsUnused { template: template.into() });
    fence::acquire_cluster_locks();
}

/// Must run before `dropdb` changes anything. That cannot be rolled back, so a cancellation has no effect from here on.
pub unsafe fn begin_database_drop(database: Oid) {
    wait_for_row_writers(database);
    if !IS_DROPPING_DATABASE.replace(true) {
        pg_sys::QueryCancelHoldoffCount += 1;
    }
}

/// `dropdb` would wait for these transactions after its first write, when a lock timeout costs a rebuild of the node.
unsafe fn wait_for_row_writers(database: Oid) {
    for oid in [catalog::DATABASE, catalog::DB_ROLE_SETTING] {
        let relation = OpenRelation::open(oid.into(), pg_sys::AccessShareLock);
        for row in catalog::scan_catalog(&relation, Oid::INVALID, &mut [catalog::build_oid_key(1, database)]) {
            let header = &*(*row).t_data;
            let writer = header.t_choice.t_heap.t_xmax;
            if u32::from(header.t_infomask) & (pg_sys::HEAP_XMAX_INVALID | pg_sys::HEAP_XMAX_IS_MULTI) == 0
                && !pg_sys::TransactionIdIsCurrentTransactionId(writer)
            {
                pg_sys::XactLockTableWait(writer, relation.0, &raw mut (*row).t_self, pg_sys::XLTW_Oper::XLTW_Delete);
            }
        }
    }
}

pub unsafe fn end_transaction(is_committed: bool) {
    if !IS_DROPPING_DATABASE.take() {
        return;
    }
    // An error has reset the count.
    pg_sys::QueryCancelHoldoffCount = 0;
    // `dropdb` writes its first row after its last refusal.
    if !is_committed && pg_sys::GetTopTransactionIdIfAny() != pg_sys::InvalidTransactionId {
        request_rebuild("DROP DATABASE failed after it removed local files");
    }
}

/// Adds the storage changes for the captured rows of `pg_database`, reading the stored catalog at `lsn`. Returns the
/// template of the created database, if any.
pub unsafe fn publish_changes(captured: &CapturedCatalog, lsn: Lsn) -> Option<String> {
    let get_databases = |state| {
        let rows = captured.rows.iter().filter(move |row| row.state == state);
        rows.map(|row| (&*get_form::<FormData_pg_database>(row.tuple), row.tuple))
    };
    for (old, _) in get_databases(RowState::Deleted) {
        match get_databases(RowState::Inserted).find(|(new, _)| new.oid == old.oid) {
            None => publish_drop(old.oid.into(), lsn),
            Some((new, _)) => {
                publish_rename(&to_string(old.datname.data.as_ptr()), &to_string(new.datname.data.as_ptr()))
            }
        }
    }
    let is_created = |oid| !get_databases(RowState::Deleted).any(|(old, _)| old.oid == oid);
    let (created, tuple) = get_databases(RowState::Inserted).find(|(new, _)| is_created(new.oid))?;
    check_locale(&captured.catalog, created, tuple);
    let template_name = TEMPLATE_NAME.take()?;
    let template = pg_sys::get_database_oid(CString::new(template_name.as_str()).ok()?.as_ptr(), false);
    publish_copy(template.into(), created.oid.into(), lsn);
    Some(template_name)
}

unsafe fn get_locale_name<'a>(catalog: &Catalog, tuple: pg_sys::HeapTuple, column: u32) -> &'a [u8] {
    catalog.get_value(tuple, column as usize - 1).map_or(b"", |name| get_varlena_bytes(name))
}

unsafe fn check_locale(catalog: &Catalog, database: &FormData_pg_database, tuple: pg_sys::HeapTuple) {
    let [collation, classification] = LOCALE_COLUMNS.map(|(column, _)| get_locale_name(catalog, tuple, column));
    let is_standard = |name: &[u8]| matches!(name, b"C" | b"POSIX");
    let is_portable = |name: &[u8]| is_standard(name) || matches!(&*name.to_ascii_lowercase(), b"c.utf-8" | b"c.utf8");
    let has_portable_collation = match database.datlocprovider as u8 {
        pg_sys::COLLPROVIDER_BUILTIN | pg_sys::COLLPROVIDER_ICU => is_portable(collation),
        _ => is_standard(collation),
    };
    if database.encoding != pg_sys::pg_enc::PG_UTF8 as i32 || !has_portable_collation || !is_portable(classification) {
        raise_unsupported(
            "a database with an encoding other than UTF8 or with a locale of the operating system",
            "Omit these options, or use TEMPLATE template0 LOCALE_PROVIDER icu ICU_LOCALE 'en-US' LC_CTYPE 'C.UTF-8'.",
        );
    }
}

/// Returns the row `tuple` of `pg_database` with a portable locale in place of each that this machine lacks. No process could
/// connect to the database otherwise, so the node could not load its catalog. Format 4 accepted such locales.
pub unsafe fn replace_missing_locales(catalog: &Catalog, mut tuple: pg_sys::HeapTuple) -> pg_sys::HeapTuple {
    for (column, category_mask) in LOCALE_COLUMNS {
        let is_installed = |name: &CStr| {
            let locale = libc::newlocale(category_mask, name.as_ptr(), std::ptr::null_mut());
            (!locale.is_null()).then(|| libc::freelocale(locale)).is_some()
        };
        let name = CString::new(get_locale_name(catalog, tuple, column)).expect("text has no zero byte");
        if !is_installed(&name) {
            let substitute = if is_installed(c"C.UTF-8") { c"C.UTF-8" } else { c"C" };
            let database = to_string(get_form::<FormData_pg_database>(tuple).datname.data.as_ptr());
            pgrx::warning!(
                "database \"{database}\" uses the locale {substitute:?} on this node, because {name:?} is not installed"
            );
            let (descriptor, value) =
                ((*catalog.relation.0).rd_att, pg_sys::cstring_to_text(substitute.as_ptr()).into());
            tuple = pg_sys::heap_modify_tuple_by_cols(tuple, descriptor, 1, &(column as i32), &value, &false);
        }
    }
    tuple
}

unsafe fn get_relation<'a>(row: &StoredRow) -> Option<&'a FormData_pg_class> {
    (row.change.catalog == catalog::CLASS && !row.change.is_deleted).then(|| &*get_form(row.change.to_tuple()))
}

unsafe fn publish_drop(database: u32, lsn: Lsn) {
    let rows = store::run_separately(|storage| store::scan_database(storage, database, lsn));
    let drops: Vec<_> = rows.iter().filter_map(|(_, row)| get_drop_change(get_relation(row)?)).collect();
    transaction::with(|storage| {
        drops.into_iter().for_each(|change| storage.add_catalog_change(change));
        rows.into_iter().try_for_each(|(key, _)| store::delete_value(storage, CATALOG_ROWS, key))
    });
}

unsafe fn publish_rename(old_name: &str, new_name: &str) {
    if old_name == new_name {
        return;
    }
    transaction::with(|storage| {
        for table in block_on(storage.fetch_control_state())?.tables.values().filter(|table| table.database == old_name)
        {
            let renamed = TableDescriptor { database: new_name.to_owned(), ..(**table).clone() };
            storage.add_catalog_change(CatalogChange::PutTable(renamed));
        }
        Ok(())
    });
}

unsafe fn publish_copy(template: u32, database: u32, lsn: Lsn) {
    let rows = store::run_separately(|storage| store::scan_database(storage, template, lsn));
    if rows.iter().any(|(_, row)| get_relation(row).is_some_and(has_storage_id)) {
        raise_unsupported("a template database with tables or sequences", "Copy the database with pg_dump.");
    }
    let prefix = store::encode_key(&[database.into()]);
    transaction::with(|storage| {
        rows.into_iter().try_for_each(|(key, row)| {
            let key = [&prefix, skip_components(&key, 1).expect("the key starts with the database")].concat();
            store::put_value(storage, CATALOG_ROWS, key.into(), &StoredRow { database, ..row })
        })
    });
}

/// Creates or removes the local files of the database in `change`. The caller then writes its row.
pub unsafe fn apply_change(change: &RowChange, template_name: Option<&str>) {
    let catalog = Catalog::open(catalog::DATABASE, pg_sys::RowExclusiveLock);
    let tuple = change.to_tuple();
    match catalog.find_rows(tuple).first() {
        Some(&old_tuple) if change.is_deleted => {
            let database = get_form::<FormData_pg_database>(old_tuple);
            if std::mem::take(&mut database.datistemplate) {
                pg_sys::CatalogTupleUpdate(catalog.relation.0, &raw mut (*old_tuple).t_self, old_tuple);
                pg_sys::CommandCounterIncrement();
            }
            drop_local_database(database.oid);
        }
        None if !change.is_deleted => create_database(catalog.get_object_oid(tuple), template_name),
        _ => return,
    }
    pg_sys::CommandCounterIncrement();
}

pub unsafe fn drop_local_database(database: Oid) {
    session::databases::prepare_drop(true);
    pg_sys::dropdb(pg_sys::get_database_name(database), true, true);
}

/// The worker that loads the shared catalogs is connected to the original `template0`, and copies it for every other database.
/// If `changes` drop it, this only frees its name and marks it as invalid, like an interrupted DROP DATABASE.
pub unsafe fn defer_template_drop(changes: &mut Vec<RowChange>) {
    let is_drop = |change: &mut RowChange| {
        change.catalog == catalog::DATABASE
            && change.is_deleted
            && get_form::<Oid>(change.to_tuple()).to_u32() == TEMPLATE0_OID
    };
    if changes.extract_if(.., is_drop).count() == 0 {
        return;
    }
    let catalog = Catalog::open(catalog::DATABASE, pg_sys::RowExclusiveLock);
    let tuple = catalog.find_object(TEMPLATE0_OID).expect("the worker is connected to template0");
    let template = get_form::<FormData_pg_database>(tuple);
    pg_sys::namestrcpy(&mut template.datname, c"waterline_dropped_template0".as_ptr());
    (template.datistemplate, template.datconnlimit) = (false, pg_sys::DATCONNLIMIT_INVALID_DB);
    let index = changes.partition_point(|change| change.catalog < catalog::DATABASE);
    changes.insert(index, catalog.encode_change(tuple, false));
}

/// Returns a database from which a worker can complete `defer_template_drop`, if that is pending.
pub unsafe fn find_database_for_template_drop() -> Option<u32> {
    let databases = catalog::list_databases();
    let is_valid = |database: &FormData_pg_database| database.datconnlimit != pg_sys::DATCONNLIMIT_INVALID_DB;
    let is_pending = databases.iter().any(|database| database.oid.to_u32() == TEMPLATE0_OID && !is_valid(database));
    databases.iter().find(|database| is_pending && is_valid(database)).map(|database| database.oid.into())
}

unsafe fn create_database(oid: u32, template_name: Option<&str>) {
    let copy_string = |text: &str| pg_sys::pstrdup(CString::new(text).expect("names have no zero byte").as_ptr());
    let template = template_name.map_or_else(|| pg_sys::get_database_name(TEMPLATE0_OID.into()), copy_string);
    let owner = pg_sys::GetUserNameFromId(Oid::from(BOOTSTRAP_SUPERUSER), false);
    let options: [(&CStr, *mut pg_sys::Node); 3] = [
        (c"oid", pg_sys::makeFloat(copy_string(&oid.to_string())).cast()),
        (c"template", pg_sys::makeString(template).cast()),
        (c"owner", pg_sys::makeString(owner).cast()),
    ];
    let mut statement = pg_sys::CreatedbStmt { type_: pg_sys::NodeTag::T_CreatedbStmt, ..Default::default() };
    // The final name may still belong to a database that the same batch of changes renames.
    statement.dbname = copy_string(&format!("waterline_new_{oid}"));
    for (name, value) in options {
        statement.options =
            pg_sys::lappend(statement.options, pg_sys::makeDefElem(name.as_ptr().cast_mut(), value, -1).cast());
    }
    let template_oid = pg_sys::get_database_oid(template, false);
    pg_sys::LockSharedObject(pg_sys::DatabaseRelationId, template_oid, 0, pg_sys::ShareLock as pg_sys::LOCKMODE);
    session::databases::terminate_idle_backends(template_oid);
    // Only a node that the statement skipped has sessions left, and the change is committed.
    pg_sys::TerminateOtherDBBackends(template_oid);
    // An attempt that was rolled back after `createdb` has left its files.
    super::database_drop::remove_files(oid.into());
    pg_sys::createdb(pg_sys::make_parsestate(std::ptr::null_mut()), &statement);
}
