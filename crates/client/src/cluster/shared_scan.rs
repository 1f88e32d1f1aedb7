//! A scan that several transactions of this process read together. Each batch goes to one of them.

use std::sync::{Arc, LazyLock, Weak};

use foldhash::HashMap;
use parking_lot::Mutex;
use waterline_types::{Error, Result, error};

use super::{Client, RangeScan};
use crate::RowBatch;
use crate::request::{ScanSpec, SharedScanId};

static SCANS: LazyLock<Mutex<HashMap<SharedScanId, Weak<SharedScan>>>> = LazyLock::new(Mutex::default);

enum State {
    Unopened,
    Open(Box<RangeScan>),
    Complete,
    Failed(Error),
}

/// Can be found by its id for as long as its creator or a reader holds it.
pub(crate) struct SharedScan {
    pub id: SharedScanId,
    state: tokio::sync::Mutex<State>,
}

impl SharedScan {
    pub fn create() -> Arc<Self> {
        let scan = Arc::new(Self { id: rand::random(), state: State::Unopened.into() });
        SCANS.lock().insert(scan.id, Arc::downgrade(&scan));
        scan
    }

    pub fn find(id: SharedScanId) -> Result<Arc<Self>> {
        let scan = SCANS.lock().get(&id).and_then(Weak::upgrade);
        scan.ok_or_else(|| error!(Canceled, "shared scan {id} has been closed"))
    }

    /// Returns the next rows, and whether they are the last. The first reader's `spec` defines the scan.
    ///
    /// The read runs in a task of its own, because canceling it would leave the other readers a damaged scan.
    pub async fn read_batch(self: Arc<Self>, client: Client, spec: ScanSpec) -> Result<(RowBatch, bool)> {
        let task = tokio::spawn(async move {
            let mut state = self.state.lock().await;
            let read = async {
                let mut scan = match std::mem::replace(&mut *state, State::Failed(error!(Internal, "a scan panicked")))
                {
                    State::Unopened => Box::new(RangeScan::open(client, spec).await?),
                    State::Open(scan) => scan,
                    State::Complete => return Ok((RowBatch::default(), State::Complete)),
                    State::Failed(error) => return Err(error),
                };
                let rows = scan.read_batch().await?;
                Ok((rows, if scan.is_complete() { State::Complete } else { State::Open(scan) }))
            };
            let (rows, next_state) = read.await.inspect_err(|error| *state = State::Failed(error.clone()))?;
            *state = next_state;
            Ok((rows, matches!(*state, State::Complete)))
        });
        task.await.map_err(|cause| error!(Internal, "scan task failed: {cause}"))?
    }
}

impl Drop for SharedScan {
    fn drop(&mut self) {
        SCANS.lock().remove(&self.id);
    }
}
