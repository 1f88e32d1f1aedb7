//! The cold tier: a process that folds the log and commits manifests, and the object store that holds them.
//!
//! Folds write real Parquet files to memory, and every manifest is read back and compared with the model. Only the
//! manifest requests cross the simulated network, so they fail, lose their replies and land late.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::{Arc, LazyLock};

use futures::{StreamExt, TryStreamExt};
use object_store::memory::InMemory;
use tokio::runtime::Runtime;
use waterline_columnar::manifest::{Delta, Edit, Manifest, NewFiles};
use waterline_columnar::{FileReader, Projection, View};
use waterline_metadata::writer::{CommitAttempt, CommitOutcome, StoreRequest, StoreResponse};
use waterline_protocol::Role;
use waterline_transcoder::TargetStore;
use waterline_transcoder::fold::{Accumulator, FoldOptions, FoldPlan};
use waterline_types::record::SingletonRole;
use waterline_types::{Commit, Direction, Epoch, KeyRange, Lsn, Record, ShardSet};

use crate::PlantedFault;
use crate::message::{Reply, Request};
use crate::model::{Accounts, TABLE};
use crate::world::{Host, Inbox};

const CACHE_BYTES: u64 = 16 << 20;

/// Runs the file operations, which finish before simulated time moves on.
static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| Runtime::new().expect("threads can be started"));

pub fn create_file_store() -> Rc<TargetStore> {
    Rc::new(TargetStore::new(Arc::new(InMemory::new()), "s3://bucket".into(), CACHE_BYTES))
}

struct ManifestStore {
    host: Host,
    reader: FileReader,
    /// The ids of the stored deltas, by number.
    delta_ids: BTreeMap<u64, u128>,
    head: Arc<Manifest>,
    accounts: Accounts,
}

pub fn start_object_store(host: Host, mut inbox: Inbox, files: &TargetStore) {
    let reader = FileReader::new(files.store.clone(), CACHE_BYTES);
    let (delta_ids, head, accounts) = Default::default();
    let mut store = ManifestStore { host: host.clone(), reader, delta_ids, head, accounts };
    host.spawn_task(async move {
        while let Some((request, responder)) = inbox.next().await {
            responder.send(Ok(match request {
                Request::LoadManifest => Reply::Manifest(store.head.clone(), store.accounts.clone()),
                Request::Store(request, manifest, parent_id) => {
                    Reply::Store(store.execute_request(request, manifest, parent_id))
                }
                Request::LoadRegistry => Reply::Registry(store.host.world.registry.borrow().clone()),
                Request::PutRegistry(registry) => Reply::Store(store.host.world.create_registry_version(registry)),
                _ => unreachable!("not a request for the object store"),
            }));
        }
    });
}

impl ManifestStore {
    fn execute_request(&mut self, request: StoreRequest, manifest: Arc<Manifest>, parent_id: u128) -> StoreResponse {
        let (world, number) = (self.host.world.clone(), manifest.number);
        if world.draw_chance(0.2) {
            // Garbage collection frees every number but the newest.
            self.delta_ids.retain(|number, _| *number >= self.head.number);
        }
        let response = match request {
            // S3 also replies so when another put is in progress.
            StoreRequest::CreateDelta if self.delta_ids.contains_key(&number) || world.draw_chance(0.05) => {
                StoreResponse::AlreadyExists
            }
            StoreRequest::CreateDelta => {
                self.delta_ids.insert(number, manifest.id);
                if number > self.head.number {
                    assert_eq!((number, parent_id), (self.head.number + 1, self.head.id), "the manifest chain forks");
                    self.check_manifest(manifest);
                }
                StoreResponse::Created
            }
            StoreRequest::ReadDelta => StoreResponse::Read(self.delta_ids.get(&number).copied()),
            StoreRequest::ListSuccessors => {
                StoreResponse::Listed { has_successor: self.delta_ids.range(number + 1..).next().is_some() }
            }
        };
        if world.draw_chance(0.1) { StoreResponse::Failed } else { response }
    }

    fn check_manifest(&mut self, manifest: Arc<Manifest>) {
        let (watermark, mut model) = (manifest.watermark, self.host.world.model.borrow_mut());
        if watermark != self.head.watermark && manifest.get_descriptor_at(TABLE, watermark).is_some() {
            let view = View::new(self.reader.clone(), manifest.clone(), watermark);
            let scan =
                async { view.scan_rows(TABLE, KeyRange::ALL, Direction::Forward, Projection::All).try_concat().await };
            let rows = RUNTIME.block_on(scan).unwrap_or_else(|cause| panic!("wrong column files: {cause}"));
            let rows: Vec<_> = rows.into_iter().map(|row| (row.key, (row.lsn, row.row))).collect();
            model.check_column_files(watermark, &rows);
            model.count_event("folds");
            self.accounts = rows.into_iter().collect();
        }
        model.manifest_ids.insert(manifest.id);
        (model.watermark, self.head) = (watermark, manifest);
    }
}

/// Plays both the transcoder and the metadata service.
struct Writer {
    host: Host,
    files: Rc<TargetStore>,
    epoch: Epoch,
    head: Arc<Manifest>,
}

pub fn start_tiering(host: Host, files: Rc<TargetStore>) {
    let process = host.draw_process_id();
    let (heartbeat_host, heartbeat_process) = (host.clone(), process.clone());
    host.spawn_task(async move {
        loop {
            heartbeat_host
                .send_heartbeat(&heartbeat_process, Role::Metadata, Lsn::ZERO, ShardSet::EMPTY, Vec::new())
                .await;
        }
    });
    host.clone().spawn_task(async move {
        loop {
            if let Some((active_process, epoch)) = host.fetch_layout().await.singletons.get(&SingletonRole::Metadata)
                && *active_process == process
            {
                let head = host.load_manifest().await.0;
                Writer { host: host.clone(), files: files.clone(), epoch: *epoch, head }.fold_log().await;
            }
            host.sleep_ms(200).await;
        }
    });
}

impl Writer {
    /// Returns when another writer has taken over. This one never asks the log whether it is still active.
    async fn fold_log(&mut self) -> Option<()> {
        (self.head.epoch <= self.epoch).then_some(())?;
        self.commit_edit(Edit::Fence).await?;
        let mut accumulator = Accumulator::new(&self.head, std::env::temp_dir());
        let mut after = self.head.get_restart_lsn();
        loop {
            let fold_time_us = self.host.world.get_now_us() + self.host.world.draw_number(300_000..1_500_000);
            while self.host.world.get_now_us() < fold_time_us || !accumulator.has_changes() {
                for (lsn, record) in self.host.fetch_records(after).await? {
                    accumulator.apply_record(lsn, &self.plant_fault(lsn, record)).expect("the records are consecutive");
                    after = lsn;
                }
                self.host.sleep_ms(20).await;
            }
            let input = accumulator.take_fold();
            let plan = FoldPlan::new(&input, FoldOptions::for_memory(0)).expect("the intents are readable");
            let write_files = || -> waterline_types::Result<NewFiles> {
                let row_files = plan.write_row_files(&self.files, RUNTIME.handle())?;
                Ok(NewFiles {
                    row_files,
                    delete_files: plan.write_delete_files(&self.files, &self.head, RUNTIME.handle())?,
                })
            };
            let mut files = write_files().unwrap_or_else(|cause| panic!("wrong column files: {cause}"));
            if self.host.world.planted_fault == Some(PlantedFault::DropPositionDelete) {
                files.delete_files.pop();
            }
            self.commit_edit(Edit::Fold(Arc::new(input.to_edit(files)))).await?;
        }
    }

    fn plant_fault(&self, lsn: Lsn, record: Record) -> Record {
        match record {
            Record::Abort { transaction, .. }
                if self.host.world.planted_fault == Some(PlantedFault::FoldAbortedIntent) =>
            {
                let is_own_intent =
                    |record: &&Record| matches!(record, Record::Intent(intent) if intent.transaction == transaction);
                let intent_count =
                    self.host.world.model.borrow().log[..lsn.0 as usize].iter().filter(is_own_intent).count();
                Record::Commit(Commit { transaction, intent_count: intent_count as u32, ..Default::default() })
            }
            record => record,
        }
    }

    /// Commits a manifest and announces it in the log.
    async fn commit_edit(&mut self, edit: Edit) -> Option<()> {
        self.head.validate_edit(&edit).expect("the edit was prepared against the head");
        let (number, parent_id) = (self.head.number + 1, self.head.id);
        let id = self.host.world.draw_number(1..u64::MAX).into();
        let delta = Delta {
            number,
            id,
            parent_id,
            epoch: self.epoch,
            unix_ms: 0,
            min_new_file_id: Default::default(),
            edit,
            cluster: None,
        };
        let manifest = Arc::new(self.head.apply_delta(&delta).expect("the edit is valid"));
        let mut attempt = CommitAttempt::new(id);
        let outcome = loop {
            let request = Request::Store(attempt.get_request(), manifest.clone(), parent_id);
            let response = match self.host.call_node(&"store".into(), request, 100).await {
                Ok(Reply::Store(response)) => response,
                _ => StoreResponse::Failed,
            };
            if let Some(outcome) = attempt.handle_response(response) {
                break outcome;
            }
        };
        (outcome == CommitOutcome::Won).then_some(())?;
        assert!(self.host.world.model.borrow().manifest_ids.contains(&id), "manifest {number} won outside the chain");
        self.head = manifest;
        self.host
            .submit_record(Record::Watermark(self.head.to_watermark()))
            .await
            .expect("the watermark is in the log");
        Some(())
    }
}
