//! Cuts a CSV file between records. As in PostgreSQL, a line end separates records if an even number of quotes precede it.

use std::fs::File;
use std::io::{Read, Seek, SeekFrom};
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use memchr::{memchr, memchr_iter, memchr2_iter, memchr3_iter};
use waterline_protocol::ClusterConfig;

use super::destination::{Destination, TableColumn, run_query};
use super::input::{Chunk, Content, Header, InputOptions, find_column};
use super::settings::quote_literal;

/// Twice the limit of a row, for binary values in hexadecimal.
const MAX_RECORD_BYTES: usize = 2 * waterline_types::row::MAX_ROW_BYTES;
const MAX_HEADER_BYTES: u64 = 1 << 20;
/// The conversion of a header passes it in hexadecimal, as an argument of at most 128 KiB.
const MAX_CONVERTED_HEADER_BYTES: usize = 60_000;
const BYTE_ORDER_MARK: &[u8] = b"\xef\xbb\xbf";

pub struct CsvFile {
    line_end: &'static [u8],
    /// The bytes and the lines before the first row.
    start_offset: usize,
    header_line_count: usize,
    /// In a file of one column, an empty line is a row.
    has_several_columns: bool,
}

fn count_bytes(byte: u8, text: &[u8]) -> usize {
    memchr_iter(byte, text).count()
}

pub fn append_quoted_field(csv: &mut Vec<u8>, text: &str) {
    csv.push(b'"');
    match memchr(b'"', text.as_bytes()) {
        None => csv.extend_from_slice(text.as_bytes()),
        Some(_) => csv.extend_from_slice(text.replace('"', "\"\"").as_bytes()),
    }
    csv.push(b'"');
}

/// Returns the records of `text`, each with its line end.
fn iter_records(mut text: &[u8], terminator: u8) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        let mut is_quoted = false;
        let end = memchr2_iter(b'"', terminator, text).find(|&index| {
            is_quoted ^= text[index] == b'"';
            !is_quoted && text[index] == terminator
        });
        text.split_off(..end.map_or(text.len(), |end| end + 1)).filter(|record| !record.is_empty())
    })
}

/// PostgreSQL converts `record`, because COPY defines the names and the content of the encodings.
async fn convert_to_utf8(config: &ClusterConfig, database: &str, record: &[u8], encoding: &str) -> Result<Vec<u8>> {
    ensure!(
        record.len() <= MAX_CONVERTED_HEADER_BYTES,
        "it exceeds {MAX_CONVERTED_HEADER_BYTES} bytes; use --header none or --header skip, or convert the file to UTF-8"
    );
    let (digits, encoding) = (hex::encode(record), quote_literal(encoding));
    let query = format!("SELECT encode(convert(decode('{digits}', 'hex'), {encoding}, 'UTF8'), 'hex')");
    Ok(hex::decode(run_query(config, database, &query).await?)?)
}

/// Returns the first record and its line end.
fn split_first_record(text: &[u8]) -> (&[u8], &'static [u8]) {
    let mut is_quoted = false;
    let end = memchr3_iter(b'"', b'\r', b'\n', text).find(|&index| {
        is_quoted ^= text[index] == b'"';
        !is_quoted && text[index] != b'"'
    });
    match text.split_at(end.unwrap_or(text.len())) {
        (record, [b'\r', b'\n', ..]) => (record, b"\r\n"),
        (record, [b'\r', _, ..]) => (record, b"\r"),
        (record, _) => (record, b"\n"),
    }
}

fn split_fields(record: &[u8], delimiter: u8) -> Vec<String> {
    let mut is_quoted = false;
    let fields = record.split(|&byte| {
        is_quoted ^= byte == b'"';
        !is_quoted && byte == delimiter
    });
    let remove_quotes = |field: &[u8]| match field.trim_ascii() {
        [b'"', text @ .., b'"'] => String::from_utf8_lossy(text).replace("\"\"", "\""),
        _ => String::from_utf8_lossy(field).into_owned(),
    };
    fields.map(remove_quotes).collect()
}

/// Returns the columns that `record` names, or `None` if it is no header of names.
fn parse_header(record: &[u8], options: &InputOptions, columns: &[TableColumn]) -> Result<Option<Vec<TableColumn>>> {
    let has_name =
        |delimiter| split_fields(record, delimiter).iter().any(|field| find_column(columns, field).is_some());
    if options.header == Header::Auto && !has_name(options.delimiter) {
        match b",;\t|".iter().find(|&&delimiter| has_name(delimiter)) {
            Some(delimiter) => {
                bail!("line 1 is a header with another delimiter; use --delimiter '{}'", delimiter.escape_ascii())
            }
            None => return Ok(None),
        }
    }
    let require_column = |field: String| match find_column(columns, &field) {
        Some(column) => Ok(column.clone()),
        None => bail!(
            "line 1 names {field:?}, which is not a column of the table; correct the header, or use --header skip to \
             ignore it, or --header none if it is a row"
        ),
    };
    match options.header {
        Header::Skip | Header::None => Ok(None),
        _ => split_fields(record, options.delimiter).into_iter().map(require_column).collect::<Result<_>>().map(Some),
    }
}

/// Returns the length of the complete records at the start of `text`.
fn measure_complete_records(text: &[u8], terminator: u8) -> usize {
    let (mut quote_count, mut end) = (count_bytes(b'"', text), text.len());
    for index in memchr_iter(terminator, text).rev() {
        quote_count -= count_bytes(b'"', &text[index..end]);
        end = index;
        if quote_count.is_multiple_of(2) {
            return index + 1;
        }
    }
    0
}

impl CsvFile {
    /// Also returns the columns of the file.
    pub async fn open_file(
        path: &Path,
        options: &InputOptions,
        config: &ClusterConfig,
        destination: &Destination,
    ) -> Result<(Self, Vec<TableColumn>)> {
        let (mut prefix, columns) = (Vec::new(), &destination.columns);
        File::open(path)?.take(MAX_HEADER_BYTES).read_to_end(&mut prefix)?;
        match prefix[..] {
            [0xff, 0xfe, ..] | [0xfe, 0xff, ..] => bail!("it is encoded in UTF-16; convert it to UTF-8"),
            [0x1f, 0x8b, ..] | [0x28, 0xb5, 0x2f, 0xfd, ..] | [b'P', b'K', 3, 4, ..] => {
                bail!("it is compressed; only plain CSV and Parquet files can be loaded")
            }
            _ => {}
        }
        let text = prefix.strip_prefix(BYTE_ORDER_MARK).unwrap_or(&prefix);
        let (record, line_end) = split_first_record(text);
        let named_columns =
            if record.is_ascii() || options.is_utf8() || matches!(options.header, Header::Skip | Header::None) {
                parse_header(record, options, columns)?
            } else {
                let record = convert_to_utf8(config, &destination.database, record, &options.encoding).await;
                parse_header(&record.context("line 1")?, options, columns)?
            };
        let has_header = named_columns.is_some() || options.header == Header::Skip;
        let header = &text[..if has_header { text.len().min(record.len() + line_end.len()) } else { 0 }];
        let columns = named_columns.unwrap_or_else(|| columns.to_vec());
        let start_offset = prefix.len() - text.len() + header.len();
        ensure!(start_offset < MAX_HEADER_BYTES as usize, "the header exceeds {MAX_HEADER_BYTES} bytes");
        let header_line_count = count_bytes(line_end[line_end.len() - 1], header);
        Ok((Self { line_end, start_offset, header_line_count, has_several_columns: columns.len() > 1 }, columns))
    }

    /// Passes chunks of about `chunk_bytes` to `send_chunk`. Each has at least one record, and each record
    /// starts with `row_prefix`.
    pub fn split_file(
        &self,
        path: &Path,
        row_prefix: &[u8],
        chunk_bytes: usize,
        send_chunk: &mut dyn FnMut(Chunk) -> Result<()>,
    ) -> Result<()> {
        let mut file = File::open(path)?;
        file.seek(SeekFrom::Start(self.start_offset as u64))?;
        // COPY learns the line end from this line, and so counts the lines inside the first record too.
        let first_line = [b"-", self.line_end].concat();
        let terminator = self.line_end[self.line_end.len() - 1];
        let (mut buffer, mut line_count) = (first_line.clone(), self.header_line_count);
        loop {
            // A long record doubles the reads, so that it is scanned in linear time.
            let read_bytes = chunk_bytes.max(buffer.len());
            buffer.reserve(read_bytes);
            let is_last = file.by_ref().take(read_bytes as u64).read_to_end(&mut buffer)? < read_bytes;
            let mut text = &buffer[first_line.len()..];
            // psql would drop the rest of such a line.
            if let Some(index) = memchr(0, text) {
                bail!("line {} has a zero byte", line_count + 1 + count_bytes(terminator, &text[..index]));
            }
            // Empty lines stay for the next chunk, and are dropped at the end of the file.
            while let (true, [rest @ .., b'\r' | b'\n']) = (self.has_several_columns, text) {
                text = rest;
            }
            let length = if is_last { text.len() } else { measure_complete_records(text, terminator) };
            ensure!(
                length > 0 || buffer.len() <= MAX_RECORD_BYTES,
                "the record at line {} exceeds {MAX_RECORD_BYTES} bytes; it may have an unterminated quote",
                line_count + 1
            );
            if length > 0 {
                let offset = line_count;
                line_count += count_bytes(terminator, &text[..length]);
                let next_buffer = [&first_line, &buffer[first_line.len() + length..]].concat();
                buffer.truncate(first_line.len() + length);
                let mut csv = std::mem::replace(&mut buffer, next_buffer);
                let row_count = iter_records(&csv[first_line.len()..], terminator).count();
                if !row_prefix.is_empty() {
                    let records = iter_records(&csv[first_line.len()..], terminator);
                    let parts = [&first_line[..]].into_iter().chain(records.flat_map(|record| [row_prefix, record]));
                    csv = Vec::from_iter(parts).concat();
                }
                send_chunk(Chunk { offset, row_count, input_bytes: length as u64, content: Content::Csv(csv) })?;
            }
            if is_last {
                return Ok(());
            }
        }
    }
}
