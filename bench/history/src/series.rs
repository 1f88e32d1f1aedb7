//! A series of row groups whose values are functions of the group's index and the row.

use std::ops::RangeInclusive;

use waterline_columnar::FileName;
use waterline_types::KeyBuilder;

type RowFunction<T> = Box<dyn Fn(usize) -> T + Send + Sync>;
pub type KeyFunction = Box<dyn Fn(u64, usize, &mut KeyBuilder) + Send + Sync>;

pub enum Column {
    /// Equal in all row groups, like `Text`.
    Integer(RowFunction<i64>),
    Text(RowFunction<String>),
    /// `get_first` gives the values of row group 0, and each later one adds `step`.
    Linear {
        get_first: RowFunction<i64>,
        step: i64,
    },
    /// Any value within `bounds`.
    Scattered {
        get_value: Box<dyn Fn(u64, usize) -> i64 + Send + Sync>,
        bounds: RangeInclusive<i64>,
    },
}

impl Column {
    pub fn new_integer(get_value: impl Fn(usize) -> u64 + Send + Sync + 'static) -> Self {
        Self::Integer(Box::new(move |row| get_value(row) as i64))
    }

    pub fn new_text<T: Into<String>>(get_value: impl Fn(usize) -> T + Send + Sync + 'static) -> Self {
        Self::Text(Box::new(move |row| get_value(row).into()))
    }

    pub fn new_linear(step: u64, get_first: impl Fn(usize) -> u64 + Send + Sync + 'static) -> Self {
        Self::Linear { get_first: Box::new(move |row| get_first(row) as i64), step: step as i64 }
    }

    pub fn new_scattered(min: u64, max: u64, get_value: impl Fn(u64, usize) -> u64 + Send + Sync + 'static) -> Self {
        let get_value = Box::new(move |group, row| get_value(group, row) as i64);
        Self::Scattered { get_value, bounds: min as i64..=max as i64 }
    }

    /// The column must not be `Text`.
    pub fn get_integer(&self, group: u64, row: usize) -> i64 {
        match self {
            Self::Integer(get_value) => get_value(row),
            Self::Linear { get_first, step } => get_first(row) + step * group as i64,
            Self::Scattered { get_value, .. } => get_value(group, row),
            Self::Text(_) => unreachable!("the column holds text"),
        }
    }

    pub fn depends_on_group(&self) -> bool {
        matches!(self, Self::Linear { .. } | Self::Scattered { .. })
    }
}

pub enum Content {
    Rows {
        columns: Vec<Column>,
        level: u8,
        is_rewrite: bool,
    },
    /// Row group n is a file of its own, which deletes `positions` from `targets[n]`.
    Deletes {
        positions: Vec<u64>,
        targets: Vec<FileName>,
    },
}

/// Keys strictly ascend through the rows and row groups.
pub struct Series {
    pub table_name: &'static str,
    pub group_count: u64,
    pub group_row_count: usize,
    pub write_key: KeyFunction,
    pub content: Content,
}

impl Series {
    /// Returns no columns for deletes.
    pub fn get_columns(&self) -> &[Column] {
        match &self.content {
            Content::Rows { columns, .. } => columns,
            Content::Deletes { .. } => &[],
        }
    }

    /// Returns the row groups whose keys decide the sizes of slots.
    pub fn list_sample_groups(&self) -> [u64; 3] {
        [0, self.group_count / 2, self.group_count - 1]
    }

    pub fn visit_keys<T>(&self, group: u64, rows: impl Iterator<Item = usize>, visit: impl FnOnce(&[&[u8]]) -> T) -> T {
        let (mut builder, mut key_bytes, mut offsets) = (KeyBuilder::new(), Vec::new(), vec![0]);
        for row in rows {
            key_bytes.extend_from_slice(self.build_key(group, row, &mut builder));
            offsets.push(key_bytes.len());
        }
        visit(&Vec::from_iter(offsets.array_windows().map(|&[start, end]| &key_bytes[start..end])))
    }

    /// Overwrites `builder`.
    pub fn build_key<'a>(&self, group: u64, row: usize, builder: &'a mut KeyBuilder) -> &'a [u8] {
        builder.clear();
        (self.write_key)(group, row, builder);
        builder.as_bytes()
    }
}

/// Returns the greatest divisor of `value` that is at most `limit`, or 1.
pub fn find_greatest_divisor(value: u64, limit: u64) -> u64 {
    (1..=limit.min(value)).rfind(|divisor| value.is_multiple_of(*divisor)).unwrap_or(1)
}
