//! One question to every host at once, under one time limit.
//!
//! The daemons of this machine are asked directly. The first of them to answer passes the question
//! on to all other hosts, over the links that it has anyway.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::Path,
    sync::OnceLock,
    thread,
    time::{Duration, Instant},
};

use amalgam_daemon::Probe;
use amalgam_wire::{
    HostId,
    inspect::{Inspect, Inspected, Question, Report},
    local::Notice,
};
use anyhow::{Result, anyhow, bail};

use super::Daemons;
use crate::text;

/// The daemon writes to each host that it is asked about, and commits wait behind those writes.
const BURST_HOSTS: usize = 16;
const BURST_PAUSE: Duration = Duration::from_millis(1);

/// The options of every command that asks all hosts.
#[derive(Clone, clap::Args)]
pub struct Reach {
    #[command(flatten)]
    pub daemons: Daemons,
    /// A host that has not answered by then counts as down
    #[arg(long, default_value_t = 2000, value_parser = clap::value_parser!(u64).range(1..=600_000))]
    pub patience_ms: u64,
}

/// Removed hosts are in neither map.
#[derive(Default)]
pub struct Survey {
    /// The host through which those of other machines were asked.
    pub through: HostId,
    pub reports: BTreeMap<HostId, Report>,
    /// With the reason.
    pub missing: BTreeMap<HostId, String>,
}

impl Reach {
    pub fn survey(&self, question: &Question) -> Result<Survey> {
        self.survey_without(question, &BTreeMap::new())
    }

    /// Does not wait again for those that an earlier survey missed.
    pub fn survey_without(
        &self,
        question: &Question,
        missing: &BTreeMap<HostId, String>,
    ) -> Result<Survey> {
        let mut sockets = self.daemons.sockets()?;
        sockets.retain(|(host, _)| host.is_none_or(|host| !missing.contains_key(&host)));
        let errand = Errand {
            question,
            deadline: Instant::now() + Duration::from_millis(self.patience_ms),
            spared: sockets.iter().filter_map(|it| it.0).chain(missing.keys().copied()).collect(),
            through: OnceLock::new(),
        };
        let parts: Vec<_> = thread::scope(|scope| {
            let asking: Vec<_> =
                sockets.iter().map(|it| scope.spawn(|| errand.run(&it.1))).collect();
            asking.into_iter().map(|thread| thread.join().expect("it does not panic")).collect()
        });
        let mut survey = Survey { missing: missing.clone(), ..Survey::default() };
        let mut failure = None;
        for ((host, _), part) in sockets.iter().zip(parts) {
            match part {
                Ok(part) => {
                    survey.reports.extend(part.reports);
                    survey.missing.extend(part.missing);
                }
                Err(error) => {
                    survey.missing.extend(host.map(|host| (host, error.to_string())));
                    failure.get_or_insert(error);
                }
            }
        }
        match errand.through.get().filter(|_| !survey.reports.is_empty()) {
            Some(&through) => Ok(Survey { through, ..survey }),
            None => Err(failure.unwrap_or(anyhow!("it does not answer")).context(
                "the daemon of this machine is down, or will not tell; any other host can be asked",
            )),
        }
    }
}

struct Errand<'a> {
    question: &'a Question,
    deadline: Instant,
    /// Nobody passes the question on to these.
    spared: BTreeSet<HostId>,
    through: OnceLock<HostId>,
}

impl Errand<'_> {
    fn run(&self, socket: &Path) -> Result<Survey> {
        let mut probe = Probe::connect(socket, self.time_left())?;
        let own = probe.host();
        let mut awaited = BTreeSet::from([own]);
        if self.through.set(own).is_ok() {
            awaited.extend((0..probe.hosts()).filter(|host| !self.spared.contains(host)));
        }
        let ask = |&host: &HostId| Inspect { tag: 1, host, question: self.question.clone() }.into();
        for burst in Vec::from_iter(&awaited).chunks(BURST_HOSTS) {
            probe.send_all(burst.iter().copied().map(ask))?;
            thread::sleep(BURST_PAUSE);
        }

        let mut part = Survey::default();
        while !awaited.is_empty() {
            probe.set_patience(self.time_left())?;
            let Inspected { host, report, removed, .. } = match probe.receive() {
                Ok(Notice::Inspected(inspected)) => inspected,
                Ok(Notice::Refused(refused)) => bail!("the daemon refuses: {}", refused.why),
                _ => break,
            };
            awaited.remove(&host);
            match report {
                Some(report) => _ = part.reports.insert(host, *report),
                None if removed => {}
                None => _ = part.missing.insert(host, format!("out of reach from host {own}")),
            }
        }
        part.missing.extend(awaited.into_iter().map(|host| (host, "no answer in time".into())));
        Ok(part)
    }

    /// Never zero, which would mean no limit.
    fn time_left(&self) -> Duration {
        self.deadline.saturating_duration_since(Instant::now()).max(Duration::from_millis(1))
    }
}

impl Survey {
    /// Says on standard error what the answer lacks. True if that is nothing.
    pub fn is_whole(&self) -> bool {
        let mut by_reason = BTreeMap::<&str, Vec<HostId>>::new();
        for (&host, why) in &self.missing {
            by_reason.entry(why).or_default().push(host);
        }
        for (&host, _) in self.reports.iter().filter(|(_, report)| report.truncated) {
            by_reason.entry("it has more to show than one answer holds").or_default().push(host);
        }
        for (why, hosts) in &by_reason {
            eprintln!("Not seen: {} ({why})", text::hosts(hosts.iter().copied()));
        }
        self.doubt_of_itself().inspect(|doubt| eprintln!("{doubt}"));
        by_reason.is_empty()
    }

    /// From behind a cut, it is all the others that look dead.
    pub fn doubt_of_itself(&self) -> Option<String> {
        (self.missing.len() > self.reports.len()).then(|| {
            let host = self.through;
            format!("Most hosts are out of sight: host {host} may be cut off. Ask on another too.")
        })
    }
}
