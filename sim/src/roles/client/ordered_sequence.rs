//! Takes and returns the values of a sequence with CACHE 1, and checks that they are unique, durable and ascending.

use std::time::Duration;

use waterline_client::Client;
use waterline_protocol::sequence::{SequenceRequest, SequenceReturn};
use waterline_types::SequenceId;
use waterline_types::record::{CatalogChange, SequenceDefinition, SequenceState};

use crate::world::World;

const SEQUENCE: SequenceId = SequenceId(64);
const DEFINITION: SequenceDefinition =
    SequenceDefinition { start: 1, increment: 1, min_value: 1, max_value: i64::MAX, is_cyclic: false };

pub const CREATE_SEQUENCE: CatalogChange =
    CatalogChange::SetSequence(SEQUENCE, SequenceState { last_value: DEFINITION.start, is_called: false });

pub async fn check_sequence_values(world: &World, client: &Client) {
    let mut returns = Vec::new();
    loop {
        tokio::time::sleep(Duration::from_millis(world.draw_number(1..100))).await;
        let max_used_value = world.model.borrow().sequence_values.last().copied().unwrap_or(0);
        let request =
            SequenceRequest { sequence: SEQUENCE, definition: DEFINITION, count: world.draw_number(1..5) as u32 };
        // Old returns are sent again, like the copies of a message that was retried.
        returns.retain(|_| world.draw_chance(0.7));
        let Ok(Some(grant)) = client.take_sequence_values(returns.clone(), Some(request)).await else { continue };
        let (first, mut model) = (grant.range.first, world.model.borrow_mut());
        assert!(first > max_used_value, "descending sequence: {first}, requested after {max_used_value} was used");
        let end = first + world.draw_number(0..u64::from(grant.range.count) + 1) as i64;
        let durable_state = model.get_control_state().sequences[&SEQUENCE];
        assert!(durable_state.is_called && end <= durable_state.last_value + 1, "{grant:?} exceeds {durable_state:?}");
        (first..end).for_each(|value| assert!(model.sequence_values.insert(value), "repeated sequence value {value}"));
        model.count_event("sequence grants");
        let state =
            if end == first { grant.initial_state } else { SequenceState { last_value: end - 1, is_called: true } };
        returns.push(SequenceReturn { sequence: SEQUENCE, last_grant: grant.id, state });
    }
}
