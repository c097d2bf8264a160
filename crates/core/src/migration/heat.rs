//! Which of this host's servers are so hot that the plans which call them should be born here, and who is told.
//!
//! Only a store that passes its locks on early can be. At any other a plan holds its lock as long wherever it is born.
//!
//! A daemon cannot see keys, so all plans that call a hot server move. Each then takes about half a commit longer.
//! That pays once a fair share of them would otherwise wait for a whole one.

use std::{collections::BTreeMap, time::Duration};

use amalgam_wire::{Answer, HostId, Reason, TxnId, local::Reply, peer::Hot};

use crate::{Intake, SessionId, Time, context::Context, servers::ServerId, txn::Manager};

/// The counts are halved this often, and an owners' host is told this often.
const PERIOD: Duration = Duration::from_millis(250);
/// A try that is turned away loses as much time as so many waits. One that takes a lock early is spared a wait for each
/// that is ahead of it, which counts up to as many.
const WAITS_PER_REFUSAL: u32 = 4;
/// A server gets hot with one wait in so many calls, and stays hot with one in so many.
const CALLS_PER_WAIT: [u32; 2] = [4, 16];
/// Each of those takes at least so many waits, too.
const WAITS_MIN: [u32; 2] = [16, 4];

#[derive(Default)]
pub(crate) struct Thermometer(BTreeMap<ServerId, Heat>);

/// Of the calls of plans to one server.
#[derive(Default)]
struct Heat {
    calls: u32,
    waits: u32,
    is_hot: bool,
    period_began: Time,
    /// In this period.
    told: Vec<HostId>,
}

impl Thermometer {
    /// Sees a reply before the transaction manager does.
    pub fn note_reply(&mut self, cx: &mut Context, txns: &Manager, from: SessionId, reply: &Reply) {
        let Some(server) = cx.servers.of(from).filter(|&it| cx.servers[it].passes_locks) else {
            return;
        };
        let Some((txn, ..)) = txns.outstanding(reply.call) else { return };
        if txns.place_in_plan(reply.call).is_none() || !txns.table().has_joined(txn, server) {
            return;
        }
        let is_turned_away = matches!(
            &reply.result.answer,
            Some(Answer::Aborted(abort)) if abort.reason() == Reason::Overload
        );
        let ahead = reply.taken.as_ref().map_or(0, |it| it.ahead).max(reply.has_waited().into());
        let waits = if is_turned_away { WAITS_PER_REFUSAL } else { ahead.min(WAITS_PER_REFUSAL) };
        let heat = self.0.entry(server).or_default();
        heat.note_call(cx.now, waits);
        let to = owners_host(txns, txn);
        let is_news = heat.is_hot && !heat.told.contains(&to);
        if (is_news || is_turned_away)
            && txns.intake() == Intake::All
            && super::is_available(&cx.config)
            && to < cx.config.placement.hosts()
        {
            heat.told.extend(is_news.then_some(to));
            let hot = Hot {
                server: cx.servers[server].name.clone(),
                waits: heat.is_hot.then_some(heat.waits),
                turned_away: txns.table().age(txn).filter(|_| is_turned_away),
            };
            cx.send(to, hot);
        }
    }
}

/// As far as this host can tell.
fn owners_host(txns: &Manager, txn: TxnId) -> HostId {
    txns.table().last_owner(txn).and_then(SessionId::remote_host).unwrap_or(txn.birth)
}

impl Heat {
    fn note_call(&mut self, now: Time, waits: u32) {
        let periods = now.since(self.period_began).div_duration_f32(PERIOD) as u32;
        if periods > 0 {
            let fade = |count: u32| count.checked_shr(periods).unwrap_or(0);
            (self.calls, self.waits) = (fade(self.calls), fade(self.waits));
            self.period_began = now;
            self.told.clear();
        }
        (self.calls, self.waits) = (self.calls + 1, self.waits + waits);
        let level = usize::from(self.is_hot);
        self.is_hot =
            self.waits >= WAITS_MIN[level] && self.waits * CALLS_PER_WAIT[level] >= self.calls;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A thousand calls a second for two seconds, of which one in so many waits.
    fn is_hot_after(heat: &mut Heat, calls_per_wait: u32) -> bool {
        let start = heat.period_began + PERIOD;
        for call in 0..2000 {
            let now = start + Duration::from_millis(call.into());
            heat.note_call(now, (call % calls_per_wait == 0).into());
        }
        heat.is_hot
    }

    #[test]
    fn a_server_gets_hot_with_many_waits_and_cools_with_few() {
        let heat = &mut Heat::default();
        assert_eq!(
            [10, 3, 10, 30, 10].map(|it| is_hot_after(heat, it)),
            [false, true, true, false, false]
        );
    }

    #[test]
    fn a_server_cools_while_nobody_calls_it() {
        let mut heat = Heat::default();
        assert!(is_hot_after(&mut heat, 1));
        heat.note_call(heat.period_began + Duration::from_secs(3), 1);
        assert!(!heat.is_hot);
    }
}
