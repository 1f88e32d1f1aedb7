//! Transactions that insert a key from a sequence and add 1 to a counter, with key reservations and increments.

use std::cell::RefCell;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use waterline_client::{Client, LockMode, Transaction, WaitPolicy};
use waterline_types::increment::ColumnChange;
use waterline_types::record::SequenceDefinition;
use waterline_types::{ColumnMask, Record, Result, RowBuilder, SequenceId, Value};

use super::block::BlockStatement;
use super::gateway::SimulatedGateway;
use crate::model::{TABLE, decode_counter, encode_key, encode_row};
use crate::world::World;

const COUNTER_KEYS: Range<u64> = 100..103;
const SEQUENCE: SequenceDefinition =
    SequenceDefinition { start: 1000, increment: 1, min_value: 1, max_value: i64::MAX, is_cyclic: false };
const LOCK_TIMEOUT: Duration = Duration::from_millis(100);

/// The sequence values that a client has not used yet.
pub type FreeIds = RefCell<Range<u64>>;

/// Begins a transaction and runs it up to its commit.
pub async fn run_sale(
    world: &World,
    client: &Client,
    transaction: &mut Transaction<SimulatedGateway>,
    free_ids: &FreeIds,
    row: Bytes,
) -> Result<()> {
    let counter_key = encode_key(world.draw_number(COUNTER_KEYS));
    if world.draw_chance(0.5) {
        let key = if world.draw_chance(0.8) { counter_key.clone() } else { encode_key(COUNTER_KEYS.start) };
        client.read_rows(TABLE, &[key], client.fetch_read_position().await?.lsn).await?;
    }
    let statement = world.draw_chance(0.3).then(|| BlockStatement::begin(client, transaction));
    if statement.is_none() && world.draw_chance(0.8) {
        transaction.begin_speculation();
    }
    let id = match world.draw_chance(0.1) {
        true => world.model.borrow().newest_sale_id.max(SEQUENCE.start as u64),
        false => allocate_id(transaction, free_ids).await?,
    };
    world.model.borrow_mut().newest_sale_id = id + world.draw_number(0..3);
    transaction.insert(TABLE, encode_key(id), row, 0).await?;
    if let Some(statement) = statement {
        statement.end(world, transaction).await?;
        tokio::time::sleep(Duration::from_millis(world.draw_number(0..200))).await;
    }
    increment_counter(world, transaction, &counter_key).await
}

/// Begins a transaction block whose first statement inserts a new id.
pub async fn insert_in_block(
    world: &World,
    client: &Client,
    transaction: &mut Transaction<SimulatedGateway>,
    free_ids: &FreeIds,
) -> Result<()> {
    let statement = BlockStatement::begin(client, transaction);
    let id = allocate_id(transaction, free_ids).await?;
    transaction.insert(TABLE, encode_key(id), encode_row(id), 0).await?;
    statement.end(world, transaction).await
}

async fn allocate_id(transaction: &mut Transaction<SimulatedGateway>, free_ids: &FreeIds) -> Result<u64> {
    loop {
        if let Some(id) = free_ids.borrow_mut().next() {
            return Ok(id);
        }
        let record = Record::AllocateSequence { sequence: SequenceId(63), definition: SEQUENCE, count: 128 };
        let range = transaction.submit_record(record).await?.sequence_range.expect("the sequence is not exhausted");
        free_ids.replace(range.first as u64..range.first as u64 + u64::from(range.count));
    }
}

async fn increment_counter(world: &World, transaction: &mut Transaction<SimulatedGateway>, key: &Bytes) -> Result<()> {
    let add_one = |row: &[u8]| RowBuilder::new().push(Value::Int(decode_counter(row).unwrap_or(0) + 1)).to_bytes();
    if let Some(row) = transaction.read_for_increment(TABLE, key, ColumnMask::for_columns([]))? {
        let changes = [(0, ColumnChange::Add { delta: 1, min: 0, max: i64::MAX })][..].into();
        assert!(transaction.try_increment((TABLE, key, row.origin), &add_one(&row.row), changes, LOCK_TIMEOUT, 0)?);
        world.model.borrow_mut().count_event("increments");
        return Ok(());
    }
    match transaction.lock(TABLE, key, LockMode::NoKeyUpdate, WaitPolicy::Block, false).await? {
        Some(row) => transaction.update(TABLE, key, row.origin, Some(&add_one(&row.row)), 0),
        None => transaction.insert(TABLE, key, &add_one(&[]), 0).await,
    }
}
