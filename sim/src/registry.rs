//! The production [`MemberRegistry`] behind the simulated network, so that its puts fail, lose their reply or land late.

use waterline_columnar::manifest::registry::{MemberRegistry, NodeLocation};
use waterline_metadata::writer::StoreResponse;

use crate::message::{Reply, Request};
use crate::world::{Host, World};

impl World {
    /// The store's conditional put.
    pub fn create_registry_version(&self, registry: MemberRegistry) -> StoreResponse {
        if registry.version != self.registry.borrow().version + 1 {
            return StoreResponse::AlreadyExists;
        }
        self.registry.replace(registry);
        StoreResponse::Created
    }
}

impl Host {
    pub fn get_location(&self) -> NodeLocation {
        let listen_address = ([127, 0, 0, 1], 1).into();
        NodeLocation { machine: self.name.to_string(), listen_address, data_directory: "/log".into() }
    }

    /// Makes one attempt to apply `modify` atomically. `None` means that it may or may not take effect.
    pub async fn update_registry(&self, modify: impl FnOnce(&mut MemberRegistry)) -> Option<MemberRegistry> {
        let store = "store".into();
        let Ok(Reply::Registry(current)) = self.call_node(&store, Request::LoadRegistry, 200).await else {
            return None;
        };
        let mut next = current.clone();
        modify(&mut next);
        if next == current {
            return Some(current);
        }
        next.version += 1;
        let reply = self.call_node(&store, Request::PutRegistry(next.clone()), 200).await;
        matches!(reply, Ok(Reply::Store(StoreResponse::Created))).then_some(next)
    }
}
