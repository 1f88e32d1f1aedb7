//! Turns a function of values into a function of arrays.

use std::borrow::Cow;
use std::fmt::Write;
use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, BinaryViewBuilder, BooleanBuilder, FixedSizeBinaryBuilder, NullBufferBuilder,
    PrimitiveArray, StringViewArray, StringViewBuilder,
};
use arrow::buffer::NullBuffer;
use arrow::datatypes::{ArrowPrimitiveType, BinaryViewType, ByteViewType, IntervalMonthDayNanoType, StringViewType};

use crate::interval::Interval;
use crate::numeric::Numeric;
use crate::text_budget::TextReservation;
use crate::{Result, Type, bail};

/// The most text that one function call produces for one batch of rows.
pub(crate) const MAX_OUTPUT_BYTES: usize = 512 << 20;

pub struct Call<'a> {
    /// Each has `row_count` values, or one value that stands for every row.
    pub arguments: &'a [ArrayRef],
    pub row_count: usize,
    pub result_type: Type,
}

impl Call<'_> {
    /// Returns the rows in which every argument has a value.
    pub(crate) fn intersect_validity(&self) -> Option<NullBuffer> {
        let arguments = self.arguments.iter().filter(|argument| argument.null_count() > 0);
        arguments.fold(None, |nulls, argument| match argument.len() {
            1 => Some(NullBuffer::new_null(self.row_count)),
            _ => NullBuffer::union(nulls.as_ref(), argument.nulls()),
        })
    }
}

/// One overload of a function or operator.
#[derive(Debug)]
pub struct Function {
    /// A name that starts with `$` cannot be called from SQL.
    pub names: &'static [&'static str],
    pub parameter_types: &'static [Type],
    pub result_type: Type,
    /// `None` for an overload of PostgreSQL that is listed so that resolution does not choose another in its place.
    pub kernel: Option<fn(&Call) -> Result<ArrayRef>>,
}

/// Defines `FUNCTIONS` from lines of the form `"name"(parameter: Reader) -> Reader = expression;`. The functions are
/// strict: a NULL argument gives NULL.
macro_rules! define_functions {
    ($($($name:literal)|+ ($($parameter:ident: $reader:ident),+) -> $result:ident $(= $body:expr)?;)+) => {
        pub(super) const FUNCTIONS: &[$crate::Function] = {
            use $crate::kernel::{Builder as _, Output, Reader, readers};
            &[$($crate::Function {
                names: &[$($name),+],
                parameter_types: &[$(<readers::$reader as Reader>::TYPE),+],
                result_type: <readers::$result as Reader>::TYPE,
                kernel: define_functions!(@kernel ($($parameter: $reader),+) $result $($body)?),
            }),+]
        };
    };
    (@kernel $parameters:tt $result:ident) => { None };
    (@kernel ($($parameter:ident: $reader:ident),+) $result:ident $body:expr) => {
        Some(|call| {
            let [$($parameter),+] = call.arguments else { panic!("a call has {} arguments", call.arguments.len()) };
            $(let $parameter = (readers::$reader::open_array($parameter), $parameter.len().saturating_sub(1));)+
            let validity = call.intersect_validity();
            let mut builder = <readers::$result as Output>::Builder::with_row_capacity(call.row_count);
            for index in 0..call.row_count {
                if validity.as_ref().is_some_and(|validity| validity.is_null(index)) {
                    builder.push_null();
                    continue;
                }
                $(let $parameter = $parameter.0.read_value(index.min($parameter.1))?;)+
                $crate::kernel::Push::push_value(&mut builder, $body)?;
            }
            Ok(builder.finish_array(call.result_type))
        })
    };
}
pub(crate) use define_functions;

pub(crate) trait Reader {
    const TYPE: Type;
    type Value<'a>
    where
        Self: 'a;

    fn open_array(array: &ArrayRef) -> Self;
    fn read_value(&self, index: usize) -> Result<Self::Value<'_>>;
}

pub(crate) trait Output {
    type Builder: Builder;
}

pub(crate) trait Builder {
    fn with_row_capacity(row_count: usize) -> Self;
    fn push_null(&mut self);
    fn finish_array(self, result_type: Type) -> ArrayRef;
}

pub(crate) trait Push<Value> {
    fn push_value(&mut self, value: Value) -> Result<()>;
}

/// A value that is passed as text.
pub(crate) trait Parse: Clone {
    const TYPE: Type = Type::Text;

    fn parse_text(text: &str) -> Result<Self>;
}

/// Parses a constant argument once for the batch.
pub(crate) struct Parsed<Value> {
    texts: StringViewArray,
    constant: Option<Result<Value>>,
}

impl<Value: Parse + 'static> Reader for Parsed<Value> {
    const TYPE: Type = Value::TYPE;
    type Value<'a> = Value;

    fn open_array(array: &ArrayRef) -> Self {
        let texts = array.as_string_view().clone();
        Self { constant: (texts.len() == 1).then(|| Value::parse_text(texts.value(0))), texts }
    }

    #[inline]
    fn read_value(&self, index: usize) -> Result<Value> {
        match &self.constant {
            Some(Ok(constant)) => Ok(constant.clone()),
            _ => Value::parse_text(self.texts.value(index)),
        }
    }
}

pub(crate) mod readers {
    use arrow::array::{BinaryViewArray, BooleanArray, FixedSizeBinaryArray};
    use arrow::datatypes::*;

    use super::*;

    macro_rules! define_reader {
        ($name:ident, $sql_type:expr, $array:ty, $value:ty, $builder:ty) => {
            pub(crate) struct $name($array);

            impl Reader for $name {
                const TYPE: Type = $sql_type;
                type Value<'a> = $value;

                fn open_array(array: &ArrayRef) -> Self {
                    Self(array.as_any().downcast_ref::<$array>().expect("an argument has its parameter's type").clone())
                }

                #[inline]
                fn read_value(&self, index: usize) -> Result<Self::Value<'_>> {
                    Ok(self.0.value(index).into())
                }
            }

            impl Output for $name {
                type Builder = $builder;
            }
        };
        ($name:ident, $arrow_type:ty, $value:ty) => {
            define_reader!($name, Type::$name, PrimitiveArray<$arrow_type>, $value, PrimitiveBuilder<$arrow_type>);
        };
        ($name:ident) => {
            define_reader!($name, Type::$name, StringViewArray, &'a str, TextBuilder);
        };
    }

    define_reader!(Bool, Type::Bool, BooleanArray, bool, BooleanBuilder);
    define_reader!(Bytea, Type::Bytea, BinaryViewArray, &'a [u8], BinaryViewBuilder);
    define_reader!(Uuid, Type::Uuid, FixedSizeBinaryArray, &'a [u8], FixedSizeBinaryBuilder);
    define_reader!(Int2, Int32Type, i32);
    define_reader!(Int4, Int32Type, i32);
    define_reader!(Int8, Int64Type, i64);
    define_reader!(Float4, Float32Type, f32);
    define_reader!(Float8, Float64Type, f64);
    define_reader!(Money, Decimal128Type, i128);
    define_reader!(Date, Date32Type, i32);
    define_reader!(Time, Time64MicrosecondType, i64);
    define_reader!(Timestamp, TimestampMicrosecondType, i64);
    define_reader!(TimestampTz, TimestampMicrosecondType, i64);
    define_reader!(Interval, IntervalMonthDayNanoType, crate::interval::Interval);
    define_reader!(Text);
    define_reader!(Char);
    define_reader!(Citext);
    define_reader!(Json);
    define_reader!(Jsonb);

    /// The unscaled integer of any `Type::Decimal`. The caller accounts for the scale.
    pub(crate) type Mantissa = Money;
    pub(crate) type Numeric = Parsed<crate::numeric::Numeric>;
    pub(crate) type Unit = Parsed<crate::calendar::Unit>;
    pub(crate) type Zone = Parsed<crate::time_zone::Zone>;
    pub(crate) type SessionZone = Parsed<crate::time_zone::SessionZone>;
    pub(crate) type Pattern = Parsed<crate::pattern::Pattern>;
    pub(crate) type DateTimeTemplate = Parsed<crate::datetime_template::DateTimeTemplate>;
    pub(crate) type NumberTemplate = Parsed<crate::number_template::NumberTemplate>;
    pub(crate) type JsonTree = Parsed<crate::json::JsonTree>;

    impl<Value> Output for Parsed<Value> {
        type Builder = TextBuilder;
    }
}

/// Unlike Arrow's builder, it does no work for validity until a value is NULL.
pub(crate) struct PrimitiveBuilder<ArrowType: ArrowPrimitiveType> {
    values: Vec<ArrowType::Native>,
    /// Ends at the last NULL.
    validity: NullBufferBuilder,
}

impl<ArrowType: ArrowPrimitiveType> Builder for PrimitiveBuilder<ArrowType> {
    #[inline]
    fn with_row_capacity(row_count: usize) -> Self {
        Self { values: Vec::with_capacity(row_count), validity: NullBufferBuilder::new(row_count) }
    }

    #[inline]
    fn push_null(&mut self) {
        self.validity.append_n_non_nulls(self.values.len() - self.validity.len());
        self.validity.append_null();
        self.values.push(Default::default());
    }

    fn finish_array(mut self, result_type: Type) -> ArrayRef {
        self.validity.append_n_non_nulls(self.values.len() - self.validity.len());
        let array = PrimitiveArray::<ArrowType>::new(self.values.into(), self.validity.finish());
        Arc::new(array.with_data_type(result_type.to_arrow_type()))
    }
}

/// Counts a string that is not inline once for each row that refers to it.
pub fn count_string_bytes(array: &ArrayRef) -> usize {
    fn count_view_bytes<T: ByteViewType>(array: &ArrayRef) -> usize {
        let views = array.as_byte_view_opt::<T>().filter(|views| !views.data_buffers().is_empty());
        views.map_or(0, |views| views.total_buffer_bytes_used())
    }
    let offsets = array.as_string_opt::<i64>().map(|texts| texts.value_offsets());
    match offsets.or(array.as_binary_opt::<i64>().map(|values| values.value_offsets())) {
        Some(offsets) => (offsets[array.len()] - offsets[0]) as usize,
        None => count_view_bytes::<StringViewType>(array) + count_view_bytes::<BinaryViewType>(array),
    }
}

macro_rules! implement_builder {
    ($builder:ty, |$row_count:ident| $create:expr $(, $field:ident)?) => {
        impl Builder for $builder {
            fn with_row_capacity($row_count: usize) -> Self {
                $create
            }

            fn push_null(&mut self) {
                self$(.$field)?.append_null();
            }

            fn finish_array(mut self, _: Type) -> ArrayRef {
                Arc::new(self$(.$field)?.finish())
            }
        }
    };
}

pub(crate) struct TextBuilder {
    values: StringViewBuilder,
    byte_count: usize,
    reservation: TextReservation,
    buffer: String,
}

impl TextBuilder {
    fn push_text(&mut self, text: &str) -> Result<()> {
        self.byte_count += text.len();
        self.reservation.grow_to(self.byte_count)?;
        check_output_size(self.byte_count)?;
        self.values.append_value(text);
        Ok(())
    }

    fn push_numeric(&mut self, value: &Numeric) -> Result<()> {
        let mut buffer = std::mem::take(&mut self.buffer);
        buffer.clear();
        write!(buffer, "{value}").expect("writing to a string succeeds");
        self.push_text(&buffer)?;
        self.buffer = buffer;
        Ok(())
    }
}

pub(crate) fn check_output_size(byte_count: usize) -> Result<()> {
    if byte_count > MAX_OUTPUT_BYTES {
        bail!(LimitExceeded, "a function produces more than {MAX_OUTPUT_BYTES} bytes for one batch of rows");
    }
    Ok(())
}

implement_builder!(BooleanBuilder, |row_count| Self::with_capacity(row_count));
implement_builder!(BinaryViewBuilder, |row_count| Self::with_capacity(row_count));
implement_builder!(FixedSizeBinaryBuilder, |row_count| Self::with_capacity(row_count, 16));
implement_builder!(
    TextBuilder,
    |row_count| Self {
        values: StringViewBuilder::with_capacity(row_count),
        byte_count: 0,
        reservation: Default::default(),
        buffer: String::new()
    },
    values
);

/// Lets a function return `$value`, or an `Option` of it for NULL.
macro_rules! implement_push {
    ([$($generics:tt)*] $builder:ty, |$this:ident, $name:ident: $value:ty| $push:expr) => {
        impl<$($generics)*> Push<$value> for $builder {
            #[inline]
            fn push_value(&mut self, $name: $value) -> Result<()> {
                let $this = self;
                $push;
                Ok(())
            }
        }

        impl<$($generics)*> Push<Option<$value>> for $builder {
            #[inline]
            fn push_value(&mut self, value: Option<$value>) -> Result<()> {
                match value {
                    Some(value) => self.push_value(value)?,
                    None => self.push_null(),
                }
                Ok(())
            }
        }
    };
    ($($native:ty),+) => {$(
        implement_push!([T: ArrowPrimitiveType<Native = $native>] PrimitiveBuilder<T>, |builder, value: $native| {
            builder.values.push(value)
        });
    )+};
}

implement_push!(i32, i64, i128, f32, f64);
implement_push!([] PrimitiveBuilder<IntervalMonthDayNanoType>, |builder, value: Interval| {
    builder.values.push(value.into())
});
implement_push!([] BooleanBuilder, |builder, value: bool| builder.append_value(value));
implement_push!([] BinaryViewBuilder, |builder, value: Vec<u8>| builder.append_value(value));
implement_push!([] FixedSizeBinaryBuilder, |builder, value: [u8; 16]| {
    builder.append_value(value).expect("16 bytes fit")
});
implement_push!([] TextBuilder, |builder, value: &str| builder.push_text(value)?);
implement_push!([] TextBuilder, |builder, value: String| builder.push_text(&value)?);
implement_push!([] TextBuilder, |builder, value: Cow<'_, str>| builder.push_text(&value)?);
implement_push!([] TextBuilder, |builder, value: Numeric| builder.push_numeric(&value)?);
