//! A statement as it travels in Flight tickets and prepared-statement handles, so that the server keeps no state.

use arrow::array::RecordBatch;
use arrow::ipc::reader::StreamReader;
use arrow::ipc::writer::StreamWriter;
use bytes::Bytes;
use datafusion::common::ScalarValue;
use datafusion::error::Result;
use serde::{Deserialize, Serialize};
use tonic::Status;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Statement {
    pub sql: String,
    /// An Arrow IPC stream with one row: the values of `$1`, `$2` and so on.
    parameters: Option<Bytes>,
}

impl Statement {
    pub fn from_sql(sql: String) -> Self {
        Self { sql, parameters: None }
    }

    pub fn encode_handle(&self) -> Bytes {
        postcard::to_stdvec(self).expect("encoding to a vector succeeds").into()
    }

    pub fn decode_handle(handle: &[u8]) -> Result<Self, Status> {
        postcard::from_bytes(handle).map_err(|error| Status::invalid_argument(format!("malformed handle: {error}")))
    }

    pub fn bind_parameters(&mut self, row: &RecordBatch) -> Result<()> {
        let mut writer = StreamWriter::try_new(Vec::new(), row.schema_ref())?;
        writer.write(row)?;
        self.parameters = Some(writer.into_inner()?.into());
        Ok(())
    }

    pub fn decode_parameters(&self) -> Result<Option<Vec<ScalarValue>>> {
        let Some(parameters) = &self.parameters else { return Ok(None) };
        let row = StreamReader::try_new(&parameters[..], None)?.next().transpose()?;
        let Some(row) = row.filter(|row| row.num_rows() == 1) else { return Ok(None) };
        row.columns().iter().map(|column| ScalarValue::try_from_array(column, 0)).collect::<Result<_>>().map(Some)
    }
}
