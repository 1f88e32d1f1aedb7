//! Planted faults of the thread that encodes an entry: its control section disagrees with its records.

use bytes::Bytes;
use waterline_log::control_section::{ControlEncoder, get_batch};
use waterline_protocol::batch::{BatchHeader, decode_batch};
use waterline_protocol::changed_keys::iter_changed_keys;
use waterline_types::Record;

use crate::PlantedFault;

pub(super) fn plant_fault(payload: Bytes, fault: Option<PlantedFault>) -> Bytes {
    let Some(fault @ (PlantedFault::OmitLoggedKeys | PlantedFault::OmitLoggedTables)) = fault else { return payload };
    let batch = get_batch(&payload).expect("the payload is intact");
    if batch.len() == payload.len() {
        return payload;
    }
    let mut control = ControlEncoder::new(BatchHeader::decode(&batch).expect("the batch is intact").0.after);
    let push_record = |lsn, record| match &record {
        Record::Commit(commit) if commit.is_plain() && fault == PlantedFault::OmitLoggedKeys => {
            control.push_commit(lsn, commit.transaction, &commit.tables, &[]);
        }
        Record::Commit(commit) if commit.is_plain() => {
            control.push_commit(lsn, commit.transaction, &[], &Vec::from_iter(iter_changed_keys(&commit.writes, &[])));
        }
        _ => control.push_record(&record),
    };
    decode_batch(&batch, push_record).expect("the batch is intact");
    [&control.finish_section(), &batch[..]].concat().into()
}
