//! `amalgam txn`: one transaction, and then whoever holds the lock that it waits for, and so on.

use std::{collections::BTreeMap, fmt::Write};

use amalgam_wire::{
    HostId, TxnId,
    inspect::{Branch, Lock, Phase, Question},
};
use anyhow::Result;
use serde::Serialize;

use super::{
    groups::groups,
    outcome,
    survey::{Reach, Survey},
    why::{self, Obstacle},
};
use crate::text;

const CHAIN_MAX: usize = 32;

#[derive(clap::Args)]
pub struct Args {
    /// The transaction's id, such as 3.1.207
    txn: TxnId,
    /// Print JSON: this transaction, then the holder that it waits for, and so on
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    reach: Reach,
}

/// One link of the chain.
#[derive(Serialize)]
struct Link {
    txn: TxnId,
    age_ms: u64,
    branches: BTreeMap<HostId, Branch>,
    /// Those of its locks that somebody waits for.
    locks: Vec<Placed>,
    why: Vec<String>,
    waits_for: Option<TxnId>,
}

#[derive(Serialize)]
struct Placed {
    host: HostId,
    #[serde(flatten)]
    lock: Lock,
}

pub fn run(args: Args) -> Result<bool> {
    let (mut chain, mut survey) = (Vec::<Link>::new(), Survey::default());
    let mut next = Some(args.txn);
    while let Some(txn) = next.filter(|_| chain.len() < CHAIN_MAX) {
        let question = Question { about: vec![txn], ..Question::default() };
        survey = args.reach.survey_without(&question, &survey.missing)?;
        let mut link = Link::of(txn, &survey);
        if link.branches.is_empty() {
            let outcome = outcome::ask(&args.reach.daemons, Some(survey.through), txn)?;
            link.why = vec![format!("{txn} is on no host in sight. Its outcome is {outcome}.")];
        }
        next = link.waits_for;
        if next.take_if(|holder| chain.iter().any(|link| link.txn == *holder)).is_some() {
            link.why.push("That is a cycle, which the detectors break within 3 s.".into());
        }
        chain.push(link);
    }
    if args.json {
        text::print_json(&chain)?;
    } else {
        text::print(&story(&chain)?)?;
    }
    Ok(survey.is_whole())
}

/// The trees of the one that was asked about and of the one at the bottom of it, and then why.
fn story(chain: &[Link]) -> Result<String> {
    let mut out = String::new();
    for link in chain.iter().take(1).chain(chain.iter().skip(1).last()) {
        link.draw(&mut out)?;
    }
    chain.iter().flat_map(|link| &link.why).try_for_each(|line| writeln!(out, "{line}"))?;
    Ok(out)
}

impl Link {
    fn of(txn: TxnId, survey: &Survey) -> Self {
        let seen = why::transactions(survey).remove(&txn).unwrap_or_default();
        let why = seen.why(txn, survey);
        let mut lines = vec![format!("{txn} {}.", why.words)];
        let mut waits_for = None;
        match why.obstacle {
            Some(Obstacle::Holder(holder)) => waits_for = Some(holder),
            Some(Obstacle::Group(group)) => lines.extend(explain_group(group, &seen, survey)),
            None => {}
        }
        let locks = survey.reports.iter().flat_map(|(&host, report)| {
            report.locks.iter().map(move |lock| Placed { host, lock: lock.clone() })
        });
        Self {
            txn,
            age_ms: seen.age_ms(),
            branches: seen.branches.iter().map(|(&host, &it)| (host, it.clone())).collect(),
            locks: locks.collect(),
            why: lines,
            waits_for,
        }
    }

    fn draw(&self, out: &mut String) -> std::fmt::Result {
        if self.branches.is_empty() {
            return Ok(());
        }
        let Self { txn, .. } = self;
        let owner = self.branches.get(&txn.birth).and_then(|root| root.owner);
        let owner = owner.map(|it| format!(", owned by process {} of user {}", it.pid, it.uid));
        let owner = owner.unwrap_or_default();
        writeln!(out, "{txn}, born on host {} {} ago{owner}", txn.birth, text::time(self.age_ms))?;
        if let Some(label) = self.branches.get(&txn.birth).and_then(|root| root.label.as_ref()) {
            writeln!(out, "Its label is {label:?}.")?;
        }
        writeln!(out, "  HOST\tPHASE\tFOR\tVOTE\tSERVERS")?;
        let mut drawn = Vec::new();
        // Then those whose superior is out of sight, or was forgotten in a restart.
        let tops = self.branches.iter().map(|(&host, branch)| branch.superior.unwrap_or(host));
        for top in [txn.birth].into_iter().chain(tops) {
            self.draw_branch(top, 0, &mut drawn, out)?;
        }
        if !self.locks.is_empty() {
            writeln!(out, "\n  LOCK\tSERVER\tHOST\tIT\tWAITERS")?;
        }
        for Placed { host, lock } in &self.locks {
            for claim in lock.claims.iter().filter(|claim| claim.txn == *txn) {
                let does = if claim.holds { "holds it" } else { "waits" };
                let mode = match (claim.exclusive, claim.adds()) {
                    (true, _) => "to write",
                    (false, true) => "to add",
                    (false, false) => "to read",
                };
                let (key, server) = (&lock.key, text::name(&lock.server));
                writeln!(out, "  \"{key}\"\t{server}\t{host}\t{does} {mode}\t{}", lock.waiters)?;
            }
        }
        writeln!(out)
    }

    fn draw_branch(
        &self,
        host: HostId,
        depth: usize,
        drawn: &mut Vec<HostId>,
        out: &mut String,
    ) -> std::fmt::Result {
        if drawn.contains(&host) {
            return Ok(());
        }
        drawn.push(host);
        let indent = if depth == 0 { String::new() } else { "  ".repeat(depth - 1) + "└ " };
        let branch = self.branches.get(&host);
        writeln!(out, "  {indent}{host}\t{}", branch.map_or("not seen\t\t\t".into(), cells))?;
        let named = branch.iter().flat_map(|it| it.subordinates.iter().map(|below| below.host));
        let below = self.branches.iter().filter(|(_, branch)| branch.superior == Some(host));
        (below.map(|(&host, _)| host).chain(named))
            .try_for_each(|below| self.draw_branch(below, depth + 1, drawn, out))
    }
}

fn cells(branch: &Branch) -> String {
    let has_voted = !matches!(branch.phase(), Phase::Working | Phase::Voting);
    let vote = if has_voted { branch.vote().word() } else { "-" };
    let members = branch.members.iter().map(|member| {
        let wrote = if member.wrote { "wrote, " } else { "" };
        let is_called = branch.called_servers.contains(&member.server);
        let state = if is_called { "in a call" } else { member.polling().word() };
        format!("{} ({wrote}{state})", text::name(&member.server))
    });
    let phase = if branch.recovered { "voted, restarted" } else { branch.phase().word() };
    format!("{phase}\t{}\t{vote}\t{}", text::time(branch.still_ms), text::list(members))
}

fn explain_group(id: HostId, seen: &why::Seen, survey: &Survey) -> Vec<String> {
    let (mut lines, group) = (Vec::new(), groups(survey).remove(&id));
    match &group {
        Some(group) if group.troubled().next().is_none() => {
            return vec![format!(
                "All replicas of host {id} are up: if this lasts, look at their disks."
            )];
        }
        Some(group) => lines.push(format!(
            "The log of host {id} needs {} of its {} replicas and has {}: {}.",
            group.majority(),
            group.members.len(),
            group.sound(),
            group.troubles()
        )),
        None => {
            let members = seen.branches.values().flat_map(|it| it.birth_group.iter().copied());
            lines.push(format!(
                "No replica of host {id}'s log is in sight: {}.",
                text::hosts(members)
            ));
        }
    }
    if let Some((hosts, _)) = seen.doubt().filter(|_| group.is_none_or(|it| it.spare < 0)) {
        lines.push(format!(
            "Its locks on {} stay until a majority is back, since nobody may decide alone.",
            text::hosts(hosts)
        ));
    }
    lines
}
