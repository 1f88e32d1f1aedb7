//! A statement of a detached transaction block, which speculates and is validated before its reply.

use std::time::Duration;

use waterline_client::{Client, EarlyPosition, Transaction};
use waterline_types::Result;

use super::gateway::SimulatedGateway;
use crate::world::World;

pub struct BlockStatement(EarlyPosition);

impl BlockStatement {
    pub fn begin(client: &Client, transaction: &mut Transaction<SimulatedGateway>) -> Self {
        let statement = Self(client.request_early_position());
        transaction.begin_statement_speculation();
        statement
    }

    pub async fn end(self, world: &World, transaction: &mut Transaction<SimulatedGateway>) -> Result<()> {
        if !transaction.can_suspend() {
            transaction.validate_speculation().await?;
            return transaction.check_inserts().await;
        }
        let (suspended, request) = transaction.suspend();
        transaction.resume(&suspended)?;
        if let Some(request) = request {
            if world.draw_chance(0.3) {
                tokio::time::sleep(Duration::from_millis(world.draw_number(1..20))).await;
            }
            transaction.get_storage_mut().channel.validate_statements(request, Some(self.0)).await?;
            world.model.borrow_mut().count_event("validations at an early position");
        }
        Ok(())
    }
}
