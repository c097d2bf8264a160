//! Puts a config's [lists of callers](crate::rights) into force.

use amalgam_wire::{Abort, Reason};

use super::Host;
use crate::{Placement, rights::Lists};

impl Host {
    /// Takes the lists with which the daemon starts.
    pub fn allow_callers(&mut self, lists: Lists) {
        self.cx.rights.lists = lists;
    }

    /// Takes those of an admin's reload, or else changes nothing. A call that is under way was judged by the old list,
    /// and a joined request can write for as long as it lasts. So a new list ends those, and their retries are judged anew.
    pub fn reload_callers(&mut self, lists: Lists) -> Result<(), String> {
        let Self { cx, txns, failover, .. } = self;
        let host = cx.config.host;
        let mut own = cx.config.placement.services().iter().filter(|it| it.hosts.contains(&host));
        own.try_for_each(|it| lists.check_names(&it.server, &it.name))?;

        let old = std::mem::replace(&mut cx.rights.lists, lists);
        let changed = cx.servers.iter().filter(|it| {
            let [old, new] = [&old, &cx.rights.lists].map(|lists| lists.of(&cx.config, &it.name));
            new.is_some() && new != old
        });
        let ended =
            Vec::from_iter(changed.flat_map(|it| it.calling().map(|txn| (txn, it.name.clone()))));
        for (txn, name) in ended {
            let why = format!("the list of callers of {name:?} on host {host} has changed");
            txns.fail(&mut cx.for_txns(), txn, Abort::new(Reason::Failure, why));
        }
        failover.handle_reload(cx);
        Ok(())
    }

    /// A server whose standbys could still take over with the list from before the last reload.
    pub fn unlogged_list(&self) -> Option<&str> {
        self.failover.unlogged_list()
    }

    /// The cluster's map, as far as this host knows it.
    pub fn placement(&self) -> &Placement {
        &self.cx.config.placement
    }
}
