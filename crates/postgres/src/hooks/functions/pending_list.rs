//! `gin_clean_pending_list`. A stored GIN index has no pending list, and no local pages that the original could read.

use pgrx::pg_guard;
use pgrx::pg_sys::{self, Datum, FunctionCallInfo, Oid};

use crate::access::relation::is_stored;
use crate::pg::builtin::replace_function;
use crate::pg::error::OrRaise;
use crate::pg::ffi::get_relation_name;
use crate::transaction::catalog::OpenRelation;

pub fn install_hooks() {
    replace_function(pg_sys::F_GIN_CLEAN_PENDING_LIST, c"gin_clean_pending_list", clean_pending_list).or_raise();
}

#[pg_guard]
unsafe extern "C-unwind" fn clean_pending_list(call: FunctionCallInfo) -> Datum {
    let oid = Oid::from((*call).args.as_slice(1)[0].value.value() as u32);
    let is_stored_gin = |index: &OpenRelation| index.get_class().relam == pg_sys::GIN_AM_OID && is_stored(index.0);
    let Some(index) = OpenRelation::try_open(oid, pg_sys::AccessShareLock).filter(is_stored_gin) else {
        return pg_sys::gin_clean_pending_list(call);
    };
    if !pg_sys::object_ownercheck(pg_sys::RelationRelationId, oid, pg_sys::GetUserId()) {
        let name = get_relation_name(index.0).as_ptr();
        pg_sys::aclcheck_error(pg_sys::AclResult::ACLCHECK_NOT_OWNER, pg_sys::ObjectType::OBJECT_INDEX, name);
    }
    0.into()
}
