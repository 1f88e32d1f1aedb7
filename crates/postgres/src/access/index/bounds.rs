//! Turns the conditions of an index scan into key ranges.
//!
//! Equalities on the leading columns select key prefixes, and comparisons on the next column bound the range under
//! each. The ranges always cover every matching row. If they cover more, the executor checks the conditions again.

use bytes::Bytes;
use pgrx::pg_sys::{self, Datum, Oid, Relation, ScanKeyData};
use smallvec::{SmallVec, smallvec};
use waterline_types::key::get_prefix_end;
use waterline_types::schema::REVERSE_ENTRY_PREFIX;
use waterline_types::{KeyBuilder, KeyRange};

use super::layout::{IndexKind, IndexLayout, KeyColumn};
use crate::access::scan::KeySet;
use crate::pg::codec::KeyCodec;
use crate::pg::ffi;

/// Several `= ANY` conditions multiply. Beyond this many prefixes, further columns are left to the executor.
const MAX_COMBINED_PREFIXES: usize = 64 * 1024;

const LESS: u16 = pg_sys::BTLessStrategyNumber as u16;
const LESS_OR_EQUAL: u16 = pg_sys::BTLessEqualStrategyNumber as u16;
const EQUAL: u16 = pg_sys::BTEqualStrategyNumber as u16;
const GREATER: u16 = pg_sys::BTGreaterStrategyNumber as u16;

/// Encoded components or prefixes, ascending.
type Components = SmallVec<[KeyBuilder; 1]>;

pub struct Bounds {
    pub keys: KeySet,
    pub needs_recheck: bool,
}

fn has_flag(condition: &ScanKeyData, flag: u32) -> bool {
    condition.sk_flags as u32 & flag != 0
}

struct Translator<'a> {
    index: Relation,
    layout: &'a IndexLayout,
}

impl Translator<'_> {
    /// Appends `argument`, of the type of `condition`'s right side, to `key`. Returns false if that type has no
    /// encoding that is comparable with the column's.
    unsafe fn push_argument(&self, condition: &ScanKeyData, argument: Datum, key: &mut KeyBuilder) -> bool {
        let column_index = condition.sk_attno as usize - 1;
        let KeyColumn { codec, order, .. } = &self.layout.columns[column_index];
        let (column_type, argument_type) = (*(*self.index).rd_opcintype.add(column_index), condition.sk_subtype);
        if !codec.can_encode(argument) {
            return false;
        } else if argument_type == Oid::INVALID || argument_type == column_type {
            codec.encode(Some(argument), *order, key);
            return true;
        }
        let mut overflow = 0;
        let (codec, argument) = match (argument_type, column_type) {
            _ if matches!(codec, KeyCodec::Collated { .. }) => return false,
            (pg_sys::INT2OID, _) => (KeyCodec::Int16, argument),
            (pg_sys::INT4OID, _) => (KeyCodec::Int32, argument),
            (pg_sys::INT8OID, _) => (KeyCodec::Int64, argument),
            (pg_sys::FLOAT4OID, _) => (KeyCodec::Float32, argument),
            (pg_sys::FLOAT8OID, _) => (KeyCodec::Float64, argument),
            (pg_sys::TEXTOID, _) => (KeyCodec::Text { is_ordered: true }, argument),
            (pg_sys::NAMEOID, _) => (KeyCodec::Name { is_ordered: true }, argument),
            (pg_sys::DATEOID, pg_sys::TIMESTAMPOID) => {
                (KeyCodec::Int64, pg_sys::date2timestamp_opt_overflow(argument.value() as i32, &mut overflow).into())
            }
            (pg_sys::DATEOID, pg_sys::TIMESTAMPTZOID) => {
                (KeyCodec::Int64, pg_sys::date2timestamptz_opt_overflow(argument.value() as i32, &mut overflow).into())
            }
            (pg_sys::TIMESTAMPOID, pg_sys::TIMESTAMPTZOID) => {
                let time = pg_sys::timestamp2timestamptz_opt_overflow(argument.value() as i64, &mut overflow);
                (KeyCodec::Int64, time.into())
            }
            _ => return false,
        };
        if overflow == 0 {
            codec.encode(Some(argument), *order, key);
        }
        overflow == 0
    }

    unsafe fn encode_argument(&self, condition: &ScanKeyData, argument: Datum) -> Option<KeyBuilder> {
        let mut component = KeyBuilder::new();
        self.push_argument(condition, argument, &mut component).then_some(component)
    }

    /// Returns the components that satisfy `condition`, if it is an equality, `= ANY` or IS NULL.
    unsafe fn get_equal_components(&self, condition: &ScanKeyData, column: &KeyColumn) -> Option<Components> {
        if has_flag(condition, pg_sys::SK_SEARCHNULL) {
            let mut component = KeyBuilder::new();
            component.push_null(column.order);
            return Some(smallvec![component]);
        }
        if condition.sk_strategy != EQUAL || has_flag(condition, pg_sys::SK_ROW_HEADER) {
            return None;
        }
        if !has_flag(condition, pg_sys::SK_SEARCHARRAY) {
            return Some(smallvec![self.encode_argument(condition, condition.sk_argument)?]);
        }
        let mut components: Components = ffi::with_temporary_context(|| {
            ffi::with_array_elements(condition.sk_argument, |_, elements| {
                elements.flatten().map(|element| self.encode_argument(condition, element)).collect::<Option<_>>()
            })
        })?;
        components.sort_unstable_by(|left, right| left.as_bytes().cmp(right.as_bytes()));
        components.dedup_by(|left, right| left.as_bytes() == right.as_bytes());
        Some(components)
    }

    /// Encodes the leading members of a row comparison that continue the key in the same direction.
    unsafe fn encode_row_bound(&self, header: &ScanKeyData) -> Option<KeyBuilder> {
        let mut member = header.sk_argument.cast_mut_ptr::<ScanKeyData>();
        let columns = &self.layout.columns[header.sk_attno as usize - 1..];
        let mut bound = KeyBuilder::new();
        for (attribute_number, column) in (header.sk_attno..).zip(columns) {
            let is_usable = (*member).sk_attno == attribute_number
                && !has_flag(&*member, pg_sys::SK_ISNULL)
                && column.codec.is_ordered()
                && column.order.is_descending == columns[0].order.is_descending;
            if !is_usable
                || !self.push_argument(&*member, (*member).sk_argument, &mut bound)
                || has_flag(&*member, pg_sys::SK_ROW_END)
            {
                break;
            }
            member = member.add(1);
        }
        (!bound.as_bytes().is_empty()).then_some(bound)
    }

    /// Narrows `range`, which is relative to a prefix, by a condition on the next column. Returns whether every key
    /// in the range then satisfies the condition.
    unsafe fn narrow_range(&self, condition: &ScanKeyData, column: &KeyColumn, range: &mut KeyRange) -> bool {
        let mut apply_bound = |bound: &KeyBuilder, is_lower: bool, is_inclusive: bool| {
            let limit = if is_lower == is_inclusive { bound.to_bytes() } else { get_prefix_end(bound.as_bytes()) };
            if is_lower {
                range.start = limit.max(std::mem::take(&mut range.start));
            } else {
                range.end = limit.min(std::mem::take(&mut range.end));
            }
        };
        if has_flag(condition, pg_sys::SK_SEARCHNULL) {
            return false;
        }
        apply_bound(KeyBuilder::new().push_null(column.order), column.order.has_nulls_first, false);
        if has_flag(condition, pg_sys::SK_SEARCHNOTNULL) {
            return true;
        }
        if condition.sk_strategy == EQUAL || has_flag(condition, pg_sys::SK_SEARCHARRAY) || !column.codec.is_ordered() {
            return false;
        }
        let is_row = has_flag(condition, pg_sys::SK_ROW_HEADER);
        let bound = if is_row {
            self.encode_row_bound(condition)
        } else {
            self.encode_argument(condition, condition.sk_argument)
        };
        let Some(bound) = bound else { return false };
        let is_lower = matches!(condition.sk_strategy, LESS | LESS_OR_EQUAL) == column.order.is_descending;
        apply_bound(&bound, is_lower, is_row || !matches!(condition.sk_strategy, LESS | GREATER));
        !is_row
    }
}

fn append_components(prefixes: Components, components: Components) -> Components {
    if prefixes.len() == 1 && prefixes[0].as_bytes().is_empty() {
        return components;
    }
    let append = |prefix: &KeyBuilder, component: &KeyBuilder| {
        let mut key = prefix.clone();
        key.push_encoded(component.as_bytes());
        key
    };
    prefixes.iter().flat_map(|prefix| components.iter().map(move |component| append(prefix, component))).collect()
}

/// Returns whether `conditions` are one equality for each column, in order, that every argument can be encoded for.
pub unsafe fn is_point(index: Relation, layout: &IndexLayout, conditions: &[ScanKeyData]) -> bool {
    let is_equality = |(column_index, condition): (usize, &ScanKeyData)| {
        let types = [Oid::INVALID, pg_sys::INT2OID, pg_sys::INT4OID, pg_sys::INT8OID];
        condition.sk_attno as usize == column_index + 1
            && !matches!(layout.columns[column_index].codec, KeyCodec::Record(_))
            && condition.sk_strategy == EQUAL
            && condition.sk_flags as u32 & !pg_sys::SK_ISNULL == 0
            && (types.contains(&condition.sk_subtype)
                || condition.sk_subtype == *(*index).rd_opcintype.add(column_index))
    };
    conditions.len() == layout.columns.len() && conditions.iter().enumerate().all(is_equality)
}

/// Returns the key for `conditions` that satisfy `is_point`, or `None` if an argument is null.
pub unsafe fn encode_point(index: Relation, layout: &IndexLayout, conditions: &[ScanKeyData]) -> Option<Bytes> {
    let (translator, mut key) = (Translator { index, layout }, KeyBuilder::new());
    let push_condition = |condition: &ScanKeyData| {
        !has_flag(condition, pg_sys::SK_ISNULL) && translator.push_argument(condition, condition.sk_argument, &mut key)
    };
    conditions.iter().all(push_condition).then(|| key.to_bytes())
}

pub unsafe fn compute_bounds(index: Relation, layout: &IndexLayout, conditions: &[ScanKeyData]) -> Bounds {
    let compares_with_null = |condition: &ScanKeyData| {
        has_flag(condition, pg_sys::SK_ISNULL) && !has_flag(condition, pg_sys::SK_SEARCHNULL | pg_sys::SK_SEARCHNOTNULL)
    };
    if conditions.iter().any(compares_with_null) {
        return Bounds { keys: KeySet::default(), needs_recheck: false };
    }
    let translator = Translator { index, layout };
    let mut prefixes: Components = smallvec![KeyBuilder::new()];
    let (mut exact_count, mut has_null) = (0, false);
    for (attribute_number, column) in (1..).zip(&layout.columns) {
        let column_conditions = conditions.iter().filter(|condition| condition.sk_attno == attribute_number);
        let equality = column_conditions
            .clone()
            .filter_map(|condition| Some((condition, translator.get_equal_components(condition, column)?)))
            .min_by_key(|(_, components)| components.len())
            .filter(|(_, components)| {
                prefixes.len().min(components.len()) <= 1 || prefixes.len() * components.len() <= MAX_COMBINED_PREFIXES
            });
        let Some((condition, components)) = equality else {
            let mut range = KeyRange::ALL;
            if layout.has_reverse_entries && attribute_number == 1 {
                range.start = Bytes::from_static(&[REVERSE_ENTRY_PREFIX + 1]);
            }
            exact_count +=
                column_conditions.filter(|condition| translator.narrow_range(condition, column, &mut range)).count();
            let join = |prefix: &KeyBuilder, suffix: &[u8]| Bytes::from([prefix.as_bytes(), suffix].concat());
            let ranges = prefixes
                .iter()
                .map(|prefix| KeyRange { start: join(prefix, &range.start), end: join(prefix, &range.end) });
            return Bounds { keys: KeySet::from_ranges(ranges), needs_recheck: exact_count < conditions.len() };
        };
        exact_count += 1;
        has_null |= has_flag(condition, pg_sys::SK_SEARCHNULL);
        prefixes = append_components(prefixes, components);
    }
    let are_points =
        matches!(layout.kind, IndexKind::RowKey | IndexKind::Unique) && !(has_null && layout.are_nulls_distinct);
    let to_range = if are_points { KeyRange::for_key } else { KeyRange::for_prefix };
    let ranges = prefixes.iter().map(|prefix| to_range(prefix.as_bytes())).collect();
    Bounds { keys: KeySet { ranges, are_points }, needs_recheck: exact_count < conditions.len() }
}
