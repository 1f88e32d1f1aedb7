//! Divides the input files into numbered tasks, each of which yields CSV.

use std::fs::File;
use std::io::Read;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use bytesize::ByteSize;
use clap::{Args, ValueEnum};
use futures::{FutureExt, Stream, StreamExt, stream};
use tokio::sync::mpsc;

use super::csv::CsvFile;
use super::destination::TableColumn;
use super::parquet::ParquetFile;

/// The size of a CopyData message.
const BLOCK_BYTES: usize = 256 << 10;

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

fn parse_delimiter(text: &str) -> Result<u8> {
    match text.as_bytes() {
        br"\t" => Ok(b'\t'),
        &[byte] => Ok(byte),
        _ => bail!("expected one ASCII character"),
    }
}

/// Prefers an exact match, and then ignores case and surrounding spaces.
pub fn find_column<'a>(columns: &'a [TableColumn], name: &str) -> Option<&'a TableColumn> {
    let exact_match = columns.iter().find(|column| column.name == name);
    exact_match.or_else(|| columns.iter().find(|column| column.name.to_lowercase() == name.trim().to_lowercase()))
}

pub enum Format {
    Csv(CsvFile),
    Parquet(ParquetFile),
}

pub struct InputFile {
    pub path: PathBuf,
    pub format: Format,
    /// In the file's order.
    pub columns: Vec<TableColumn>,
    size_bytes: u64,
}

pub enum Content {
    /// Bytes of the file, which the task reads again, after `first_line`. COPY skips that.
    CsvRange { first_line: Bytes, range: Range<u64> },
    /// Starts with a line that COPY skips.
    Csv(Bytes),
    /// The number of rows, which the task decodes itself.
    ParquetRows(usize),
}

pub struct Chunk {
    /// The lines of a CSV file before the chunk, or the rows of a Parquet file.
    pub offset: usize,
    pub input_bytes: u64,
    pub content: Content,
}

pub struct Task {
    pub number: u32,
    pub file: Arc<InputFile>,
    pub chunk: Chunk,
}

impl Task {
    /// Must precede `stream_csv`.
    pub async fn convert_to_csv(&mut self) -> Result<()> {
        if let (Format::Parquet(parquet), &Content::ParquetRows(row_count)) = (&self.file.format, &self.chunk.content) {
            let (parquet, file, offset) = (parquet.clone(), self.file.clone(), self.chunk.offset);
            let conversion = move || parquet.convert_rows(&file.path, &file.columns, offset..offset + row_count);
            let csv = tokio::task::spawn_blocking(conversion).await?;
            self.chunk.content = Content::Csv(csv.map_err(|error| self.file.describe_error(&error))?.into());
        }
        Ok(())
    }

    pub fn stream_csv(&self) -> impl Stream<Item = Result<Bytes>> {
        let (prefix, range) = match &self.chunk.content {
            Content::CsvRange { first_line, range } => (first_line, range.clone()),
            Content::Csv(csv) => (csv, 0..0),
            Content::ParquetRows(_) => unreachable!("the task was not converted to CSV"),
        };
        let prefix_blocks = prefix.chunks(BLOCK_BYTES).map(|block| Ok(prefix.slice_ref(block)));
        let read_block = move |start: u64| {
            let (file, length) = (self.file.clone(), BLOCK_BYTES.min((range.end - start) as usize));
            tokio::task::spawn_blocking(move || file.read_block(start, length)).map(|result| result?)
        };
        stream::iter(prefix_blocks).chain(stream::iter((range.start..range.end).step_by(BLOCK_BYTES)).then(read_block))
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
    fn open_file(path: &PathBuf, options: &InputOptions, columns: &[TableColumn]) -> Result<Self> {
        let metadata = std::fs::metadata(path)?;
        ensure!(metadata.is_file(), "it is not a regular file");
        let mut magic = Vec::new();
        File::open(path)?.take(4).read_to_end(&mut magic)?;
        let (format, columns) = match &magic[..] {
            b"PAR1" => ParquetFile::open_file(path, columns).map(|(file, columns)| (Format::Parquet(file), columns))?,
            _ => CsvFile::open_file(path, options, columns).map(|(file, columns)| (Format::Csv(file), columns))?,
        };
        Ok(Self { path: path.clone(), format, columns, size_bytes: metadata.len() })
    }

    fn read_block(&self, offset: u64, length: usize) -> Result<Bytes> {
        let mut block = vec![0; length];
        let result = File::open(&self.path).and_then(|file| file.read_exact_at(&mut block, offset));
        result.with_context(|| format!("cannot read {length} bytes at offset {offset} of {}", self.path.display()))?;
        Ok(block.into())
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
    pub fn open_files(paths: &[PathBuf], options: InputOptions, columns: &[TableColumn]) -> Result<Self> {
        let size_limits = ByteSize::kib(1)..=ByteSize::gib(1);
        ensure!(size_limits.contains(&options.task_size), "--task-size must be between 1KiB and 1GiB");
        let open_file = |path: &PathBuf| {
            InputFile::open_file(path, &options, columns).map(Arc::new).with_context(|| path.display().to_string())
        };
        Ok(Self { files: paths.iter().map(open_file).collect::<Result<_>>()?, options })
    }

    pub fn get_size_bytes(&self) -> u64 {
        self.files.iter().map(|file| file.size_bytes).sum()
    }

    /// Covers the options, and the current path, size and modification time of each file.
    pub fn compute_digest(&self) -> Result<u128> {
        let mut description = format!("{:?} {}", self.options, self.options.task_size.as_u64());
        for file in &self.files {
            let (path, metadata) = (file.path.canonicalize()?, file.path.metadata()?);
            description += &format!(" {path:?} {} {:?}", metadata.len(), metadata.modified()?);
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
                    Format::Csv(csv) => csv.split_file(&file.path, task_bytes, &mut send_chunk),
                    Format::Parquet(parquet) => {
                        parquet.split_file(file.size_bytes, task_bytes).try_for_each(send_chunk)
                    }
                };
                if let Err(error) = result {
                    return drop(sender.blocking_send(Err(file.describe_error(&error))));
                }
            }
            drop(sender.blocking_send(Ok(None)));
        });
        // Without the explicit end, a panic of the thread would commit a part of the input.
        stream::poll_fn(move |context| {
            let message = receiver.poll_recv(context);
            message.map(|message| message.context("the reader of the input has failed").flatten().transpose())
        })
    }
}
