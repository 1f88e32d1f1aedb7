//! Reads from the catalog which publications include a table, and under which name, columns and row filter.

use std::collections::BTreeSet;
use std::ffi::c_char;
use std::ptr::null_mut;

use pgrx::pg_sys::{self, Oid, Relation, SysCacheIdentifier};

use super::description::{
    Membership, Operations, PublishedColumn, PublishedRelation, QualifiedName, StoredColumn, TableDescription,
};
use crate::access::relation::open_relation;
use crate::pg::codec::RowCodec;
use crate::pg::ffi::{call_guarded, get_attributes, iter_oids};
use crate::transaction::catalog::{OpenRelation, find_cached_row, get_form, scan_catalog, to_string};

const PUBLICATION_CATALOG: u32 = 6104;
/// `Anum_pg_publication_rel_prqual`.
const ROW_FILTER_ATTRIBUTE: i16 = 4;

unsafe extern "C-unwind" {
    fn get_partition_ancestors(relation: Oid) -> *mut pg_sys::List;
}

/// Returns the tables and leaf partitions of all publications of the current database.
pub unsafe fn list_published_tables() -> BTreeSet<u32> {
    let catalog = OpenRelation::open(PUBLICATION_CATALOG.into(), pg_sys::AccessShareLock);
    let leaves = pg_sys::PublicationPartOpt::PUBLICATION_PART_LEAF;
    let lists = scan_catalog(&catalog, Oid::INVALID, &mut []).into_iter().flat_map(|row| {
        let pg_sys::FormData_pg_publication { oid, puballtables, .. } = *get_form(row);
        let all_tables = if puballtables { pg_sys::GetAllTablesPublicationRelations(false) } else { null_mut() };
        [
            all_tables,
            pg_sys::GetPublicationRelations(oid, leaves),
            pg_sys::GetAllSchemaPublicationRelations(oid, leaves),
        ]
    });
    lists.flat_map(|list| iter_oids(list)).map(u32::from).collect()
}

/// Returns `None` if no publication includes `table`.
pub(super) unsafe fn describe_table(table: Relation) -> Option<TableDescription> {
    let class = &*(*table).rd_rel;
    // The rows of a rewrite are no changes.
    if !pg_sys::is_publishable_relation(table) || class.relrewrite != Oid::INVALID {
        return None;
    }
    let ancestors = if class.relispartition { call_guarded!(get_partition_ancestors(class.oid)) } else { null_mut() };
    let chain = Vec::from_iter([class.oid].into_iter().chain(iter_oids(ancestors)));
    let all_tables_publications = pg_sys::GetAllTablesPublications();
    let list_publications = |&oid: &Oid| -> BTreeSet<u32> {
        let by_schema = pg_sys::GetSchemaPublications(pg_sys::get_rel_namespace(oid));
        let lists = [all_tables_publications, pg_sys::GetRelationPublications(oid), by_schema];
        lists.into_iter().flat_map(|list| iter_oids(list)).map(u32::from).collect()
    };
    let publications_by_level: Vec<_> = chain.iter().map(list_publications).collect();
    let mut publications = Vec::new();
    for oid in BTreeSet::from_iter(publications_by_level.iter().flatten()) {
        // DROP PUBLICATION does not wait for writers.
        let Some(row) = find_cached_row(SysCacheIdentifier::PUBLICATIONOID, (*oid).into()) else { continue };
        let publication = get_form::<pg_sys::FormData_pg_publication>(row);
        let top_level = publications_by_level.iter().rposition(|oids| oids.contains(oid));
        let level = top_level.filter(|_| publication.pubviaroot).unwrap_or(0);
        if publication.pubviaroot || class.relkind as u8 != pg_sys::RELKIND_PARTITIONED_TABLE {
            publications.push(describe_membership(publication, class.oid, chain[level], level as u32));
        }
    }
    let database_oid = pg_sys::MyDatabaseId.into();
    (!publications.is_empty()).then(|| TableDescription {
        database_oid,
        columns: describe_columns(table),
        publications,
    })
}

unsafe fn describe_columns(table: Relation) -> Vec<StoredColumn> {
    let columns = get_attributes((*table).rd_att).iter().zip(RowCodec::describe_columns((*table).rd_att));
    let columns = columns.map(|(attribute, column)| {
        let mut modifier = attribute.atttypmod;
        let base_type =
            (!attribute.attisdropped).then(|| pg_sys::getBaseTypeAndTypmod(attribute.atttypid, &mut modifier));
        StoredColumn { base_type: base_type.map(|oid| (oid.into(), modifier)), missing_value: column.missing_value }
    });
    columns.collect()
}

/// Returns `None` for REPLICA IDENTITY FULL.
pub(super) unsafe fn list_identity_positions(table: Relation) -> Option<Vec<u16>> {
    if (*(*table).rd_rel).relreplident as u8 == pg_sys::REPLICA_IDENTITY_FULL {
        return None;
    }
    let index_oid = pg_sys::RelationGetReplicaIndex(table);
    if index_oid == Oid::INVALID {
        return Some(Vec::new());
    }
    let index = open_relation(index_oid);
    let numbers = (*index.rd_index).indkey.values.as_slice((*index.rd_index).indnkeyatts as usize);
    Some(numbers.iter().map(|&number| number as u16 - 1).collect())
}

unsafe fn build_name(namespace: Oid, name: *const c_char) -> QualifiedName {
    let is_catalog = namespace.to_u32() == pg_sys::PG_CATALOG_NAMESPACE;
    let namespace = if is_catalog { String::new() } else { to_string(pg_sys::get_namespace_name(namespace)) };
    QualifiedName { namespace, name: to_string(name) }
}

unsafe fn find_base_type_name(type_oid: Oid) -> Option<QualifiedName> {
    let type_oid = Some(type_oid).filter(|oid| oid.to_u32() >= pg_sys::FirstGenbkiObjectId)?;
    let row = find_cached_row(SysCacheIdentifier::TYPEOID, pg_sys::getBaseType(type_oid))?;
    let base_type = get_form::<pg_sys::FormData_pg_type>(row);
    Some(build_name(base_type.typnamespace, base_type.typname.data.as_ptr()))
}

/// `target_oid` is `table_oid` or the ancestor that stands for it.
unsafe fn describe_membership(
    publication: &pg_sys::FormData_pg_publication,
    table_oid: Oid,
    target_oid: Oid,
    ancestor_level: u32,
) -> Membership {
    let target = open_relation(target_oid);
    let (class, attributes) = (&*target.rd_rel, get_attributes(target.rd_att));
    let find_position = |attribute: &pg_sys::FormData_pg_attribute| {
        (pg_sys::get_attnum(table_oid, attribute.attname.data.as_ptr()) as u16).checked_sub(1)
    };
    let mut listed_numbers = null_mut();
    let mut header =
        pg_sys::Publication { oid: publication.oid, alltables: publication.puballtables, ..Default::default() };
    let has_list = pg_sys::check_and_fetch_column_list(&mut header, target_oid, null_mut(), &mut listed_numbers);
    // `pubgencols` has the value of `attgenerated` for the generated columns that it includes.
    let is_published = |attribute: &&pg_sys::FormData_pg_attribute| match has_list {
        true => pg_sys::bms_is_member(attribute.attnum.into(), listed_numbers),
        false => [0, publication.pubgencols].contains(&attribute.attgenerated),
    };
    let identity_positions = list_identity_positions(target.as_ptr());
    let columns = attributes.iter().filter(is_published).filter_map(|attribute| {
        Some(PublishedColumn {
            stored_position: find_position(attribute)?,
            name: to_string(attribute.attname.data.as_ptr()),
            is_identity: identity_positions.as_ref().is_none_or(|all| all.contains(&(attribute.attnum as u16 - 1))),
            type_oid: attribute.atttypid.into(),
            type_modifier: attribute.atttypmod,
            base_type_name: find_base_type_name(attribute.atttypid),
        })
    });
    Membership {
        publication_name: to_string(publication.pubname.data.as_ptr()),
        operations: Operations {
            has_insert: publication.pubinsert,
            has_update: publication.pubupdate,
            has_delete: publication.pubdelete,
            has_truncate: publication.pubtruncate,
        },
        ancestor_level,
        relation: PublishedRelation {
            oid: target_oid.into(),
            name: build_name(class.relnamespace, class.relname.data.as_ptr()),
            replica_identity: class.relreplident as u8,
            columns: columns.collect(),
        },
        row_filter: find_row_filter(publication.oid, target.as_ptr())
            .map(|filter| (filter, attributes.iter().map(find_position).collect())),
    }
}

/// A publication that also includes the schema of `table` ignores its filter.
unsafe fn find_row_filter(publication: Oid, table: Relation) -> Option<String> {
    let (cache, zero) = (SysCacheIdentifier::PUBLICATIONRELMAP as i32, pg_sys::Datum::null());
    let row = pg_sys::SearchSysCacheCopy(cache, (*table).rd_id.into(), publication.into(), zero, zero);
    if row.is_null()
        || iter_oids(pg_sys::GetSchemaPublications((*(*table).rd_rel).relnamespace)).any(|oid| oid == publication)
    {
        return None;
    }
    let mut is_null = false;
    let text = pg_sys::SysCacheGetAttr(cache, row, ROW_FILTER_ATTRIBUTE, &mut is_null);
    (!is_null).then(|| {
        let filter = pg_sys::stringToNode(pg_sys::text_to_cstring(text.cast_mut_ptr()));
        to_string(pg_sys::nodeToString(pg_sys::expand_generated_columns_in_expr(filter.cast(), table, 1).cast()))
    })
}
