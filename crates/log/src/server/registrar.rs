//! Registers this process, and records its plans as the leader, in the bucket's member registry.
//!
//! A node with an empty directory learns the cluster id from the messages that it receives, and those can be of
//! several clusters. So there is one task for each cluster id.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use tokio::sync::watch;
use tokio::task::JoinSet;
use waterline_columnar::manifest::registry::{
    MemberRegistry, MemberState, MembershipPlan, NodeLocation, get_registry_path, update_registry,
};
use waterline_columnar::open_object_store;
use waterline_protocol::NodeContext;
use waterline_types::{ClusterId, Result};

use crate::consensus::Registration;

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
    entries: watch::Sender<(MemberState, MembershipPlan)>,
}

impl RegistryHandle {
    pub fn submit_plan(&self, plan: &MembershipPlan) {
        if self.entries.borrow().1 != *plan {
            self.entries.send_modify(|entry| entry.1 = plan.clone());
        }
    }
}

pub(super) struct Registrar {
    context: NodeContext,
    pub location: NodeLocation,
    handles: BTreeMap<u64, RegistryHandle>,
    tasks: JoinSet<()>,
}

impl Registrar {
    /// The process must own `listen_address` and the lock of its data directory.
    pub fn new(context: &NodeContext, listen_address: SocketAddr) -> Result<Self> {
        let data_directory = context.node.data_directory.canonicalize()?.into();
        Ok(Self {
            context: context.clone(),
            location: NodeLocation { machine: read_machine_identity(), listen_address, data_directory },
            handles: BTreeMap::new(),
            tasks: JoinSet::new(),
        })
    }

    /// A log without a `cluster_id` has no registry. Its node must not elect the leader of a new log while it cannot
    /// vote in an existing one.
    pub fn update_registration(&mut self, cluster_id: Option<ClusterId>, member_state: MemberState) -> Registration {
        match cluster_id {
            Some(cluster_id) => self.get_handle(cluster_id, member_state).status.borrow().registration,
            None if self.describe_problem(None).is_some() => Registration::Pending,
            None => Registration::NotRequired,
        }
    }

    /// Returns why the registration for `cluster_id`, or for any cluster if that is `None`, is not complete.
    pub fn describe_problem(&self, cluster_id: Option<ClusterId>) -> Option<String> {
        let handles = self.handles.iter().filter(|(id, _)| cluster_id.is_none_or(|own_id| own_id.0 == **id));
        let mut statuses = handles.map(|(_, handle)| handle.status.borrow());
        statuses.find(|status| status.registration != Registration::Complete)?.problem.clone()
    }

    /// The first call for `cluster_id` starts the registration, and another `member_state` repeats it.
    pub fn get_handle(&mut self, cluster_id: ClusterId, member_state: MemberState) -> &RegistryHandle {
        let handle = self.handles.entry(cluster_id.0).or_insert_with(|| {
            let task = RegistryTask { context: self.context.clone(), location: self.location.clone(), cluster_id };
            let (status_sender, status) = watch::channel(RegistryStatus {
                registration: Registration::Pending,
                recorded_plan: MembershipPlan::default(),
                problem: Some("waits for its registration in the object store".into()),
            });
            let (entries, entry_receiver) = watch::channel((member_state, MembershipPlan::default()));
            self.tasks.spawn(task.maintain_registry(status_sender, entry_receiver));
            RegistryHandle { status, entries }
        });
        if handle.entries.borrow().0 != member_state {
            handle.entries.send_modify(|entry| entry.0 = member_state);
        }
        handle
    }
}

struct RegistryTask {
    context: NodeContext,
    location: NodeLocation,
    cluster_id: ClusterId,
}

impl RegistryTask {
    async fn store_entry(&self, member_state: MemberState, plan: &MembershipPlan) -> Result<Option<MemberRegistry>> {
        let modify = |registry: &mut MemberRegistry| {
            registry.register_node(&self.context.node.name, &self.location, member_state);
            registry.record_plan(plan);
        };
        update_registry(&*open_object_store(&self.context.config.object_store)?, self.cluster_id, modify).await
    }

    async fn maintain_registry(
        self,
        status: watch::Sender<RegistryStatus>,
        mut entries: watch::Receiver<(MemberState, MembershipPlan)>,
    ) {
        let set_status = |registration, recorded_plan, problem| {
            status.send_replace(RegistryStatus { registration, recorded_plan, problem });
        };
        let name = &self.context.node.name;
        loop {
            let (member_state, plan) = entries.borrow_and_update().clone();
            match self.store_entry(member_state, &plan).await {
                Ok(Some(MemberRegistry { successor_id: Some(successor_id), version, .. })) => {
                    let problem = format!(
                        "a restore has replaced the log of cluster {} with that of cluster {successor_id}, as {} \
                         records. Each node of the old log needs an empty directory",
                        self.cluster_id,
                        get_registry_path(self.cluster_id, version)
                    );
                    return set_status(Registration::Refused, MembershipPlan::default(), Some(problem));
                }
                Ok(Some(registry)) if registry.locations.get(name).and_then(Option::as_ref) != Some(&self.location) => {
                    let problem = format!(
                        "{name} of this restore has already started at another location. Use that directory, or stop \
                         both nodes, empty their directories and restore again"
                    );
                    set_status(Registration::Pending, MembershipPlan::default(), Some(problem));
                }
                Ok(Some(registry)) => {
                    set_status(Registration::Complete, registry.plan, None);
                    match entries.changed().await {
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
}
