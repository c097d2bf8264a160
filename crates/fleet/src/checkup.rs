//! Whether any one host could be stopped now. What the hosts remember is not enough for that: a
//! replica that has once caught up says so even if its disk hangs or its links are cut. So each host
//! is made to write, and each leader to hear from all its followers.

use std::{
    collections::BTreeSet,
    thread,
    time::{Duration, Instant},
};

use amalgam_core::replica::quorum;
use amalgam_wire::fleet::Check;
use anyhow::Result;

use super::{Fleet, list};

/// A disk or a follower that takes longer could not help to decide a transaction in time.
const PATIENCE: Duration = Duration::from_secs(3);
const PAUSE: Duration = Duration::from_millis(20);

impl Fleet {
    /// Adds what it finds to the next [`Self::survey`]. It spares itself the time if that has problems already.
    pub fn check_up(&mut self) -> Result<()> {
        if !self.survey().problems.is_empty() {
            return Ok(());
        }
        self.tell(self.answering().map(|host| (host, Some(Check {}.into()))));
        let (began, mut pause) = (Instant::now(), PAUSE);
        loop {
            let is_last = began.elapsed() >= PATIENCE;
            self.canvass()?;
            self.findings = self.debts();
            if self.findings.is_empty() || is_last {
                return Ok(());
            }
            thread::sleep(pause);
            pause = (2 * pause).min(super::POLL_PAUSE);
        }
    }

    /// Lets each host of a named service find out whether it still reaches its guardians.
    pub fn check_services(&mut self) {
        let hosts = self.cluster.services().into_iter().flat_map(|it| it.candidates);
        let mut unsure = BTreeSet::from_iter(hosts.filter(|&it| self.is_open(it)));
        let (began, mut action) = (Instant::now(), Some(Check {}.into()));
        while !unsure.is_empty() && began.elapsed() < PATIENCE {
            let replies = self.tell(unsure.iter().map(|&host| (host, action.clone())));
            self.replies.extend(replies.into_iter().filter(|(_, reply)| reply.is_ok()));
            unsure.retain(|&host| {
                let own = self.replicas().find(|&(at, it)| (at, it.group) == (host, host));
                own.is_some_and(|(_, it)| {
                    it.members.len() - it.unanswered.len() < quorum(it.members.len())
                })
            });
            action = None;
            thread::sleep(PAUSE);
        }
    }

    /// Waits until a checkup leaves [`super::Survey::problems`] empty.
    pub fn wait_until_sound(&mut self) -> Result<()> {
        loop {
            self.wait(|fleet| fleet.survey().problems.into_iter().next())?;
            self.check_up()?;
            if self.survey().problems.is_empty() {
                return Ok(());
            }
        }
    }

    fn debts(&self) -> Vec<String> {
        let owes_force = |&host: &_| self.reply(host).is_some_and(|it| it.answer.owes_force());
        let disks = self.answering().filter(owes_force);
        let disks = disks.map(|host| format!("host {host}: its disk does not finish a write"));
        let leaders = self.replicas().filter(|(_, it)| !it.unanswered.is_empty());
        let groups = leaders.map(|(leader, it)| {
            let (ward, followers) = (it.group, list(&it.unanswered));
            format!("the log of host {ward} gets no answer on host {leader} from its replica on {followers}")
        });
        disks.chain(groups).collect()
    }
}
