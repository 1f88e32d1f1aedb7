//! Stands where the gateway does, between a transaction and its [`Channel`].

use waterline_client::request::{Reply, Request};
use waterline_client::{Channel, LockSlots, RowCache, Storage};
use waterline_types::Result;

pub struct SimulatedGateway {
    pub channel: Channel,
    /// Sends each write of the next commit as an intent. A real intent has 1 MiB, which exceeds the simulated disks.
    pub uses_intents: bool,
    /// The planted fault `ReadFromDeposedOwner`.
    pub skips_epoch_confirmation: bool,
}

impl Storage for SimulatedGateway {
    async fn execute(&mut self, mut request: Request) -> Result<Reply> {
        match &mut request {
            Request::Lock(lock) => lock.has_read_position |= self.skips_epoch_confirmation,
            Request::Commit(commit) if self.uses_intents => {
                commit.changed_columns.clear();
                for write in std::mem::take(&mut commit.writes).iter() {
                    self.channel.execute(Request::WriteIntent([write].into_iter().collect())).await?;
                }
            }
            _ => {}
        }
        self.channel.execute(request).await
    }

    fn end_reads(&mut self) {
        self.channel.end_reads();
    }

    fn get_lock_slots(&self) -> Option<&LockSlots> {
        self.channel.get_lock_slots()
    }

    fn get_row_cache(&self) -> Option<&RowCache> {
        self.channel.get_row_cache()
    }
}
