//! Registers this process, and records its plans as the leader, in the bucket's member registry.
//!
//! A node with an empty directory learns the cluster id from the messages that it receives, and those can be of
//! several clusters. So there is one task for each cluster id.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use tokio::sync::watch;
use tokio::task::JoinSet;
use waterline_columnar::manifest::registry::{
    MemberRegistry, MembershipPlan, NodeLocation, get_registry_path, update_registry,
};
use waterline_columnar::open_object_store;
use waterline_protocol::NodeContext;
use waterline_types::{ClusterId, Result};

use crate::consensus::Registration;
use crate::entry::{Incarnation, append_encoded};

/// Has the cluster id and the location that a process in this directory has registered.
const LOCATION_FILE_NAME: &str = "location";
const RETRY_INTERVAL: Duration = Duration::from_millis(250);

/// Returns the host name and the machine id. Cloned machines and containers can share the latter, or lack it.
pub fn read_machine_identity() -> String {
    let [host_name, machine_id] =
        ["/proc/sys/kernel/hostname", "/etc/machine-id"].map(|path| std::fs::read_to_string(path).unwrap_or_default());
    format!("{} (machine id {:?})", host_name.trim(), machine_id.trim())
}

pub(super) struct RegistryStatus {
    pub registration: Registration,
    pub recorded_plan: MembershipPlan,
    /// Why `registration` is not complete.
    problem: Option<String>,
}

pub(super) struct RegistryHandle {
    pub status: watch::Receiver<RegistryStatus>,
    plans: watch::Sender<MembershipPlan>,
}

impl RegistryHandle {
    pub fn submit_plan(&self, plan: &MembershipPlan) {
        if *self.plans.borrow() != *plan {
            self.plans.send_replace(plan.clone());
        }
    }
}

pub(super) struct Registrar {
    context: NodeContext,
    location: NodeLocation,
    /// The processes that had no cluster id while this one ran. The first leader's incarnation becomes the id.
    incarnations_without_id: BTreeSet<Incarnation>,
    handles: BTreeMap<u64, RegistryHandle>,
    tasks: JoinSet<()>,
}

impl Registrar {
    /// The process must own `listen_address` and the lock of its data directory.
    pub fn new(context: &NodeContext, listen_address: SocketAddr, incarnation: Incarnation) -> Result<Self> {
        let data_directory = context.node.data_directory.canonicalize()?.into();
        Ok(Self {
            context: context.clone(),
            location: NodeLocation { machine: read_machine_identity(), listen_address, data_directory },
            incarnations_without_id: [incarnation].into(),
            handles: BTreeMap::new(),
            tasks: JoinSet::new(),
        })
    }

    pub fn record_sender_without_id(&mut self, incarnation: Incarnation) {
        self.incarnations_without_id.insert(incarnation);
    }

    /// A log without a `cluster_id` has no registry. Its node must not elect the leader of a new log while it discards
    /// the messages of an existing one.
    pub fn get_registration(&mut self, cluster_id: Option<ClusterId>) -> Registration {
        match cluster_id {
            Some(cluster_id) => self.get_handle(cluster_id).status.borrow().registration,
            None if self.describe_problem(None).is_some() => Registration::KnownLocation,
            None => Registration::Complete,
        }
    }

    /// Returns why the registration for `cluster_id`, or for any cluster if that is `None`, is not complete.
    pub fn describe_problem(&self, cluster_id: Option<ClusterId>) -> Option<String> {
        let handles = self.handles.iter().filter(|(id, _)| cluster_id.is_none_or(|own_id| own_id.0 == **id));
        let mut statuses = handles.map(|(_, handle)| handle.status.borrow());
        statuses.find(|status| status.registration != Registration::Complete)?.problem.clone()
    }

    /// The first call for `cluster_id` starts the registration.
    pub fn get_handle(&mut self, cluster_id: ClusterId) -> &RegistryHandle {
        self.handles.entry(cluster_id.0).or_insert_with(|| {
            let task = RegistryTask { context: self.context.clone(), location: self.location.clone(), cluster_id };
            // The registry cannot have another location for a process that is older than the cluster id.
            let is_known = self.incarnations_without_id.contains(&cluster_id.0)
                || std::fs::read(task.get_file_path()).is_ok_and(|bytes| bytes == task.encode_location());
            let (status_sender, status) = watch::channel(RegistryStatus {
                registration: if is_known { Registration::KnownLocation } else { Registration::UnknownLocation },
                recorded_plan: MembershipPlan::default(),
                problem: Some("waits for its registration in the object store".into()),
            });
            let (plans, plan_receiver) = watch::channel(MembershipPlan::default());
            self.tasks.spawn(task.maintain_registry(status_sender, plan_receiver));
            RegistryHandle { status, plans }
        })
    }
}

struct RegistryTask {
    context: NodeContext,
    location: NodeLocation,
    cluster_id: ClusterId,
}

impl RegistryTask {
    fn get_file_path(&self) -> PathBuf {
        self.context.node.data_directory.join(LOCATION_FILE_NAME)
    }

    fn encode_location(&self) -> Vec<u8> {
        append_encoded(&(self.cluster_id, &self.location), Vec::new())
    }

    async fn store_entry(&self, plan: &MembershipPlan) -> Result<Option<MemberRegistry>> {
        let modify = |registry: &mut MemberRegistry| {
            registry.register_node(&self.context.node.name, &self.location);
            registry.record_plan(plan);
        };
        update_registry(&*open_object_store(&self.context.config.object_store)?, self.cluster_id, modify).await
    }

    async fn maintain_registry(
        self,
        status: watch::Sender<RegistryStatus>,
        mut plans: watch::Receiver<MembershipPlan>,
    ) {
        let set_status = |registration, recorded_plan, problem| {
            status.send_replace(RegistryStatus { registration, recorded_plan, problem });
        };
        loop {
            let plan = plans.borrow_and_update().clone();
            match self.store_entry(&plan).await {
                Ok(Some(MemberRegistry { successor_id: Some(successor_id), version, .. })) => {
                    let problem = format!(
                        "a restore has replaced the log of cluster {} with that of cluster {successor_id}, as {} \
                         records. Each node of the old log needs an empty directory",
                        self.cluster_id,
                        get_registry_path(self.cluster_id, version)
                    );
                    return set_status(Registration::Refused, MembershipPlan::default(), Some(problem));
                }
                Ok(Some(registry)) => {
                    if let Err(cause) = self.write_location_file().await {
                        tracing::warn!(
                            "cannot write {LOCATION_FILE_NAME}, so a restart needs the object store: {cause}"
                        );
                    }
                    set_status(Registration::Complete, registry.plan, None);
                    match plans.changed().await {
                        Ok(()) => continue,
                        Err(_) => return,
                    }
                }
                // The metadata service creates the registry. No restore can hold a node that has no entry in it.
                Ok(None) => set_status(Registration::Complete, MembershipPlan::default(), None),
                Err(error) => status.send_modify(|status| {
                    status.problem = Some(format!("cannot register in the object store: {}", error.message));
                }),
            }
            tokio::time::sleep(RETRY_INTERVAL).await;
        }
    }

    async fn write_location_file(&self) -> std::io::Result<()> {
        let (path, bytes) = (self.get_file_path(), self.encode_location());
        match tokio::fs::read(&path).await {
            Ok(stored_bytes) if stored_bytes == bytes => Ok(()),
            _ => tokio::fs::write(&path, bytes).await,
        }
    }
}
