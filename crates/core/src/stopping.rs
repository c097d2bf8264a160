//! An orderly stop. A host must force its last records to finish its work, so its guardians wait for it.
//!
//! A stopping guardian asks each of its wards. A ward that works on lets one guardian go at once, if no other is
//! missing. Otherwise it answers when it has nothing left to finish. Nothing here bears on safety: a host that could
//! not finish only starts with [a gap](crate::fencing) or in doubt, and then needs other groups.

use std::{collections::BTreeSet, time::Duration};

use amalgam_wire::{
    HostId,
    peer::{AskToStop, MayStop},
};

use crate::{State, Time, context::Context};

/// A ward may be silent, or may work on for ever.
const WAIT_MAX: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Stopping {
    /// While this host stops: the wards that have yet to answer, and when it gives up on them.
    awaited: Option<(BTreeSet<HostId>, Time)>,
    /// Its own guardians that wait for an answer.
    askers: BTreeSet<HostId>,
    /// Those that have had it, until their links close.
    leavers: BTreeSet<HostId>,
}

impl Stopping {
    pub fn handle_ask(&mut self, guardian: HostId) {
        self.askers.insert(guardian);
    }

    pub fn handle_answer(&mut self, ward: HostId) {
        self.awaited.iter_mut().for_each(|(wards, _)| _ = wards.remove(&ward));
    }

    pub fn handle_link_lost(&mut self, peer: HostId) {
        self.handle_answer(peer);
        self.askers.remove(&peer);
        self.leavers.remove(&peer);
    }

    pub fn flush(&mut self, cx: &mut Context, is_stopping: bool, has_finished: bool) {
        match &mut self.awaited {
            _ if !is_stopping => self.awaited = None,
            None => self.awaited = Some((ask_wards(cx), cx.now + WAIT_MAX)),
            Some((wards, until)) if *until <= cx.now => wards.clear(),
            Some(_) => {}
        }
        while let Some(&asker) = self.askers.first()
            && (has_finished || !is_stopping && self.has_all_but(cx, asker))
        {
            self.leavers.extend(self.askers.pop_first());
            cx.send(asker, MayStop {});
        }
    }

    /// When it gives up on its wards, if it waits for any.
    pub fn wake_at(&self) -> Option<Time> {
        self.awaited.as_ref().filter(|(wards, _)| !wards.is_empty()).map(|&(_, until)| until)
    }

    fn has_all_but(&self, cx: &Context, asker: HostId) -> bool {
        let mut missing = cx.peers.down().chain(self.leavers.iter().copied());
        !missing.any(|it| it != asker && cx.replicas.guardians(cx.config.host).contains(&it))
    }
}

fn ask_wards(cx: &mut Context) -> BTreeSet<HostId> {
    let (host, map) = (cx.config.host, &cx.config.placement);
    let wards = BTreeSet::from_iter((0..map.hosts()).filter(|&it| {
        cx.replicas.guardians(it).contains(&host)
            && map.state(it) != Some(State::Removed)
            && !cx.peers.is_down(cx.now, it)
            && !planted!("guardians-stop-first")
    }));
    wards.iter().for_each(|&ward| cx.send(ward, AskToStop {}));
    wards
}
