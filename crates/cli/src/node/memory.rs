//! Trades CPU for memory on a node whose budget is small. See journal/decisions/page-server-threads.md.

use waterline_protocol::{NodeConfig, Role};

use crate::process::execute_again;

/// Transparent huge pages add about 170 MB of untouched memory to a busy process, which a small budget cannot spare.
const MIN_HUGE_PAGE_BUDGET_BYTES: u64 = 2 << 30;
/// The allocator keeps freed memory for a while, which is over 100 MB in a process that replays at a high rate.
const MIN_DELAYED_PURGE_BUDGET_BYTES: u64 = 1 << 30;
const PURGE_DELAY_VARIABLE: &str = "MIMALLOC_PURGE_DELAY";

/// May execute the program again, since the allocator reads its options only at the start.
pub(super) fn configure_allocation(node: &NodeConfig) {
    let budget_bytes = node.memory_budget.as_u64();
    if budget_bytes < MIN_DELAYED_PURGE_BUDGET_BYTES
        && matches!(
            node.role,
            Role::Log | Role::Compute | Role::Pageserver | Role::Transcoder | Role::Compactor | Role::Query
        )
        && std::env::var_os(PURGE_DELAY_VARIABLE).is_none()
    {
        let error = std::env::current_exe()
            .map_or_else(|error| error, |path| execute_again(&path, &[(PURGE_DELAY_VARIABLE, "0")]));
        tracing::warn!(%error, "cannot set {PURGE_DELAY_VARIABLE}; the node may exceed its memory budget");
    }
    if budget_bytes >= MIN_HUGE_PAGE_BUDGET_BYTES {
        return;
    }
    if let Err(error) = rustix::thread::disable_transparent_huge_pages(true) {
        tracing::warn!(%error, "cannot disable transparent huge pages; the node may exceed its memory budget");
    } else if std::env::var_os(PURGE_DELAY_VARIABLE).is_some_and(|delay| delay == "0") {
        crate::allocator::isolate_large_blocks();
    }
}
