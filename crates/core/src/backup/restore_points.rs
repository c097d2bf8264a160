//! Servers whose state is outside the log mark the cut there, and say whether they could.

use std::{collections::BTreeMap, time::Duration};

use amalgam_wire::{
    backup::RestorePoint,
    local::{CutMarked, MarkCut},
};

use crate::{SessionId, Time, context::Context};

/// The cut goes on without a server that takes longer.
const PATIENCE: Duration = Duration::from_millis(1500);

#[derive(Default)]
pub(super) struct RestorePoints {
    /// A server that has started again may have applied later commits, so only the same session can answer.
    awaited: BTreeMap<SessionId, RestorePoint>,
    answered: Vec<RestorePoint>,
    deadline: Time,
}

impl RestorePoints {
    /// To be called as the cut is taken, so that each server hears of it before any later outcome.
    pub fn ask(cx: &mut Context, cut: u64) -> Self {
        let mut awaited = BTreeMap::new();
        for (number, server) in cx.servers.iter().filter(|it| it.marks_cuts).enumerate() {
            let Some(session) = server.ready() else { continue };
            let name = format!("amalgam-{cut:016x}-{}-{number}", cx.config.host);
            cx.out.notify(session, MarkCut { name: name.clone() });
            awaited
                .insert(session, RestorePoint { server: server.name.clone(), name, failure: None });
        }
        Self { awaited, answered: Vec::new(), deadline: cx.now + PATIENCE }
    }

    pub fn handle_marked(&mut self, session: SessionId, marked: CutMarked) {
        for (_, point) in self.awaited.extract_if(session..=session, |_, it| it.name == marked.name)
        {
            self.answered.push(RestorePoint { failure: marked.failure.clone(), ..point });
        }
    }

    pub fn flush(&mut self, now: Time) {
        if self.deadline <= now {
            self.awaited.clear();
        }
    }

    /// None while some server may yet answer.
    pub fn all(&self) -> Option<Vec<RestorePoint>> {
        self.awaited.is_empty().then(|| self.answered.clone())
    }

    pub fn wake_at(&self) -> Option<Time> {
        (!self.awaited.is_empty()).then_some(self.deadline)
    }
}
