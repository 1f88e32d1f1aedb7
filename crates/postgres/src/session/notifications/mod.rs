//! Replaces LISTEN, UNLISTEN and NOTIFY, whose queue in PostgreSQL would reach one compute node only.
//!
//! A notification is an attachment of the storage transaction, so it has the outcome of the transaction's rows: in a savepoint,
//! in a discarded attempt and in a deferred commit. The gateways read it from the log and deliver it.

pub mod subscription;

use std::cell::Cell;
use std::ffi::c_char;

use pgrx::pg_sys::{self, Datum, FunctionCallInfo, NodeTag};
use pgrx::{IntoDatum, pg_guard};
use waterline_ipc::sessions::SessionRequest;
use waterline_types::record::Attachment;

use self::subscription::Action;
use super::client::get_client;
use super::gateway::call_gateway;
use crate::pg::error::Report;
use crate::pg::ffi::{call_guarded, get_varlena_bytes};
use crate::pg::local::BackendLocal;
use crate::transaction::{self, catalog::to_string};

/// One less than PostgreSQL's `NOTIFY_PAYLOAD_MAX_LENGTH`.
const MAX_PAYLOAD_BYTES: usize = 7999;

static NEXT_UTILITY_HOOK: BackendLocal<Cell<pg_sys::ProcessUtility_hook_type>> = BackendLocal::new(Cell::new(None));

/// Later hooks run first. This one's must run before the commit of `transaction`, and inside the utility hook of `executor`.
pub unsafe fn install_hooks() {
    NEXT_UTILITY_HOOK.set((&raw mut pg_sys::ProcessUtility_hook).replace(Some(process_utility)));
    subscription::install_hooks();
    super::replace_functions(&[
        (c"pg_notify", call_notify),
        (c"pg_listening_channels", list_channels),
        (c"pg_notification_queue_usage", get_queue_usage),
    ]);
}

pub unsafe fn add_notification(channel: String, payload: String) {
    let problem = match () {
        () if channel.is_empty() => "channel name cannot be empty",
        () if channel.len() >= pg_sys::NAMEDATALEN as usize => "channel name too long",
        () if payload.len() > MAX_PAYLOAD_BYTES => "payload string too long",
        () if transaction::parallel::is_worker() => {
            Report::new("XX000", "cannot send notifications from a parallel worker").raise()
        }
        () => {
            let sender_pid = get_client().map_or(pg_sys::MyProcPid, |client| client.session_number);
            let database_oid = pg_sys::MyDatabaseId.into();
            let notification = Attachment::Notification { database_oid, sender_pid, channel, payload };
            return transaction::with(|transaction| transaction.add_attachment(notification));
        }
    };
    Report::new("22023", problem).raise()
}

#[pg_guard]
unsafe extern "C-unwind" fn call_notify(call: FunctionCallInfo) -> Datum {
    let [channel, payload] = [0, 1].map(|index| match (*call).args.as_slice(2)[index] {
        argument if argument.isnull => String::new(),
        argument => String::from_utf8_lossy(get_varlena_bytes(argument.value)).into_owned(),
    });
    add_notification(channel, payload);
    Datum::null()
}

#[pg_guard]
unsafe extern "C-unwind" fn list_channels(call: FunctionCallInfo) -> Datum {
    pg_sys::InitMaterializedSRF(call, pg_sys::MAT_SRF_USE_EXPECTED_DESC);
    let result = &*(*call).resultinfo.cast::<pg_sys::ReturnSetInfo>();
    for (channel, _) in subscription::fetch_subscription().channels {
        let name = channel.into_datum().expect("a string is not null");
        pg_sys::tuplestore_putvalues(result.setResult, result.setDesc, &name, &false);
    }
    Datum::null()
}

#[pg_guard]
unsafe extern "C-unwind" fn get_queue_usage(_call: FunctionCallInfo) -> Datum {
    call_gateway::<f64>(SessionRequest::GetNotificationQueueUsage).to_bits().into()
}

#[pg_guard]
#[allow(clippy::too_many_arguments)]
unsafe extern "C-unwind" fn process_utility(
    plan: *mut pg_sys::PlannedStmt,
    text: *const c_char,
    is_read_only: bool,
    context: pg_sys::ProcessUtilityContext::Type,
    parameters: pg_sys::ParamListInfo,
    environment: *mut pg_sys::QueryEnvironment,
    destination: *mut pg_sys::DestReceiver,
    completion: *mut pg_sys::QueryCompletion,
) {
    if try_run_statement((*plan).utilityStmt) {
        return;
    }
    match NEXT_UTILITY_HOOK.get() {
        Some(hook) => {
            call_guarded!(hook(plan, text, is_read_only, context, parameters, environment, destination, completion))
        }
        None => pg_sys::standard_ProcessUtility(
            plan,
            text,
            is_read_only,
            context,
            parameters,
            environment,
            destination,
            completion,
        ),
    }
}

/// Returns false if PostgreSQL must run `statement`. It checks UNLISTEN, and finds no channel of its own to remove.
unsafe fn try_run_statement(statement: *mut pg_sys::Node) -> bool {
    let to_optional_string = |text: *mut c_char| text.as_ref().map(|text| to_string(text));
    match (*statement).type_ {
        NodeTag::T_NotifyStmt => {
            let notify = &*statement.cast::<pg_sys::NotifyStmt>();
            add_notification(to_string(notify.conditionname), to_optional_string(notify.payload).unwrap_or_default());
            return true;
        }
        NodeTag::T_ListenStmt if !pg_sys::InSecurityRestrictedOperation() => {
            let channel = to_string((*statement.cast::<pg_sys::ListenStmt>()).conditionname);
            subscription::add_action(Action::Listen(channel));
            return true;
        }
        NodeTag::T_UnlistenStmt => {
            let channel = to_optional_string((*statement.cast::<pg_sys::UnlistenStmt>()).conditionname);
            subscription::add_action(channel.map_or(Action::UnlistenAll, Action::Unlisten));
        }
        NodeTag::T_DiscardStmt
            if (*statement.cast::<pg_sys::DiscardStmt>()).target == pg_sys::DiscardMode::DISCARD_ALL =>
        {
            subscription::add_action(Action::UnlistenAll)
        }
        _ => {}
    }
    false
}
