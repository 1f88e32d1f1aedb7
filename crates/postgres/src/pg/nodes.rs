//! Searches expression trees without recursion.
//!
//! A guarded callback needs several times the stack of one in C, so a recursive search would exceed `max_stack_depth` on an
//! expression that PostgreSQL accepts.

use std::ffi::c_void;

use pgrx::pg_guard;
use pgrx::pg_sys::{self, Node, NodeTag, Oid};
use smallvec::SmallVec;

type NodeStack = SmallVec<[*mut Node; 32]>;

/// Returns whether `is_match` holds for `root` or a node below it, including those of subqueries. Their order is undefined.
pub unsafe fn contains_node(root: *mut Node, mut is_match: impl FnMut(*mut Node) -> bool) -> bool {
    unsafe extern "C-unwind" fn push_node(node: *mut Node, stack: *mut c_void) -> bool {
        (*stack.cast::<NodeStack>()).extend((!node.is_null()).then_some(node));
        false
    }
    let mut stack = NodeStack::new();
    push_node(root, (&raw mut stack).cast());
    while let Some(node) = stack.pop() {
        if is_match(node) {
            return true;
        }
        match (*node).type_ {
            NodeTag::T_Query => pg_sys::query_tree_walker(node.cast(), Some(push_node), (&raw mut stack).cast(), 0),
            _ => pg_sys::expression_tree_walker(node, Some(push_node), (&raw mut stack).cast()),
        };
    }
    false
}

/// Returns whether `is_match` holds for a function that `node` itself calls.
pub unsafe fn calls_function(node: *mut Node, is_match: unsafe fn(Oid) -> bool) -> bool {
    #[pg_guard]
    unsafe extern "C-unwind" fn check_function(function: Oid, is_match: *mut c_void) -> bool {
        (*is_match.cast::<unsafe fn(Oid) -> bool>())(function)
    }
    pg_sys::check_functions_in_node(node, Some(check_function), (&raw const is_match).cast_mut().cast())
}
