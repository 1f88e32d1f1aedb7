//! The accumulators of window frames whose start moves, for the reducers of `waterline_scalar`.

use std::sync::{Arc, OnceLock};

use arrow::array::{Array, ArrayRef};
use datafusion::error::Result;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryPool, MemoryReservation};
use datafusion::logical_expr::Accumulator;
use datafusion::scalar::ScalarValue;
use waterline_scalar::sql_error;

use super::udf::{ReducerState, Reduction};
use crate::guard::compact_array;
use crate::status::wrap_error;

/// A sum of floats is computed anew for each frame, as in PostgreSQL.
const MAX_FLOAT_FRAME_ROW_COUNT: usize = 1000;
/// An array of one value can hold kilobytes of buffers, so this many are copied into one.
const ARRAYS_PER_CHUNK: usize = 64;
/// Of a chunk's array and buffer headers, beyond what Arrow reports.
const CHUNK_OVERHEAD_BYTES: usize = 256;

/// DataFusion gives an accumulator no access to the pool of its statement, and does not count a window's accumulators.
static MEMORY_POOL: OnceLock<Arc<dyn MemoryPool>> = OnceLock::new();

pub fn set_frame_memory_pool(pool: Arc<dyn MemoryPool>) {
    MEMORY_POOL.get_or_init(|| pool);
}

fn concatenate_arrays<'a>(arrays: impl IntoIterator<Item = &'a ArrayRef>) -> Result<ArrayRef> {
    Ok(arrow::compute::concat(&arrays.into_iter().map(|array| &**array).collect::<Vec<_>>())?)
}

/// A stack of values. All but the top ones are in chunks, whose memory is reserved.
#[derive(Debug, Default)]
struct ValueStack {
    /// The oldest first, each with its reserved bytes. None is empty.
    arrays: Vec<(ArrayRef, usize)>,
    /// The number of leading `arrays` that are chunks.
    chunk_count: usize,
    reservation: Option<MemoryReservation>,
}

impl ValueStack {
    fn push_values(&mut self, values: ArrayRef) -> Result<()> {
        self.arrays.extend((!values.is_empty()).then_some((values, 0)));
        if self.arrays.len() - self.chunk_count < ARRAYS_PER_CHUNK {
            return Ok(());
        }
        let arrays = self.arrays.split_off(self.chunk_count);
        let chunk = compact_array(&concatenate_arrays(arrays.iter().map(|entry| &entry.0))?)?;
        let size_bytes = chunk.get_array_memory_size() + CHUNK_OVERHEAD_BYTES;
        let register_consumer = || {
            MemoryConsumer::new("a window frame")
                .register(MEMORY_POOL.get().expect("the node sets the pool at its start"))
        };
        self.reservation.get_or_insert_with(register_consumer).try_grow(size_bytes)?;
        self.arrays.push((chunk, size_bytes));
        self.chunk_count += 1;
        Ok(())
    }

    fn get_top_value(&self) -> Option<ArrayRef> {
        self.arrays.last().map(|(array, _)| array.slice(array.len() - 1, 1))
    }

    fn pop_value(&mut self) -> Option<ArrayRef> {
        let value = self.get_top_value()?;
        let (array, size_bytes) = self.arrays.pop()?;
        if array.len() > 1 {
            self.arrays.push((array.slice(0, array.len() - 1), size_bytes));
        } else if let Some(reservation) = &self.reservation {
            reservation.shrink(size_bytes);
        }
        self.chunk_count = self.chunk_count.min(self.arrays.len());
        Some(value)
    }

    fn count_reserved_bytes(&self) -> usize {
        self.reservation.as_ref().map_or(0, MemoryReservation::size)
    }
}

/// A queue of two stacks, which needs no inverse operation: NaN and the display scale cannot be subtracted.
#[derive(Debug)]
pub struct SlidingFrame {
    reduction: Reduction,
    /// For each older value, oldest on top, the result over it and the older values that follow it.
    older_results: ValueStack,
    newer_values: ValueStack,
    /// The result over `newer_values`.
    newer_state: ReducerState,
}

impl SlidingFrame {
    pub fn new(reduction: Reduction) -> Self {
        let (older_results, newer_values) = Default::default();
        Self { reduction, older_results, newer_values, newer_state: reduction.create_state() }
    }
}

/// Implements the methods of `Accumulator` that are the same for every moving frame.
macro_rules! implement_frame_methods {
    () => {
        fn supports_retract_batch(&self) -> bool {
            true
        }

        fn state(&mut self) -> Result<Vec<ScalarValue>> {
            unreachable!("a window function has no partial state")
        }

        fn merge_batch(&mut self, _: &[ArrayRef]) -> Result<()> {
            unreachable!("a window function has no partial state")
        }
    };
}

impl Accumulator for SlidingFrame {
    implement_frame_methods!();

    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        self.newer_values.push_values(values[0].clone())?;
        self.newer_state.add_to_only_group(&values[0])
    }

    fn retract_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        for _ in 0..values[0].len() {
            if self.older_results.arrays.is_empty() {
                while let Some(value) = self.newer_values.pop_value() {
                    let later_result = self.older_results.get_top_value();
                    self.older_results
                        .push_values(self.reduction.reduce_arrays([&value].into_iter().chain(&later_result))?)?;
                }
                self.newer_state = self.reduction.create_state();
            }
            self.older_results.pop_value();
        }
        Ok(())
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        let (older_result, newer_result) = (self.older_results.get_top_value(), self.newer_state.get_only_result()?);
        ScalarValue::try_from_array(&self.reduction.reduce_arrays(older_result.iter().chain([&newer_result]))?, 0)
    }

    fn size(&self) -> usize {
        self.older_results.count_reserved_bytes() + self.newer_values.count_reserved_bytes()
    }
}

/// The frame of a sum whose result depends on the order of its additions.
#[derive(Debug)]
pub struct FloatFrame {
    reduction: Reduction,
    values: Option<ArrayRef>,
}

impl FloatFrame {
    pub fn new(reduction: Reduction) -> Self {
        Self { reduction, values: None }
    }
}

impl Accumulator for FloatFrame {
    implement_frame_methods!();

    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        self.values = Some(concatenate_arrays(self.values.iter().chain([&values[0]]))?);
        Ok(())
    }

    fn retract_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        let removed_count = values[0].len();
        self.values = self.values.take().map(|frame| frame.slice(removed_count, frame.len() - removed_count));
        Ok(())
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        if self.values.as_ref().is_some_and(|frame| frame.len() > MAX_FLOAT_FRAME_ROW_COUNT) {
            return Err(wrap_error(sql_error!(
                LimitExceeded,
                "a moving sum has more than {MAX_FLOAT_FRAME_ROW_COUNT} floats in its frame; cast them to numeric"
            )));
        }
        ScalarValue::try_from_array(&self.reduction.reduce_arrays(&self.values)?, 0)
    }

    fn size(&self) -> usize {
        self.values.as_ref().map_or(0, Array::get_array_memory_size)
    }
}
