//! The commands of a replication connection, which the gateway passes as SET statements.

use std::cell::RefCell;
use std::ffi::{CStr, c_char};

use pgrx::pg_sys::{self, INT8OID, NodeTag, TEXTOID};
use waterline_ipc::block_on;
use waterline_ipc::sessions::REPLICATION_COMMAND_PARAMETER;

use super::functions::fetch_last_commit_position;
use super::held_snapshots::hold_snapshot;
use super::options::{OutputOptions, list_options, parse_boolean, raise_unknown_option};
use super::slots::{OwnedSlot, PLUGIN_NAME, check_privilege, refuse_two_phase, run_uncancelable};
use super::snapshots::{self, require_new_snapshot_transaction};
use super::stream;
use super::wire::{WalPosition, send_row};
use crate::ddl::peers::{liveness, nodes};
use crate::pg::error::{OrRaise, raise_unsupported};
use crate::pg::ffi::{call_guarded, iter_pointers};
use crate::pg::local::BackendLocal;
use crate::transaction::catalog::store::Storage;
use crate::transaction::catalog::to_string;
use crate::transaction::{self, snapshot};

/// Keeps the last exported snapshot readable until the next command, and locks the token of its holders.
static SNAPSHOT_LEASE: BackendLocal<RefCell<Option<Storage>>> = BackendLocal::new(RefCell::new(None));

unsafe extern "C-unwind" {
    fn waterline_parse_replication_command(text: *const c_char) -> *mut pg_sys::Node;
    fn waterline_disable_statement_timeout();
}

/// A command uses the client's socket and commits transactions, so only the top level of a dedicated backend runs one.
pub unsafe fn is_command(statement: &pg_sys::VariableSetStmt, context: pg_sys::ProcessUtilityContext::Type) -> bool {
    statement.kind == pg_sys::VariableSetKind::VAR_SET_VALUE
        && !crate::session::pool::is_pooled()
        && context == pg_sys::ProcessUtilityContext::PROCESS_UTILITY_TOPLEVEL
        && CStr::from_ptr(statement.name).to_bytes() == REPLICATION_COMMAND_PARAMETER.as_bytes()
        && iter_pointers::<pg_sys::A_Const>(statement.args).all(|value| (*value).val.node.type_ == NodeTag::T_String)
}

pub unsafe fn run_command(statement: &pg_sys::VariableSetStmt) {
    check_privilege();
    SNAPSHOT_LEASE.take();
    call_guarded!(waterline_disable_statement_timeout());
    let value = iter_pointers::<pg_sys::A_Const>(statement.args).next().expect("SET has a value");
    let command = call_guarded!(waterline_parse_replication_command((*value).val.sval.sval));
    match (*command).type_ {
        NodeTag::T_IdentifySystemCmd => send_row(&[
            ("systemid", TEXTOID, Some(nodes::get_cluster_id().or_raise().0.to_string())),
            ("timeline", INT8OID, Some("1".to_owned())),
            ("xlogpos", TEXTOID, Some(fetch_last_commit_position().to_string())),
            ("dbname", TEXTOID, Some(to_string(pg_sys::get_database_name(pg_sys::MyDatabaseId)))),
        ]),
        NodeTag::T_CreateReplicationSlotCmd => create_slot(&*command.cast()),
        NodeTag::T_AlterReplicationSlotCmd => {
            let command = &*command.cast::<pg_sys::AlterReplicationSlotCmd>();
            list_options(command.options).iter().for_each(|(name, value)| check_slot_option(name, value));
            OwnedSlot::acquire_for_decoding(&to_string(command.slotname)).release_slot();
        }
        NodeTag::T_DropReplicationSlotCmd => {
            let command = &*command.cast::<pg_sys::DropReplicationSlotCmd>();
            OwnedSlot::drop_slot(&to_string(command.slotname), command.wait);
        }
        NodeTag::T_StartReplicationCmd => {
            let command = &*command.cast::<pg_sys::StartReplicationCmd>();
            require_logical(command.kind);
            pg_sys::PreventInTransactionBlock(true, c"START_REPLICATION".as_ptr());
            let slot = OwnedSlot::acquire_for_decoding(&to_string(command.slotname));
            let options = OutputOptions::parse_options(&list_options(command.options));
            stream::stream_changes(slot, options, WalPosition(command.startpoint).to_lsn());
        }
        _ => refuse_physical(),
    }
}

fn refuse_physical() -> ! {
    raise_unsupported("physical replication", "Use a logical slot with pgoutput, or waterline pin create.")
}

fn require_logical(kind: pg_sys::ReplicationKind::Type) {
    if kind != pg_sys::ReplicationKind::REPLICATION_KIND_LOGICAL {
        refuse_physical();
    }
}

/// Every slot survives a failover, so that option has no effect.
unsafe fn check_slot_option(name: &str, value: &str) {
    match name {
        "two_phase" if parse_boolean(name, value) => refuse_two_phase(),
        "two_phase" | "failover" => _ = parse_boolean(name, value),
        _ => raise_unknown_option(name, value),
    }
}

unsafe fn create_slot(command: &pg_sys::CreateReplicationSlotCmd) {
    require_logical(command.kind);
    let mut snapshot_action = "export".to_owned();
    for (name, value) in list_options(command.options) {
        if name == "snapshot" { snapshot_action = value } else { check_slot_option(&name, &value) }
    }
    match &*snapshot_action {
        "export" => pg_sys::PreventInTransactionBlock(true, c"CREATE_REPLICATION_SLOT (SNAPSHOT 'export')".as_ptr()),
        "use" => require_new_snapshot_transaction("CREATE_REPLICATION_SLOT (SNAPSHOT 'use')"),
        "nothing" => {}
        value => raise_unknown_option("snapshot", value),
    }
    let signing_key = (snapshot_action == "export").then(|| snapshots::fetch_or_create_signing_key()).flatten();
    let name = to_string(command.slotname);
    let slot = OwnedSlot::create_slot(&name, &to_string(command.plugin), command.temporary);
    let lsn = slot.get_position().confirmed_lsn;
    if snapshot_action == "use" {
        snapshots::take_local_snapshot(lsn);
        pg_sys::ResetPlanCache();
        snapshot::import_position(lsn);
    }
    let exported_snapshot = (snapshot_action == "export").then(|| {
        let mut storage = transaction::connect().or_raise();
        block_on(storage.lease_history(lsn)).or_raise();
        let token = liveness::lock_new_token(&mut storage).or_raise();
        SNAPSHOT_LEASE.replace(Some(storage));
        (snapshots::format_snapshot_name(lsn, signing_key), token)
    });
    run_uncancelable(|| {
        exported_snapshot.iter().for_each(|(name, token)| hold_snapshot(name, *token));
        slot.release_slot();
    });
    send_row(&[
        ("slot_name", TEXTOID, Some(name)),
        ("consistent_point", TEXTOID, Some(WalPosition::for_record_end(lsn).to_string())),
        ("snapshot_name", TEXTOID, exported_snapshot.map(|(name, _)| name)),
        ("output_plugin", TEXTOID, Some(PLUGIN_NAME.to_owned())),
    ]);
}
