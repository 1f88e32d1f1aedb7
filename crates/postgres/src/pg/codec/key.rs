//! Maps indexed values to key components that have the equality of their operator class, and its order if possible.
//!
//! An operator class is recognized by its comparison function, which defines both.

use std::ffi::CStr;

use pgrx::pg_sys::{self, Datum, Oid};
use waterline_types::{KeyBuilder, SortOrder};

use super::numeric::Numeric;
use crate::pg::ffi;

const MICROSECONDS_PER_SECOND: i64 = 1_000_000;
const MICROSECONDS_PER_DAY: i128 = 86_400_000_000;
const ASCENDING: SortOrder = SortOrder::ASCENDING;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum KeyCodec {
    UInt8,
    Int16,
    Int32,
    UInt32,
    Int64,
    UInt64,
    Float32,
    Float64,
    Numeric,
    /// By OID: labels can be renamed, and their order can be renumbered.
    Enum,
    Text {
        is_ordered: bool,
    },
    PaddedText {
        is_ordered: bool,
    },
    Name {
        is_ordered: bool,
    },
    /// Text under an ICU collation, by its sort key.
    Collated {
        collation: Oid,
        is_padded: bool,
    },
    FixedBytes(usize),
    BitString,
    Interval,
    TimeWithZone,
    Network,
    Jsonb,
    /// The `citext` extension's type.
    CaseInsensitiveText {
        is_ordered: bool,
    },
    /// The type, the collation and the codec of each attribute that is not dropped.
    Record(Vec<(Oid, Oid, KeyCodec)>),
    Array(Box<KeyCodec>),
    Range(Box<KeyCodec>),
}

/// The leading fields of `pg_locale_struct`.
#[repr(C)]
struct Locale {
    provider: u8,
    is_deterministic: bool,
    sorts_as_bytes: bool,
    has_c_character_classes: bool,
    is_default: bool,
    methods: *const std::ffi::c_void,
    /// Valid only for the built-in provider.
    builtin_name: *const std::ffi::c_char,
}

unsafe extern "C-unwind" {
    fn pg_newlocale_from_collation(collation: Oid) -> *const Locale;
    fn pg_strnxfrm(output: *mut u8, capacity: usize, text: *const u8, length: isize, locale: *const Locale) -> usize;
}

unsafe fn get_locale<'a>(collation: Oid) -> &'a Locale {
    &*ffi::call_guarded!(pg_newlocale_from_collation(collation))
}

pub unsafe fn is_builtin_c_utf8(collation: Oid) -> bool {
    let locale = get_locale(collation);
    locale.provider == pg_sys::COLLPROVIDER_BUILTIN && std::ffi::CStr::from_ptr(locale.builtin_name) == c"C.UTF-8"
}

/// Returns whether `collation` sorts as bytes, or `None` if even its equality is not that of bytes.
pub unsafe fn get_collation_order(collation: Oid) -> Option<bool> {
    let locale = get_locale(collation);
    locale.is_deterministic.then_some(locale.sorts_as_bytes)
}

impl KeyCodec {
    /// Returns `None` if no encoding has the equality of `comparison_function` on `type_oid`.
    pub unsafe fn new(comparison_function: Oid, type_oid: Oid, collation: Oid) -> Option<Self> {
        Some(match comparison_function.to_u32() {
            pg_sys::F_BTBOOLCMP | pg_sys::F_BTCHARCMP => Self::UInt8,
            pg_sys::F_BTINT2CMP => Self::Int16,
            pg_sys::F_BTINT4CMP | pg_sys::F_DATE_CMP => Self::Int32,
            pg_sys::F_BTOIDCMP => Self::UInt32,
            pg_sys::F_BTINT8CMP
            | pg_sys::F_TIME_CMP
            | pg_sys::F_TIMESTAMP_CMP
            | pg_sys::F_TIMESTAMPTZ_CMP
            | pg_sys::F_CASH_CMP => Self::Int64,
            pg_sys::F_PG_LSN_CMP | pg_sys::F_XID8CMP => Self::UInt64,
            pg_sys::F_BTFLOAT4CMP => Self::Float32,
            pg_sys::F_BTFLOAT8CMP => Self::Float64,
            pg_sys::F_NUMERIC_CMP => Self::Numeric,
            pg_sys::F_ENUM_CMP => Self::Enum,
            pg_sys::F_BYTEACMP
            | pg_sys::F_BTTEXT_PATTERN_CMP
            | pg_sys::F_GIN_COMPARE_JSONB
            | pg_sys::F_GIN_CMP_TSLEXEME => Self::Text { is_ordered: true },
            function @ (pg_sys::F_BTTEXTCMP | pg_sys::F_BPCHARCMP)
                if get_locale(collation).provider == pg_sys::COLLPROVIDER_ICU =>
            {
                Self::Collated { collation, is_padded: function == pg_sys::F_BPCHARCMP }
            }
            pg_sys::F_BTTEXTCMP => Self::Text { is_ordered: get_collation_order(collation)? },
            pg_sys::F_BTBPCHAR_PATTERN_CMP => Self::PaddedText { is_ordered: true },
            pg_sys::F_BPCHARCMP => Self::PaddedText { is_ordered: get_collation_order(collation)? },
            pg_sys::F_BTNAMECMP => Self::Name { is_ordered: get_collation_order(collation)? },
            pg_sys::F_UUID_CMP => Self::FixedBytes(16),
            pg_sys::F_MACADDR_CMP => Self::FixedBytes(6),
            pg_sys::F_MACADDR8_CMP => Self::FixedBytes(8),
            pg_sys::F_BITCMP | pg_sys::F_VARBITCMP => Self::BitString,
            pg_sys::F_INTERVAL_CMP => Self::Interval,
            pg_sys::F_TIMETZ_CMP => Self::TimeWithZone,
            pg_sys::F_NETWORK_CMP => Self::Network,
            pg_sys::F_JSONB_CMP => Self::Jsonb,
            pg_sys::F_BTARRAYCMP => {
                Self::Array(Box::new(Self::for_default_class(pg_sys::get_base_element_type(type_oid), collation)?))
            }
            pg_sys::F_BTRECORDCMP => {
                let descriptor = pg_sys::lookup_rowtype_tupdesc_copy(pg_sys::getBaseType(type_oid), -1);
                let fields = ffi::get_attributes(descriptor).iter().filter(|field| !field.attisdropped).map(|field| {
                    let codec = Self::for_default_class(field.atttypid, field.attcollation)?;
                    Some((field.atttypid, field.attcollation, codec))
                });
                Self::Record(fields.collect::<Option<_>>()?)
            }
            pg_sys::F_RANGE_CMP => {
                let range = &*get_range_type(pg_sys::getBaseType(type_oid));
                let bound_type = (*range.rngelemtype).type_id;
                Self::Range(Box::new(Self::new(range.rng_cmp_proc_finfo.fn_oid, bound_type, range.rng_collation)?))
            }
            _ => match CStr::from_ptr(pg_sys::get_func_name(comparison_function)).to_bytes() {
                b"citext_cmp" => Self::CaseInsensitiveText { is_ordered: get_collation_order(collation)? },
                b"gin_numeric_cmp" => Self::Numeric,
                b"gin_enum_cmp" => Self::Enum,
                _ => return None,
            },
        })
    }

    pub unsafe fn for_default_class(type_oid: Oid, collation: Oid) -> Option<Self> {
        let function = (*pg_sys::lookup_type_cache(type_oid, pg_sys::TYPECACHE_CMP_PROC as i32)).cmp_proc;
        (function != Oid::INVALID).then(|| Self::new(function, type_oid, collation))?
    }

    /// Returns whether keys sort as the operator class does. Otherwise the index serves only equality.
    pub fn is_ordered(&self) -> bool {
        match self {
            Self::Text { is_ordered }
            | Self::PaddedText { is_ordered }
            | Self::Name { is_ordered }
            | Self::CaseInsensitiveText { is_ordered } => *is_ordered,
            Self::Record(fields) => fields.iter().all(|(.., codec)| codec.is_ordered()),
            Self::Enum | Self::Jsonb => false,
            Self::Array(inner) | Self::Range(inner) => inner.is_ordered(),
            _ => true,
        }
    }

    /// Returns whether `datum`, a value of the operator class's input type, has an encoding. The input type of a
    /// composite column is `record`, so a row with any attributes can be compared with it.
    pub unsafe fn can_encode(&self, datum: Datum) -> bool {
        let Self::Record(fields) = self else { return true };
        ffi::with_temporary_context(|| {
            iter_record_attributes(pg_sys::pg_detoast_datum(datum.cast_mut_ptr()).cast())
                .map(|attribute| (attribute.atttypid, attribute.attcollation))
                .eq(fields.iter().map(|&(type_oid, collation, _)| (type_oid, collation)))
        })
    }

    /// Appends one component to `key`. `None` is null.
    #[inline]
    pub unsafe fn encode(&self, datum: Option<Datum>, order: SortOrder, key: &mut KeyBuilder) {
        let Some(datum) = datum else {
            key.push_null(order);
            return;
        };
        let bits = datum.value();
        match self {
            Self::UInt8 => key.push_int((bits as u8).into(), order),
            Self::Int16 => key.push_int((bits as i16).into(), order),
            Self::Int32 => key.push_int((bits as i32).into(), order),
            Self::UInt32 | Self::Enum => key.push_int((bits as u32).into(), order),
            Self::Int64 => key.push_int(bits as i64, order),
            Self::UInt64 => key.push_int(bits as i64 ^ i64::MIN, order),
            Self::Float32 => key.push_int(get_float_rank(f32::from_bits(bits as u32).into()), order),
            Self::Float64 => key.push_int(get_float_rank(f64::from_bits(bits as u64)), order),
            Self::Text { .. } => key.push_bytes(ffi::get_varlena_bytes(datum), order),
            Self::PaddedText { .. } => key.push_bytes(trim_padding(ffi::get_varlena_bytes(datum)), order),
            Self::Name { .. } => key.push_bytes(CStr::from_ptr(datum.cast_mut_ptr()).to_bytes(), order),
            Self::FixedBytes(length) => key.push_bytes(ffi::get_fixed_bytes(datum, *length), order),
            _ => key.push_bytes(self.encode_fields(datum).as_bytes(), order),
        };
    }

    /// Encodes a value that compares as a sequence of fields.
    unsafe fn encode_fields(&self, datum: Datum) -> KeyBuilder {
        let mut fields = KeyBuilder::new();
        match self {
            Self::Numeric => push_numeric(datum, &mut fields),
            Self::Collated { collation, is_padded } => {
                let text = ffi::get_varlena_bytes(datum);
                push_sort_key(if *is_padded { trim_padding(text) } else { text }, get_locale(*collation), &mut fields);
            }
            Self::BitString => {
                let (bit_count, bits) =
                    ffi::get_varlena_bytes(datum).split_first_chunk().expect("a length precedes bits");
                fields.push_bytes(bits, ASCENDING).push_int(i32::from_ne_bytes(*bit_count).into(), ASCENDING);
            }
            Self::Interval => {
                let interval = &*datum.cast_mut_ptr::<pg_sys::Interval>();
                let days = i128::from(interval.month) * 30 + i128::from(interval.day);
                let span = days * MICROSECONDS_PER_DAY + i128::from(interval.time);
                fields.push_int((span >> 62) as i64, ASCENDING).push_int(span as i64 & ((1 << 62) - 1), ASCENDING);
            }
            Self::TimeWithZone => {
                let time = &*datum.cast_mut_ptr::<pg_sys::TimeTzADT>();
                let zone = i64::from(time.zone);
                fields.push_int(time.time + zone * MICROSECONDS_PER_SECOND, ASCENDING).push_int(zone, ASCENDING);
            }
            Self::Network => push_network(ffi::get_varlena_bytes(datum), &mut fields),
            Self::CaseInsensitiveText { .. } => ffi::with_temporary_context(|| {
                let lower_case =
                    pg_sys::OidFunctionCall1Coll(pg_sys::F_LOWER_TEXT.into(), pg_sys::DEFAULT_COLLATION_OID, datum);
                fields.push_encoded(ffi::get_varlena_bytes(lower_case));
            }),
            Self::Record(field_codecs) => ffi::with_temporary_context(|| push_record(field_codecs, datum, &mut fields)),
            Self::Jsonb => ffi::with_temporary_context(|| push_jsonb(datum, &mut fields)),
            Self::Array(element_codec) => ffi::with_temporary_context(|| push_array(element_codec, datum, &mut fields)),
            Self::Range(bound_codec) => ffi::with_temporary_context(|| push_range(bound_codec, datum, &mut fields)),
            _ => unreachable!("{self:?} is a single field"),
        }
        fields
    }
}

fn trim_padding(text: &[u8]) -> &[u8] {
    &text[..text.iter().rposition(|&byte| byte != b' ').map_or(0, |last| last + 1)]
}

/// A deterministic collation orders texts with equal sort keys by their bytes.
unsafe fn push_sort_key(text: &[u8], locale: &Locale, fields: &mut KeyBuilder) {
    let transform = |output: &mut [u8]| {
        ffi::call_guarded!(pg_strnxfrm(output.as_mut_ptr(), output.len(), text.as_ptr(), text.len() as isize, locale))
    };
    let mut sort_key = vec![0; 2 * text.len() + 16];
    let length = transform(&mut sort_key);
    if length >= sort_key.len() {
        sort_key.resize(length + 1, 0);
        transform(&mut sort_key);
    }
    fields.push_bytes(&sort_key[..length], ASCENDING);
    if locale.is_deterministic {
        fields.push_encoded(text);
    }
}

/// All NaNs are equal and above infinity, and the two zeros are equal.
fn get_float_rank(value: f64) -> i64 {
    let magnitude = value.abs().to_bits() as i64;
    match value {
        _ if value.is_nan() => i64::MAX,
        ..0.0 => -magnitude,
        _ => magnitude,
    }
}

unsafe fn push_numeric(datum: Datum, fields: &mut KeyBuilder) {
    let mut bytes = Vec::new();
    Numeric::parse(ffi::get_varlena_bytes(datum)).append_key(&mut bytes);
    fields.push_encoded(&bytes);
}

/// Addresses compare by family, then by the bits of the network, of which a prefix comes first, then as a whole.
fn push_network(payload: &[u8], fields: &mut KeyBuilder) {
    const IPV4_FAMILY: u8 = 2;
    let (family, mask_length) = (payload[0], usize::from(payload[1]));
    let address = &payload[2..if family == IPV4_FAMILY { 6 } else { 18 }];
    let network_bits: Vec<u8> = (0..mask_length).map(|bit| b'0' + (address[bit / 8] >> (7 - bit % 8) & 1)).collect();
    fields.push_int(family.into(), ASCENDING).push_bytes(&network_bits, ASCENDING).push_encoded(address);
}

/// Object keys are stored in a canonical order, so equal documents have equal token sequences.
unsafe fn push_jsonb(datum: Datum, fields: &mut KeyBuilder) {
    use pg_sys::JsonbIteratorToken::{WJB_DONE, WJB_END_ARRAY, WJB_END_OBJECT};
    let document = pg_sys::pg_detoast_datum(datum.cast_mut_ptr()).cast::<pg_sys::Jsonb>();
    let mut iterator = pg_sys::JsonbIteratorInit(&raw mut (*document).root);
    let mut value = pg_sys::JsonbValue::default();
    loop {
        match pg_sys::JsonbIteratorNext(&mut iterator, &mut value, false) {
            WJB_DONE => return,
            WJB_END_ARRAY | WJB_END_OBJECT => fields.push_null(ASCENDING),
            _ => match (value.type_, fields.push_int(value.type_.into(), ASCENDING)) {
                (pg_sys::jbvType::jbvString, fields) => {
                    let text = value.val.string;
                    fields.push_bytes(std::slice::from_raw_parts(text.val.cast(), text.len as usize), ASCENDING)
                }
                (pg_sys::jbvType::jbvNumeric, fields) => {
                    push_numeric(value.val.numeric.into(), fields);
                    fields
                }
                (pg_sys::jbvType::jbvBool, fields) => fields.push_int(value.val.boolean.into(), ASCENDING),
                (pg_sys::jbvType::jbvArray, fields) => fields.push_int(value.val.array.rawScalar.into(), ASCENDING),
                (_, fields) => fields,
            },
        };
    }
}

/// Arrays compare by elements, of which a prefix comes first, then by dimensions and lower bounds.
unsafe fn push_array(element_codec: &KeyCodec, datum: Datum, fields: &mut KeyBuilder) {
    ffi::with_array_elements(datum, |array, elements| {
        elements.for_each(|element| element_codec.encode(element, ASCENDING, fields));
        let dimension_count = (*array).ndim;
        fields.push_encoded(&[0]).push_int(dimension_count.into(), ASCENDING);
        for &length_or_bound in std::slice::from_raw_parts(array.add(1).cast::<i32>(), 2 * dimension_count as usize) {
            fields.push_int(length_or_bound.into(), ASCENDING);
        }
    });
}

/// Returns the attributes of `record`'s own row type that are not dropped.
unsafe fn iter_record_attributes<'a>(
    record: pg_sys::HeapTupleHeader,
) -> impl Iterator<Item = &'a pg_sys::FormData_pg_attribute> {
    let pg_sys::DatumTupleFields { datum_typeid, datum_typmod, .. } = (*record).t_choice.t_datum;
    let descriptor = pg_sys::lookup_rowtype_tupdesc_copy(datum_typeid, datum_typmod);
    ffi::get_attributes(descriptor).iter().filter(|attribute| !attribute.attisdropped)
}

unsafe fn push_record(field_codecs: &[(Oid, Oid, KeyCodec)], datum: Datum, fields: &mut KeyBuilder) {
    let record = pg_sys::pg_detoast_datum(datum.cast_mut_ptr()).cast();
    for (attribute, (.., codec)) in iter_record_attributes(record).zip(field_codecs) {
        let mut is_null = false;
        let value = pg_sys::GetAttributeByNum(record, attribute.attnum, &mut is_null);
        codec.encode((!is_null).then_some(value), ASCENDING, fields);
    }
}

unsafe fn get_range_type(type_oid: Oid) -> *mut pg_sys::TypeCacheEntry {
    pg_sys::lookup_type_cache(type_oid, pg_sys::TYPECACHE_RANGE_INFO as i32)
}

/// The empty range comes first. Others compare by lower bound, then by upper bound.
unsafe fn push_range(bound_codec: &KeyCodec, datum: Datum, fields: &mut KeyBuilder) {
    let range = pg_sys::pg_detoast_datum(datum.cast_mut_ptr()).cast::<pg_sys::RangeType>();
    let (mut lower, mut upper, mut is_empty) = (pg_sys::RangeBound::default(), pg_sys::RangeBound::default(), false);
    pg_sys::range_deserialize(get_range_type((*range).rangetypid), range, &mut lower, &mut upper, &mut is_empty);
    if is_empty {
        return;
    }
    for bound in [lower, upper] {
        let order = SortOrder { is_descending: false, has_nulls_first: bound.lower };
        bound_codec.encode((!bound.infinite).then_some(bound.val), order, fields);
        fields.push_int((!bound.infinite && bound.inclusive != bound.lower).into(), ASCENDING);
    }
}
