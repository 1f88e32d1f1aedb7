//! Random histories, read at every position and compared with a map.

use std::collections::BTreeMap;

use bytes::Bytes;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use waterline_client::{Channel, LockMode, Snapshot, Transaction, WaitPolicy};
use waterline_types::{Direction, KeyRange, Lsn};

use crate::cluster::{Cluster, TABLE, encode_key, encode_row, scan_rows};

const KEY_COUNT: i64 = 400;

type Model = BTreeMap<Bytes, Bytes>;

async fn write_random_rows(transaction: &mut Transaction<Channel>, model: &mut Model, random: &mut StdRng) {
    for _ in 0..random.random_range(1..20) {
        let (key, row) = (encode_key(random.random_range(0..KEY_COUNT)), encode_row(random.random::<[u8; 8]>()));
        let current = transaction.lock(TABLE, &key, LockMode::Update, WaitPolicy::Block, false).await.unwrap();
        assert_eq!(current.as_ref().map(|current| &current.row), model.get(&key));
        let row = (current.is_none() || random.random_bool(0.7)).then_some(row);
        match current {
            Some(current) => transaction.update(TABLE, key.clone(), current.origin, row.clone(), 0).unwrap(),
            None => transaction.insert(TABLE, key.clone(), row.clone().unwrap(), 0).await.unwrap(),
        }
        match row {
            Some(row) => model.insert(key, row),
            None => model.remove(&key),
        };
    }
}

async fn check_reads(transaction: &mut Transaction<Channel>, lsn: Lsn, model: &Model, random: &mut StdRng) {
    let start = random.random_range(-50..KEY_COUNT / 2);
    let range = KeyRange { start: encode_key(start), end: encode_key(start + random.random_range(0..KEY_COUNT)) };
    let mut expected: Vec<_> = model.clone().into_iter().filter(|(key, _)| range.contains(key)).collect();
    for direction in [Direction::Forward, Direction::Backward] {
        assert_eq!(scan_rows(transaction, range.clone(), direction, Snapshot::at(lsn)).await, expected, "LSN {lsn}");
        expected.reverse();
    }
    let keys: Vec<_> = (0..40).map(|_| encode_key(random.random_range(0..KEY_COUNT))).collect();
    for (key, row) in keys.iter().zip(transaction.get_many(TABLE, &keys, Snapshot::at(lsn)).await.unwrap()) {
        assert_eq!(row.map(|row| row.row).as_ref(), model.get(key), "LSN {lsn}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn reads_at_every_position_equal_the_model() {
    let cluster = Cluster::start().await;
    let mut random = StdRng::seed_from_u64(1);
    let clients = [cluster.connect().await, cluster.connect().await];
    let mut history = vec![(cluster.schema_lsn, Model::new())];
    for round in 0..150 {
        let mut transaction = clients[random.random_range(0..2)].open_transaction();
        transaction.configure_spilling(cluster.directory.path().into(), random.random_range(1..20_000), |_| Ok(()));
        let mut model = history.last().unwrap().1.clone();
        let snapshot_lsn = transaction.fetch_read_position().await.unwrap().lsn;
        write_random_rows(&mut transaction, &mut model, &mut random).await;
        let savepoint = transaction.create_savepoint().await.unwrap();
        write_random_rows(&mut transaction, &mut model.clone(), &mut random).await;
        transaction.rollback_to(savepoint).await.unwrap();
        write_random_rows(&mut transaction, &mut model, &mut random).await;
        match round % 40 {
            10 => cluster.run_command(&["tier"]),
            20 | 30 => cluster.run_command(&["tier", "--evict"]),
            _ => {}
        }
        check_reads(&mut transaction, snapshot_lsn, &model, &mut random).await;
        match random.random_bool(0.85) {
            true => history.push((transaction.commit(cluster.schema_lsn).await.unwrap().unwrap(), model)),
            false => transaction.rollback().await.unwrap(),
        }
    }
    let mut transaction = clients[0].open_transaction();
    for pair in history.windows(2) {
        check_reads(&mut transaction, Lsn(pair[1].0.0 - 1), &pair[0].1, &mut random).await;
        check_reads(&mut transaction, pair[1].0, &pair[1].1, &mut random).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_scan_continues_across_an_eviction() {
    let cluster = Cluster::start().await;
    let mut transaction = cluster.connect().await.open_transaction();
    for id in 0..50_000 {
        transaction.insert(TABLE, encode_key(id), encode_row("first"), 0).await.unwrap();
    }
    let lsn = transaction.commit(cluster.schema_lsn).await.unwrap().unwrap();
    let options = waterline_client::ScanOptions { row_count_hint: Some(1), ..Default::default() };
    let mut scan = transaction.open_scan(TABLE, KeyRange::ALL, Snapshot::at(lsn), options);
    let mut next_id = 0;
    while let Some(mut batch) = transaction.next_batch(&mut scan).await.unwrap() {
        if next_id == 0 {
            cluster.run_command(&["tier", "--evict"]);
        }
        while let Some(row) = batch.next_row() {
            assert_eq!(row.key, encode_key(next_id));
            next_id += 1;
        }
    }
    assert_eq!(next_id, 50_000);
}
