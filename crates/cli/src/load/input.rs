//! Divides the input files into numbered tasks, each of which yields CSV.

use std::fs::File;
use std::io::Read;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use bytesize::ByteSize;
use clap::{Args, ValueEnum};
use futures::Stream;
use tokio::sync::mpsc;
use unicode_normalization::UnicodeNormalization;
use waterline_protocol::ClusterConfig;

use super::csv::{CsvFile, append_quoted_field};
use super::destination::{Destination, TableColumn};
use super::hive::parse_partition_values;
use super::parquet::ParquetFile;

/// Changes with the division into tasks and with the conversion of values, so that no load mixes two versions.
const TASK_FORMAT_VERSION: u32 = 2;

/// An error that a resumed load would meet again.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct InvalidInput(pub String);

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Header {
    /// It is a header if all its fields are names of columns, and a row if none is
    Auto,
    /// It names the columns of the file, in any order
    Names,
    /// It is ignored
    Skip,
    /// It is a row
    None,
}

#[derive(Args, Debug)]
pub struct InputOptions {
    /// What the first line of a CSV file is
    #[arg(long, value_enum, default_value_t = Header::Auto)]
    pub header: Header,
    /// The character between the fields of a CSV file, or \t
    #[arg(long, default_value = ",", value_parser = parse_delimiter)]
    pub delimiter: u8,
    /// The unquoted text of a null in a CSV file
    #[arg(long, default_value = "")]
    pub null: String,
    /// The encoding of the CSV files, such as LATIN1 or WIN1252
    #[arg(long, default_value = "UTF8")]
    pub encoding: String,
    /// The input of one task, which is repeated after a failure
    #[arg(long, default_value = "32MiB")]
    pub task_size: ByteSize,
}

impl InputOptions {
    pub fn is_utf8(&self) -> bool {
        ["utf8", "utf-8", "unicode"].contains(&self.encoding.to_lowercase().as_str())
    }
}

fn parse_delimiter(text: &str) -> Result<u8> {
    match text.as_bytes() {
        br"\t" => Ok(b'\t'),
        &[byte] => Ok(byte),
        _ => bail!("expected one ASCII character"),
    }
}

/// Prefers an exact match, and then ignores case, Unicode normalization and surrounding spaces.
pub fn find_column<'a>(columns: &'a [TableColumn], name: &str) -> Option<&'a TableColumn> {
    let exact_match = columns.iter().find(|column| column.name == name);
    let normalize_name = |name: &str| name.trim().nfc().collect::<String>().to_lowercase();
    exact_match.or_else(|| {
        let name = normalize_name(name);
        columns.iter().find(|column| normalize_name(&column.name) == name)
    })
}

pub enum Format {
    Csv(CsvFile),
    Parquet(Arc<ParquetFile>),
}

pub struct InputFile {
    pub path: PathBuf,
    pub format: Format,
    /// Those that the file's directories give, and then those of the file, in its order.
    pub columns: Vec<TableColumn>,
    /// The CSV fields of the former.
    row_prefix: Vec<u8>,
    size_bytes: u64,
}

pub enum Content {
    /// Starts with a line that COPY skips.
    Csv(Vec<u8>),
    /// The task decodes them itself.
    ParquetRows,
}

pub struct Chunk {
    /// The lines of a CSV file before the chunk, or the rows of a Parquet file.
    pub offset: usize,
    pub row_count: usize,
    pub input_bytes: u64,
    pub content: Content,
}

pub struct Task {
    pub number: u32,
    pub file: Arc<InputFile>,
    pub chunk: Chunk,
}

impl Task {
    /// Converts the content to CSV if it is not.
    pub async fn read_csv(&mut self) -> Result<&[u8]> {
        if let (Format::Parquet(parquet), Content::ParquetRows) = (&self.file.format, &self.chunk.content) {
            let (parquet, file, Chunk { offset, row_count, .. }) = (parquet.clone(), self.file.clone(), &self.chunk);
            let rows = *offset..offset + row_count;
            let conversion = move || parquet.convert_rows(&file.path, &file.row_prefix, rows);
            let csv = tokio::task::spawn_blocking(conversion).await?;
            self.chunk.content = Content::Csv(csv.map_err(|error| self.file.describe_error(&error))?);
        }
        let Content::Csv(csv) = &self.chunk.content else { unreachable!("only a Parquet file has other content") };
        Ok(csv)
    }

    /// Returns where the line that COPY calls `line_number` is in the file.
    pub fn describe_line(&self, line_number: usize) -> String {
        let (path, offset) = (self.file.path.display(), self.chunk.offset);
        let (Format::Parquet(_), Content::Csv(csv)) = (&self.file.format, &self.chunk.content) else {
            return format!("{path}, line {}", offset + line_number - 1);
        };
        let mut quote_count = 0;
        let earlier_records = csv.split(|&byte| byte == b'\n').take(line_number - 1).filter(|line| {
            quote_count += memchr::memchr_iter(b'"', line).count();
            quote_count.is_multiple_of(2)
        });
        format!("{path}, row {}", offset + earlier_records.count())
    }
}

impl InputFile {
    async fn open_file(
        path: &PathBuf,
        options: &InputOptions,
        config: &ClusterConfig,
        destination: &Destination,
    ) -> Result<Self> {
        let metadata = std::fs::metadata(path)?;
        ensure!(metadata.is_file(), "it is not a regular file");
        let mut magic = Vec::new();
        File::open(path)?.take(5).read_to_end(&mut magic)?;
        // In a Parquet file, a Thrift field header follows the magic number.
        let is_text = |byte: &u8| !byte.is_ascii_control() || byte.is_ascii_whitespace();
        let (format, file_columns) = if magic.starts_with(b"PAR1") && !magic.iter().all(is_text) {
            let (file, columns) = ParquetFile::open_file(path, &destination.columns)?;
            (Format::Parquet(Arc::new(file)), columns)
        } else {
            let (file, columns) = CsvFile::open_file(path, options, config, destination).await?;
            (Format::Csv(file), columns)
        };
        let (mut columns, mut row_prefix, is_csv) = (Vec::new(), Vec::new(), matches!(format, Format::Csv(_)));
        for (column, value) in parse_partition_values(path, &destination.columns, &file_columns)? {
            match value {
                Some(value) if is_csv && !value.is_ascii() && !options.is_utf8() => {
                    bail!("the value {value:?} of its directory is not ASCII; convert the file to UTF-8")
                }
                Some(value) => append_quoted_field(&mut row_prefix, &value),
                None if is_csv => row_prefix.extend_from_slice(options.null.as_bytes()),
                None => {}
            }
            row_prefix.push(if is_csv { options.delimiter } else { b',' });
            columns.push(column);
        }
        columns.extend(file_columns);
        if let Format::Parquet(file) = &format {
            file.check_range_index(&destination.columns, &columns)?;
        }
        Ok(Self { path: path.clone(), format, columns, row_prefix, size_bytes: metadata.len() })
    }

    fn describe_error(&self, error: &anyhow::Error) -> anyhow::Error {
        let message = format!("{}: {error:#}", self.path.display());
        if error.is::<std::io::Error>() { anyhow::Error::msg(message) } else { InvalidInput(message).into() }
    }
}

pub struct Input {
    pub options: InputOptions,
    files: Vec<Arc<InputFile>>,
}

impl Input {
    pub async fn open_files(
        paths: &[PathBuf],
        options: InputOptions,
        config: &ClusterConfig,
        destination: &Destination,
    ) -> Result<Self> {
        let size_limits = ByteSize::kib(1)..=ByteSize::gib(1);
        ensure!(size_limits.contains(&options.task_size), "--task-size must be between 1KiB and 1GiB");
        let mut files = Vec::new();
        for path in paths {
            let file = InputFile::open_file(path, &options, config, destination).await;
            files.push(Arc::new(file.with_context(|| path.display().to_string())?));
        }
        Ok(Self { files, options })
    }

    pub fn get_size_bytes(&self) -> u64 {
        self.files.iter().map(|file| file.size_bytes).sum()
    }

    /// Covers the options, and the current path, size and modification time of each file.
    pub fn compute_digest(&self) -> Result<u128> {
        let mut description = format!("{TASK_FORMAT_VERSION} {:?} {}", self.options, self.options.task_size.as_u64());
        for file in &self.files {
            let (path, metadata) = (file.path.canonicalize()?, file.path.metadata()?);
            description += &format!(" {path:?} {} {:?} {:?}", metadata.len(), metadata.modified()?, file.row_prefix);
        }
        Ok(xxhash_rust::xxh3::xxh3_128(description.as_bytes()))
    }

    /// Reads the files on another thread, one task ahead.
    pub fn stream_tasks(self: &Arc<Self>) -> impl Stream<Item = Result<Task>> + use<> {
        let (input, (sender, mut receiver)) = (self.clone(), mpsc::channel(1));
        std::thread::spawn(move || {
            let (mut numbers, task_bytes) = (0.., input.options.task_size.as_u64() as usize);
            for file in &input.files {
                let mut send_chunk = |chunk| {
                    let number = numbers.next().expect("the range has no end");
                    sender
                        .blocking_send(Ok(Some(Task { number, file: file.clone(), chunk })))
                        .ok()
                        .context("the load has ended")
                };
                let result = match &file.format {
                    Format::Csv(csv) => csv.split_file(&file.path, &file.row_prefix, task_bytes, &mut send_chunk),
                    Format::Parquet(parquet) => {
                        parquet.split_file(&file.path, file.size_bytes, task_bytes, &mut send_chunk)
                    }
                };
                if let Err(error) = result {
                    return drop(sender.blocking_send(Err(file.describe_error(&error))));
                }
            }
            drop(sender.blocking_send(Ok(None)));
        });
        // Without the explicit end, a panic of the thread would commit a part of the input.
        futures::stream::poll_fn(move |context| {
            let message = receiver.poll_recv(context);
            message.map(|message| message.context("the reader of the input has failed").flatten().transpose())
        })
    }
}
