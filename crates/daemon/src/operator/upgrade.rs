//! Lets an [upgrade](crate::upgrade) go ahead without hosts that stay down.

use std::{collections::BTreeSet, thread};

use amalgam_wire::{
    HostId,
    fleet::{Excuse, Order},
};
use anyhow::{Result, ensure};

use super::{Fleet, line};

impl Fleet {
    /// Returns the hosts that some daemon still waits for. No daemon stores the excuse.
    pub fn upgrade_without(&self, excused: &[HostId]) -> Result<Vec<HostId>> {
        excused.iter().try_for_each(|&host| self.ensure_present(host))?;
        let action = Some(Excuse { hosts: excused.to_vec() }.into());
        let order = Order { action, ..Order::default() };
        let ask = |host| line::ask_at_once(&self.cluster, &self.credentials, host, order.clone());
        let answers = thread::scope(|scope| {
            let asking =
                Vec::from_iter(self.cluster.present().map(|it| scope.spawn(move || ask(it))));
            Vec::from_iter(asking.into_iter().flat_map(|it| it.join().expect("it does not panic")))
        });
        ensure!(!answers.is_empty(), "no host answers that runs this version");
        let awaited = BTreeSet::from_iter(answers.into_iter().flat_map(|it| it.upgrade_awaits));
        Ok(awaited.into_iter().collect())
    }
}
