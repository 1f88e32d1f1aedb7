//! Applies a transaction's LISTEN and UNLISTEN statements to the session's subscription in the gateway.
//!
//! **Invariant.** During the commit the subscription has both the old and the new channels, so neither outcome misses a
//! notification. The gateway delivers nothing until the transaction has ended, and discards what a removed channel has queued.

use std::cell::{Cell, RefCell};
use std::ffi::c_void;

use foldhash::{HashMap, HashSet};
use pgrx::pg_sys::pg_enc::{PG_SQL_ASCII, PG_UTF8};
use pgrx::{pg_guard, pg_sys};
use waterline_ipc::notifications::{ClientEncoding, Subscription};
use waterline_ipc::sessions::SessionRequest;
use waterline_types::Lsn;

use crate::pg::error::raise_unsupported;
use crate::pg::local::BackendLocal;
use crate::session::client::get_client;
use crate::session::gateway::{call_gateway, exchange_messages};
use crate::transaction::snapshot;

pub enum Action {
    Listen(String),
    Unlisten(String),
    UnlistenAll,
}

/// The requests that replace the subscription of a commit in progress. `None` keeps it.
struct FinalRequests {
    on_commit: Option<SessionRequest>,
    on_abort: Option<SessionRequest>,
}

static PENDING_ACTIONS: BackendLocal<RefCell<Vec<(pg_sys::SubTransactionId, Action)>>> =
    BackendLocal::new(RefCell::new(Vec::new()));
static FINAL_REQUESTS: BackendLocal<RefCell<Option<Box<FinalRequests>>>> = BackendLocal::new(RefCell::new(None));
/// The encoding in the session's subscription. `None` if it has no channel, so that UNLISTEN and DISCARD need no request.
static LISTENER_ENCODING: BackendLocal<Cell<Option<i32>>> = BackendLocal::new(Cell::new(None));

pub(super) unsafe fn install_hooks() {
    pg_sys::RegisterXactCallback(Some(handle_transaction_event), std::ptr::null_mut());
    pg_sys::RegisterSubXactCallback(Some(handle_subtransaction_event), std::ptr::null_mut());
}

/// See `SessionState::listener_encoding`.
#[inline]
pub fn set_listener_encoding(encoding: Option<i32>) {
    LISTENER_ENCODING.set(encoding);
}

pub unsafe fn add_action(action: Action) {
    if matches!(action, Action::Listen(_)) || LISTENER_ENCODING.get().is_some() || !PENDING_ACTIONS.borrow().is_empty()
    {
        PENDING_ACTIONS.borrow_mut().push((pg_sys::GetCurrentSubTransactionId(), action));
    }
}

fn get_session_number() -> i32 {
    let refuse =
        || raise_unsupported("LISTEN during a login or in a background process", "Run it in a client's session.");
    get_client().unwrap_or_else(refuse).session_number
}

pub(super) fn fetch_subscription() -> Subscription {
    let fetch = |_| call_gateway(SessionRequest::GetSubscription(get_session_number()));
    LISTENER_ENCODING.get().map(fetch).unwrap_or_default()
}

/// Returns the `client_encoding` that the commit in progress leaves, which undoes SET LOCAL.
unsafe fn get_committed_encoding() -> i32 {
    let setting = pg_sys::find_option(c"client_encoding".as_ptr(), false, false, pg_sys::PGERROR as i32);
    match (*setting).stack.as_ref() {
        Some(entry) if entry.state == pg_sys::GucStackState::GUC_LOCAL => *entry.prior.extra.cast(),
        Some(entry) if entry.state == pg_sys::GucStackState::GUC_SET_LOCAL => *entry.masked.extra.cast(),
        _ => pg_sys::pg_get_client_encoding(),
    }
}

unsafe fn describe_client_encoding() -> ClientEncoding {
    let (id, utf8) = (get_committed_encoding(), PG_UTF8 as i32);
    if id == utf8 || id == PG_SQL_ASCII as i32 {
        return ClientEncoding { id, characters: None };
    }
    let function = Some(pg_sys::FindDefaultConversionProc(id, utf8)).filter(|&oid| oid != pg_sys::Oid::INVALID);
    let decode_byte = |byte: u8| {
        let (mut input, mut output) = ([byte, 0], [0; 16]);
        let (source, target, target_bytes) = (input.as_mut_ptr(), output.as_mut_ptr(), output.len() as i32);
        pg_sys::pg_do_encoding_conversion_buf(function?, id, utf8, source, 1, target, target_bytes, true);
        Some((str::from_utf8(&output).ok()?.chars().next().filter(|character| !character.is_ascii())?, byte))
    };
    let mut characters: Vec<_> = (0x80..=u8::MAX).filter_map(decode_byte).collect();
    characters.sort_unstable();
    ClientEncoding { id, characters: Some(characters) }
}

/// Returns the channels after `actions`. One that the session already has keeps its position.
unsafe fn apply_actions(old_channels: &[(String, Lsn)], actions: impl Iterator<Item = Action>) -> Vec<(String, Lsn)> {
    let mut ordinals: HashMap<String, usize> = old_channels.iter().map(|(name, _)| name.clone()).zip(0..).collect();
    for (ordinal, action) in (old_channels.len()..).zip(actions) {
        match action {
            Action::Listen(name) => _ = ordinals.entry(name).or_insert(ordinal),
            Action::Unlisten(name) => _ = ordinals.remove(&name),
            Action::UnlistenAll => ordinals.clear(),
        }
    }
    let mut names = Vec::from_iter(ordinals);
    names.sort_unstable_by_key(|&(_, ordinal)| ordinal);
    let (old_positions, mut current_lsn) = (HashMap::from_iter(old_channels.iter().cloned()), None);
    let mut fetch_current_lsn = || *current_lsn.get_or_insert_with(|| snapshot::fetch_newest_lsn());
    let add_position = |(name, _)| {
        let lsn = old_positions.get(&name).copied().unwrap_or_else(&mut fetch_current_lsn);
        (name, lsn)
    };
    names.into_iter().map(add_position).collect()
}

#[cold]
unsafe fn prepare_commit() {
    let (number, old) = (get_session_number(), fetch_subscription());
    let channels = apply_actions(&old.channels, PENDING_ACTIONS.take().into_iter().map(|(_, action)| action));
    let new = Subscription { channels, encoding: describe_client_encoding() };
    let (mut both, new_channels) = (new.clone(), HashSet::from_iter(&new.channels));
    both.channels.extend(old.channels.iter().filter(|channel| !new_channels.contains(channel)).cloned());
    let [on_commit, on_abort] =
        [new, old].map(|outcome| (outcome != both).then_some(SessionRequest::SetSubscription(number, outcome)));
    FINAL_REQUESTS.replace(Some(Box::new(FinalRequests { on_commit, on_abort })));
    LISTENER_ENCODING.set(call_gateway(SessionRequest::SetSubscription(number, both)));
}

/// No error can be raised after the transaction's end, so a failure terminates the session.
#[cold]
unsafe fn send_final_request(request: SessionRequest) {
    match exchange_messages(&request) {
        Ok(encoding) => LISTENER_ENCODING.set(encoding),
        Err(cause) => {
            pgrx::warning!("the session ends because the gateway did not update its LISTEN channels: {cause}");
            libc::raise(libc::SIGTERM);
        }
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn handle_transaction_event(event: pg_sys::XactEvent::Type, _argument: *mut c_void) {
    use pg_sys::XactEvent::{XACT_EVENT_ABORT, XACT_EVENT_COMMIT, XACT_EVENT_PRE_COMMIT};
    let has_new_encoding = || LISTENER_ENCODING.get().is_some_and(|id| id != get_committed_encoding());
    let request = match event {
        XACT_EVENT_PRE_COMMIT if !PENDING_ACTIONS.borrow().is_empty() || has_new_encoding() => return prepare_commit(),
        XACT_EVENT_COMMIT => FINAL_REQUESTS.take().and_then(|requests| requests.on_commit),
        XACT_EVENT_ABORT => {
            PENDING_ACTIONS.take();
            FINAL_REQUESTS.take().and_then(|requests| requests.on_abort)
        }
        _ => None,
    };
    request.into_iter().for_each(|request| send_final_request(request));
}

#[pg_guard]
unsafe extern "C-unwind" fn handle_subtransaction_event(
    event: pg_sys::SubXactEvent::Type,
    id: pg_sys::SubTransactionId,
    _parent_id: pg_sys::SubTransactionId,
    _argument: *mut c_void,
) {
    if event == pg_sys::SubXactEvent::SUBXACT_EVENT_ABORT_SUB {
        // The ids of its descendants are higher.
        PENDING_ACTIONS.borrow_mut().retain(|&(action_id, _)| action_id < id);
    }
}
