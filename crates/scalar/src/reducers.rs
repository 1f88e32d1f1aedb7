//! `sum`, `min` and `max` of the types for which Arrow's arithmetic or order is not PostgreSQL's.

use std::cmp::Ordering;

use arrow::array::ArrayRef;

use crate::float::{check_overflow, compare_floats};
use crate::interval::Interval;
use crate::kernel::{Builder, Output, Parse, Parsed, Push, Reader, readers};
use crate::numeric::Numeric;
use crate::text::lower_text;
use crate::{Result, Type};

/// Combines the values of each group into one of the same type, so partial results combine in the same way.
pub trait Reducer: Send + Sync {
    /// Ignores NULL.
    fn add_values(&mut self, values: &ArrayRef, group_indexes: &[usize], group_count: usize) -> Result<()>;
    /// Returns the results of the first `group_count` groups.
    fn get_results(&self, group_count: usize) -> Result<ArrayRef>;
    fn remove_groups(&mut self, group_count: usize);
    fn count_bytes(&self) -> usize;
}

enum Operation<Value> {
    Add(fn(Value, Value) -> Result<Value>),
    /// Keeps the current value if it compares with the next as given.
    Keep(Ordering, fn(&Value, &Value) -> Ordering),
}

struct TypedReducer<Input, Value> {
    value_type: Type,
    operation: Operation<Value>,
    states: Vec<Option<Value>>,
    /// An estimate of what a state holds on the heap.
    value_bytes: usize,
    read_value: fn(&Input, usize) -> Result<Value>,
}

impl<Input, Value> Reducer for TypedReducer<Input, Value>
where
    Input: Reader + Output<Builder: Push<Option<Value>>> + 'static,
    Value: Clone + Send + Sync,
{
    fn add_values(&mut self, values: &ArrayRef, group_indexes: &[usize], group_count: usize) -> Result<()> {
        self.states.resize(group_count, None);
        if let Some(texts) = arrow::array::AsArray::as_string_view_opt(values) {
            self.value_bytes = self.value_bytes.max(texts.total_buffer_bytes_used() / values.len().max(1));
        }
        let reader = Input::open_array(values);
        let nulls = values.nulls();
        for (index, &group_index) in group_indexes.iter().enumerate() {
            if nulls.is_some_and(|nulls| nulls.is_null(index)) {
                continue;
            }
            let value = (self.read_value)(&reader, index)?;
            let state = &mut self.states[group_index];
            *state = Some(match (state.take(), &self.operation) {
                (Some(sum), Operation::Add(add)) => add(sum, value)?,
                (Some(current), Operation::Keep(order, compare)) if compare(&current, &value) == *order => current,
                _ => value,
            });
        }
        Ok(())
    }

    fn get_results(&self, group_count: usize) -> Result<ArrayRef> {
        let mut builder = Input::Builder::with_row_capacity(group_count);
        for index in 0..group_count {
            builder.push_value(self.states.get(index).cloned().flatten())?;
        }
        Ok(builder.finish_array(self.value_type))
    }

    fn remove_groups(&mut self, group_count: usize) {
        self.states = self.states.split_off(group_count.min(self.states.len()));
    }

    fn count_bytes(&self) -> usize {
        self.states.capacity() * size_of::<Option<Value>>() + self.states.len() * self.value_bytes
    }
}

impl Parse for String {
    fn parse_text(text: &str) -> Result<Self> {
        Ok(text.to_owned())
    }
}

/// Returns `None` unless `name` is `sum`, `min` or `max`, and `value_type` needs its own implementation of it.
pub fn create_reducer(name: &str, value_type: Type) -> Option<Box<dyn Reducer>> {
    macro_rules! build_reducer {
        ($reader:ty, $value:ty, $compare:expr $(, $add:expr)?) => {{
            let operation: Operation<$value> = match name {
                $("sum" => Operation::Add($add),)?
                "min" => Operation::Keep(Ordering::Less, $compare),
                "max" => Operation::Keep(Ordering::Greater, $compare),
                _ => return None,
            };
            let read_value = |reader: &$reader, index| reader.read_value(index);
            Box::new(TypedReducer { value_type, operation, states: Vec::new(), value_bytes: 0, read_value })
        }};
    }
    Some(match value_type {
        Type::Float4 => build_reducer!(
            readers::Float4,
            f32,
            |&left, &right| compare_floats(left.into(), right.into()),
            |left, right| check_overflow(left + right, left, right)
        ),
        Type::Float8 => {
            build_reducer!(readers::Float8, f64, |&left, &right| compare_floats(left, right), |left, right| {
                check_overflow(left + right, left, right)
            })
        }
        Type::Numeric(_) => {
            build_reducer!(readers::Numeric, Numeric, Numeric::compare_with, |left, right| Ok(left.add_value(right)))
        }
        Type::Interval => build_reducer!(
            readers::Interval,
            Interval,
            |left, right| left.count_microseconds().cmp(&right.count_microseconds()),
            Interval::add_value
        ),
        Type::Char => build_reducer!(Parsed<String>, String, |left, right| left
            .trim_end_matches(' ')
            .cmp(right.trim_end_matches(' '))),
        Type::Citext => build_reducer!(Parsed<String>, String, |left, right| lower_text(left).cmp(&lower_text(right))),
        _ => return None,
    })
}
