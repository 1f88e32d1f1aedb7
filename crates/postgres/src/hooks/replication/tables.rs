//! Combines the selected publications of a table into its relation, columns and row filters.

use std::ffi::CString;
use std::ptr::{null, null_mut};

use bytes::BufMut;
use pgrx::pg_sys;
use smallvec::SmallVec;
use waterline_types::change::{DescriptionId, RowOperation};
use waterline_types::{RowReader, Value};

use super::options::OutputOptions;
use super::past_names::PastNames;
use super::values::ColumnOutput;
use super::wire::put_string;
use crate::access::published::description::{Operations, PublishedRelation, QualifiedName, TableDescription};
use crate::access::published::object_names::{append_texts, find_texts};
use crate::access::published::type_structure::TypeStructure;
use crate::pg::error::{OrRaise, Report};
use crate::pg::ffi::evaluate_filter;

pub struct OutputTable {
    pub oid: u32,
    pub operations: Operations,
    /// The changes are sent as those of a partitioned ancestor.
    pub is_ancestor: bool,
    /// Precedes the old row in a message.
    pub old_row_kind: u8,
    /// The Type messages and the Relation message.
    pub definition_messages: Vec<Vec<u8>>,
    /// By stored position.
    columns: Vec<ColumnOutput>,
    published_positions: Vec<u16>,
    /// Of each publication that sends the changes under `oid`.
    filters: Vec<(Operations, Option<RowFilter>)>,
}

struct RowFilter {
    expression: *mut pg_sys::ExprState,
    context: *mut pg_sys::ExprContext,
    slot: *mut pg_sys::TupleTableSlot,
    /// The index in `slot` and the stored position of each column that `expression` reads.
    inputs: Vec<(usize, usize)>,
}

impl RowFilter {
    /// PostgreSQL allows only built-in types and functions in a filter, so no DDL invalidates `text`.
    unsafe fn compile_filter(text: &str, positions: &[Option<u16>]) -> Self {
        let node = pg_sys::stringToNode(CString::new(text).expect("it came from a C string").as_ptr());
        let descriptor = pg_sys::CreateTemplateTupleDesc(positions.len() as i32);
        for number in 1..=positions.len() as i16 {
            pg_sys::TupleDescInitEntry(descriptor, number, null(), pg_sys::TEXTOID, -1, 0);
        }
        let mut inputs = Vec::new();
        for variable in crate::pg::ffi::iter_pointers::<pg_sys::Var>(pg_sys::pull_var_clause(node.cast(), 0)) {
            let pg_sys::Var { varattno, vartype, vartypmod, .. } = *variable;
            pg_sys::TupleDescInitEntry(descriptor, varattno, null(), vartype, vartypmod, 0);
            let index = varattno as usize - 1;
            inputs.push((index, positions[index].expect("a filter reads no dropped column").into()));
        }
        let slot = pg_sys::MakeSingleTupleTableSlot(descriptor, &raw const pg_sys::TTSOpsVirtual);
        pg_sys::ExecStoreAllNullTuple(slot);
        let state = pg_sys::CreateExecutorState();
        let expression = pg_sys::ExecPrepareQual(pg_sys::lappend(null_mut(), node), state);
        Self { expression, context: pg_sys::CreateExprContext(state), slot, inputs }
    }
}

unsafe fn build_definition_messages(relation: &PublishedRelation) -> Vec<Vec<u8>> {
    let start_message = |tag: u8, oid: u32, name: &QualifiedName| {
        let mut message = vec![tag];
        message.put_u32(oid);
        [&name.namespace, &name.name].into_iter().for_each(|part| put_string(&mut message, part));
        message
    };
    let mut message = start_message(b'R', relation.oid, &relation.name);
    message.put_u8(relation.replica_identity);
    message.put_u16(relation.columns.len() as u16);
    let mut messages = Vec::new();
    for column in &relation.columns {
        messages.extend(column.base_type_name.as_ref().map(|name| start_message(b'Y', column.type_oid, name)));
        message.put_u8(column.is_identity.into());
        put_string(&mut message, &column.name);
        message.put_u32(column.type_oid);
        message.put_i32(column.type_modifier);
    }
    messages.push(message);
    messages
}

impl OutputTable {
    /// Returns `None` if no publication in `options` includes the table. The result needs the current memory context.
    pub unsafe fn load_table(id: DescriptionId, options: &OutputOptions) -> Option<Self> {
        let TableDescription { database_oid, columns, mut publications } = TableDescription::load_description(id);
        let is_own_database = database_oid == pg_sys::MyDatabaseId.to_u32();
        publications.retain(|each| is_own_database && options.publication_names.contains(&each.publication_name));
        let operations = publications.iter().map(|each| each.operations).reduce(Operations::merge)?;
        let ancestor_level = publications.iter().map(|each| each.ancestor_level).max()?;
        publications.retain(|each| each.ancestor_level == ancestor_level);
        let relation = &publications[0].relation;
        if publications.iter().any(|each| each.relation != *relation) {
            let QualifiedName { namespace, name } = &relation.name;
            let message =
                format!("cannot use different column lists for table \"{namespace}.{name}\" in different publications");
            Report::new("0A000", message).raise();
        }
        let filters = publications.iter().map(|each| {
            (
                each.operations,
                each.row_filter.as_ref().map(|(text, positions)| RowFilter::compile_filter(text, positions)),
            )
        });
        Some(Self {
            oid: relation.oid,
            operations,
            is_ancestor: ancestor_level > 0,
            old_row_kind: if relation.replica_identity == pg_sys::REPLICA_IDENTITY_FULL { b'O' } else { b'K' },
            definition_messages: build_definition_messages(relation),
            columns: columns.into_iter().map(|column| ColumnOutput::new(column, options.is_binary)).collect(),
            published_positions: relation.columns.iter().map(|column| column.stored_position).collect(),
            filters: filters.collect(),
        })
    }

    #[inline]
    fn read_values<'a>(&'a self, row: &'a [u8], values: &mut SmallVec<[Value<'a>; 16]>) {
        values.extend(RowReader::new(row).map(OrRaise::or_raise));
        values.extend(self.columns.iter().skip(values.len()).map(ColumnOutput::get_missing_value));
    }

    /// Returns the stored position and the structure of each column whose values name objects.
    pub unsafe fn list_naming_columns(&self, names: &PastNames) -> Vec<(usize, TypeStructure)> {
        let positions = self.published_positions.iter().map(|&position| usize::from(position));
        let describe_column =
            |position: usize| Some((position, names.describe_type(self.columns[position].get_output_type()?)));
        positions.filter_map(describe_column).filter(|(_, structure)| structure.has_names()).collect()
    }

    /// Returns `row` with the texts that its writer would have recorded for `naming_columns`.
    pub unsafe fn add_names(
        &self,
        row: &[u8],
        naming_columns: &[(usize, TypeStructure)],
        names: &mut PastNames,
    ) -> Vec<u8> {
        let (mut values, mut named_row) = (SmallVec::new(), Vec::new());
        self.read_values(row, &mut values);
        values.iter().for_each(|value| value.encode(&mut named_row));
        for &(position, ref structure) in naming_columns {
            if let Some(text) = self.columns[position].format_stored_text(values[position]) {
                append_texts(&mut named_row, position, |path| names.format_value(structure, &text, path));
            }
        }
        named_row
    }

    pub unsafe fn put_tuple(&self, message: &mut Vec<u8>, row: &[u8]) {
        let mut values = SmallVec::new();
        self.read_values(row, &mut values);
        message.put_u16(self.published_positions.len() as u16);
        for position in self.published_positions.iter().map(|&position| usize::from(position)) {
            let texts = find_texts(&values[self.columns.len()..], position);
            self.columns[position].put_value(message, values[position], texts);
        }
    }

    /// A row passes if any publication of `operation` has no filter or one that it matches.
    pub unsafe fn matches_filter(&self, operation: RowOperation, row: &[u8]) -> bool {
        let matches_row = |filter: &RowFilter| {
            let mut values = SmallVec::new();
            self.read_values(row, &mut values);
            for &(index, position) in &filter.inputs {
                let datum = self.columns[position].decode_value(values[position]);
                *(*filter.slot).tts_values.add(index) = datum.unwrap_or(pg_sys::Datum::null());
                *(*filter.slot).tts_isnull.add(index) = datum.is_none();
            }
            evaluate_filter(filter.expression, filter.context, filter.slot)
        };
        let mut filters = self.filters.iter().filter(|(operations, _)| operations.contains(operation)).peekable();
        filters.peek().is_none() || filters.any(|(_, filter)| filter.as_ref().is_none_or(matches_row))
    }
}
