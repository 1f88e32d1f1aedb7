//! Finds the changes that PostgreSQL passes on to a table's children, a type's tables or a domain's columns. Those may be
//! temporary ones of another node, which `remote_dependents` then asks.

use pgrx::pg_sys::{self, AlterTableType, ConstrType, FormData_pg_attribute, Node, NodeTag, Oid};

use super::adaptations::find_shared_relation;
use super::partitions::{is_partitioned, iter_inheritors};
use super::remote_dependents::record_change;
use crate::ddl::apply::temporary_dependents::{CatalogObject, ObjectChange};
use crate::pg::ffi::iter_pointers;
use crate::transaction::catalog::constraints::find_constraint;
use crate::transaction::catalog::{self, get_form};

/// Must run before `statement`.
pub unsafe fn record_changes(statement: *mut Node) {
    match (*statement).type_ {
        NodeTag::T_AlterTableStmt => {
            let alter = &*statement.cast::<pg_sys::AlterTableStmt>();
            let Some(relation) = find_shared_relation(alter.relation) else { return };
            let mut commands = iter_pointers::<pg_sys::AlterTableCmd>(alter.cmds).map(|command| &*command);
            if let Some(command) = commands.find(|command| reaches_children(relation, command, (*alter.relation).inh)) {
                record_for_inheritors(relation, command.behavior, ObjectChange::AlterChildren);
            }
            iter_pointers::<pg_sys::AlterTableCmd>(alter.cmds).for_each(|command| record_refusals(relation, &*command));
        }
        NodeTag::T_RenameStmt => {
            let rename = &*statement.cast::<pg_sys::RenameStmt>();
            if [pg_sys::ObjectType::OBJECT_COLUMN, pg_sys::ObjectType::OBJECT_ATTRIBUTE].contains(&rename.renameType)
                && let Some(relation) = find_shared_relation(rename.relation)
            {
                record_for_inheritors(relation, rename.behavior, ObjectChange::RenameInChildren);
            }
        }
        NodeTag::T_AlterDomainStmt => {
            let alter = &*statement.cast::<pg_sys::AlterDomainStmt>();
            let domain =
                pg_sys::LookupTypeNameOid(std::ptr::null_mut(), pg_sys::makeTypeNameFromNameList(alter.typeName), true);
            let Some(row) = catalog::find_cached_row(pg_sys::SysCacheIdentifier::TYPEOID, domain) else { return };
            // The subtypes are ADD CONSTRAINT, SET NOT NULL and VALIDATE CONSTRAINT.
            let reads_columns = match alter.subtype as u8 {
                b'C' => !(*alter.def.cast::<pg_sys::Constraint>()).skip_validation,
                b'O' => !get_form::<pg_sys::FormData_pg_type>(row).typnotnull,
                subtype => subtype == b'V',
            };
            if reads_columns {
                record_change(CatalogObject::new(pg_sys::TypeRelationId, domain), ObjectChange::ValidateDomain);
            }
        }
        _ => {}
    }
}

/// PostgreSQL attaches no table that has a child, and computes or rewrites no column of a table whose row type is stored.
#[allow(non_upper_case_globals)]
unsafe fn record_refusals(table: Oid, command: &pg_sys::AlterTableCmd) {
    use AlterTableType::*;
    let is_unlogged = || pg_sys::get_rel_persistence(table) as u8 == pg_sys::RELPERSISTENCE_UNLOGGED;
    let changes_rows = match command.subtype {
        AT_AttachPartition => {
            if let Some(partition) = find_shared_relation((*command.def.cast::<pg_sys::PartitionCmd>()).name) {
                record_for_inheritors(partition, command.behavior, ObjectChange::AlterChildren);
            }
            false
        }
        AT_AddColumn => reaches_children(table, command, true) && has_initial_value(&*command.def.cast()),
        AT_SetExpression => true,
        AT_SetLogged => is_unlogged(),
        AT_SetUnLogged => !is_unlogged(),
        _ => false,
    };
    let tables = changes_rows.then(|| iter_inheritors(table)).into_iter().flatten();
    let is_affected = |&oid: &Oid| {
        pg_sys::get_rel_relkind(oid) as u8 == pg_sys::RELKIND_RELATION
            && (oid == table || !matches!(command.subtype, AT_SetLogged | AT_SetUnLogged))
    };
    for oid in tables.filter(is_affected) {
        record_change(
            CatalogObject::new(pg_sys::TypeRelationId, pg_sys::get_rel_type_id(oid)),
            ObjectChange::ValidateDomain,
        );
    }
}

/// Returns whether PostgreSQL evaluates an expression for the new `column` of the existing rows.
unsafe fn has_initial_value(column: &pg_sys::ColumnDef) -> bool {
    let provides_value = |constraint: *mut pg_sys::Constraint| match (*constraint).contype {
        ConstrType::CONSTR_DEFAULT => {
            let value = (*constraint).raw_expr;
            !(pgrx::is_a(value, NodeTag::T_A_Const) && (*value.cast::<pg_sys::A_Const>()).isnull)
        }
        kind => matches!(kind, ConstrType::CONSTR_IDENTITY | ConstrType::CONSTR_GENERATED),
    };
    // `serial` and its variants name no type.
    let type_oid = pg_sys::LookupTypeNameOid(std::ptr::null_mut(), column.typeName, true);
    iter_pointers(column.constraints).any(provides_value)
        || type_oid == Oid::INVALID
        || pg_sys::DomainHasConstraints(type_oid)
        || !pg_sys::get_typdefault(type_oid).is_null()
}

unsafe fn record_for_inheritors(relation: Oid, behavior: pg_sys::DropBehavior::Type, change: ObjectChange) {
    let is_restricted = pg_sys::get_rel_relkind(relation) as u8 == pg_sys::RELKIND_COMPOSITE_TYPE
        && behavior == pg_sys::DropBehavior::DROP_RESTRICT;
    // The partitions of a permanent table are permanent.
    for oid in (!is_partitioned(relation)).then(|| iter_inheritors(relation)).into_iter().flatten() {
        let change = if is_restricted { ObjectChange::AlterTypeRestrict } else { change };
        record_change(CatalogObject::new(pg_sys::RelationRelationId, oid), change);
    }
}

/// `is_recursive` is false for ALTER TABLE ONLY, whose drops still change the children's catalog rows.
#[allow(non_upper_case_globals)]
unsafe fn reaches_children(table: Oid, command: &pg_sys::AlterTableCmd, is_recursive: bool) -> bool {
    use AlterTableType::*;
    let find_column = |name| {
        pg_sys::SearchSysCacheCopyAttName(table, name).as_mut().map(|row| &*get_form::<FormData_pg_attribute>(row))
    };
    let is_nullable = |name| find_column(name).is_some_and(|column| !column.attnotnull);
    match command.subtype {
        AT_AddColumn => find_column((*command.def.cast::<pg_sys::ColumnDef>()).colname).is_none(),
        AT_DropColumn | AT_AlterColumnType => find_column(command.name).is_some(),
        AT_ColumnDefault | AT_SetExpression | AT_DropExpression | AT_SetStatistics | AT_SetStorage => is_recursive,
        AT_SetNotNull => is_recursive && is_nullable(command.name),
        AT_DropNotNull => !is_nullable(command.name),
        AT_AddConstraint => {
            let constraint = &*command.def.cast::<pg_sys::Constraint>();
            let has_nullable_key =
                || iter_pointers::<pg_sys::String>(constraint.keys).any(|key| is_nullable((*key).sval));
            match constraint.contype {
                ConstrType::CONSTR_CHECK => !constraint.is_no_inherit,
                ConstrType::CONSTR_NOTNULL | ConstrType::CONSTR_PRIMARY => {
                    !constraint.is_no_inherit && has_nullable_key()
                }
                _ => false,
            }
        }
        AT_DropConstraint => find_constraint(table, command.name).is_some_and(|constraint| constraint.is_inheritable()),
        _ => false,
    }
}
