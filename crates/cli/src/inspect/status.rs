//! `amalgam status`

use std::{cmp::Reverse, collections::BTreeMap, fmt::Write};

use amalgam_wire::{
    HostId,
    inspect::{Question, Report, Summary},
};
use anyhow::Result;
use serde::Serialize;

use super::{
    groups::{Group, groups, has_hung_disk},
    machines, services,
    survey::{Reach, Survey},
    txns,
};
use crate::text;

/// No table is longer, unless all is asked for.
const ROWS_MAX: usize = 20;
/// Each transaction is in doubt for a moment. Those that stay so are shown, and then are trouble.
const DOUBT_SHOWN_MS: u64 = 500;
const DOUBT_LATE_MS: u64 = 5000;
const COLUMNS: [&str; 8] =
    ["HOST", "STATE", "SERVERS", "BRANCHES", "WAITS", "LEADER", "GUARDIANS (LAG)", "ADDRESS"];

#[derive(clap::Args)]
pub struct Args {
    /// Show every host, however many there are
    #[arg(long)]
    all: bool,
    /// Print JSON, with every host and its counters
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    excused: services::Excused,
    #[command(flatten)]
    reach: Reach,
}

#[derive(Serialize)]
struct Status<'a> {
    seen_from: HostId,
    hosts: Vec<Host<'a>>,
    groups: Vec<Group>,
    in_doubt: Vec<txns::Row>,
    missing_servers: Vec<services::Row>,
    #[serde(skip)]
    advice: String,
}

#[derive(Serialize)]
struct Host<'a> {
    host: HostId,
    address: Option<String>,
    state: State,
    notes: Vec<String>,
    #[serde(flatten)]
    summary: Option<&'a Summary>,
    counters: Option<&'a BTreeMap<String, u64>>,
}

/// The worst first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "lowercase")]
enum State {
    Down,
    Closed,
    /// It takes transactions, but keeps some of its servers closed.
    Waiting,
    Open,
}

pub fn run(args: Args) -> Result<bool> {
    let (figures, oldest) = (args.json, ROWS_MAX as u32 + 1);
    let question = Question { figures, oldest, in_doubt: true, locks: true, ..Default::default() };
    let survey = args.reach.survey(&Question { servers: Some(true), ..question })?;
    let mut status = Status::of(&survey);
    status.note_missing(services::rows(&survey, &args.excused));
    let members = args.reach.daemons.cluster().map(|cluster| cluster.hosts).unwrap_or_default();
    for host in &mut status.hosts {
        host.address = members.get(host.host as usize).map(|member| member.address.to_string());
    }
    let is_well = status.hosts.iter().all(|host| host.state == State::Open)
        && survey.reports.values().all(|report| report.summary.longest_doubt_ms < DOUBT_LATE_MS)
        && (survey.reports.values().flat_map(|report| &report.summary.copies_aside))
            .all(|copy| copy.excess.is_none())
        && !survey.reports.values().any(|it| has_hung_disk(&it.summary) || it.summary.disk_full)
        && status.missing_servers.is_empty()
        && status.groups.iter().all(|group| group.spare >= 0);
    if args.json {
        text::print_json(&status)?;
    } else {
        let (rows_max, width) =
            (if args.all { usize::MAX } else { ROWS_MAX }, text::output_width());
        text::print_within(&status.tables(&survey, rows_max, width)?, width)?;
    }
    Ok(is_well)
}

impl<'a> Status<'a> {
    fn of(survey: &'a Survey) -> Self {
        let down = survey.missing.iter().map(|(&host, why)| {
            let (state, notes) = (State::Down, vec![why.clone()]);
            Host { host, address: None, state, notes, summary: None, counters: None }
        });
        let up = survey.reports.iter().map(|(&host, report)| Host::of(host, report));
        let mut hosts: Vec<_> = up.chain(down).collect();
        hosts.sort_by_key(|host| host.host);
        let mut in_doubt = txns::rows(survey);
        in_doubt.retain(|row| row.in_doubt_ms >= Some(DOUBT_SHOWN_MS));
        let groups = groups(survey).into_values().collect();
        Self {
            seen_from: survey.through,
            hosts,
            groups,
            in_doubt,
            missing_servers: Vec::new(),
            advice: String::new(),
        }
    }

    fn note_missing(&mut self, mut servers: Vec<services::Row>) {
        self.advice = services::advice(&servers);
        servers.retain(services::Row::is_missed);
        for host in &mut self.hosts {
            let own = servers.iter().filter(|it| it.host == host.host);
            let names = text::list(own.map(|it| text::name(&it.server)));
            host.notes.extend(
                (!names.is_empty()).then(|| format!("no process handles the calls to {names}")),
            );
        }
        self.missing_servers = servers;
    }

    fn tables(&self, survey: &Survey, rows_max: usize, width: usize) -> Result<String> {
        let mut out = self.headline(survey)?;
        self.hosts_table(rows_max, width, &mut out)?;
        out += &self.advice;
        self.closed_servers_table(rows_max, &mut out)?;
        self.groups_table(rows_max, &mut out)?;
        if !self.in_doubt.is_empty() {
            write!(out, "\n{}", txns::table(&self.in_doubt[..self.in_doubt.len().min(ROWS_MAX)])?)?;
            writeln!(
                out,
                "`amalgam txn ID` tells more of one, and `amalgam txns --in-doubt` lists them."
            )?;
        }
        Ok(out)
    }

    fn headline(&self, survey: &Survey) -> Result<String> {
        let count = |state| self.hosts.iter().filter(|host| host.state == state).count();
        let states = [
            (State::Open, "open"),
            (State::Waiting, "waiting"),
            (State::Closed, "closed"),
            (State::Down, "down"),
        ];
        let states = states.into_iter().filter(|&(state, _)| count(state) > 0);
        let states = text::list(states.map(|(state, word)| format!("{} {word}", count(state))));
        let mut out = format!("Hosts:\t{states}, as seen from host {}\n", self.seen_from);

        let risky = || self.groups.iter().filter(|group| group.is_at_risk());
        let lost = risky().filter(|group| group.spare < 0).count();
        let is_seen = |host: &&Host| self.group(host.host).is_some();
        let groups = [
            (self.groups.len() - risky().count(), "sound"),
            (risky().count() - lost, "one failure from losing their majority"),
            (lost, "without a majority"),
            (self.hosts.len() - self.hosts.iter().filter(is_seen).count(), "out of sight"),
        ];
        let groups = groups.into_iter().filter(|(count, _)| *count > 0);
        writeln!(
            out,
            "Groups:\t{}",
            text::list(groups.map(|(count, it)| format!("{count} {it}")))
        )?;
        let summaries = || survey.reports.values().map(|report| &report.summary);
        let sum = |figure: fn(&Summary) -> u64| summaries().map(figure).sum::<u64>();
        let (all, doubts) = (sum(|it| it.transactions), sum(|it| it.in_doubt));
        let waits = sum(|it| it.waits);
        writeln!(out, "Work:\t{all} branches, {doubts} in doubt, {waits} waits for locks")?;
        out += &machines::versions(survey);
        out += &machines::vm_generations(survey);
        out += &machines::fleet_settings(survey);
        out.extend(survey.doubt_of_itself().map(|doubt| doubt + "\n"));
        Ok(out)
    }

    /// A large fleet shows only its troubled hosts.
    fn hosts_table(&self, rows_max: usize, width: usize, out: &mut String) -> Result<()> {
        let mut hosts: Vec<_> = self.hosts.iter().collect();
        hosts.sort_by_key(|host| (host.state, Reverse(host.notes.len())));
        let troubled = hosts.iter().filter(|host| !host.notes.is_empty()).count();
        let shown = if hosts.len() <= rows_max { hosts.len() } else { troubled.min(rows_max) };
        if shown > 0 {
            let rows = hosts[..shown].iter().map(|host| self.row(host));
            let mut rows =
                Vec::from_iter([COLUMNS.map(String::from).into()].into_iter().chain(rows));
            let table = |rows: &[Vec<String>]| {
                String::from_iter(rows.iter().map(|it| it.join("\t") + "\n"))
            };
            // A narrow terminal does without the last columns.
            while rows[0].len() > 2 && !text::fits(&table(&rows), width)? {
                rows.iter_mut().for_each(|row| _ = row.pop());
            }
            write!(out, "\n{}{}", table(&rows), if troubled > 0 { "\n" } else { "" })?;
        }
        for Host { host, notes, .. } in hosts[..shown].iter().filter(|it| !it.notes.is_empty()) {
            writeln!(out, "Host {host}:\t{}", notes.join("; "))?;
        }
        if troubled > shown {
            let rest = text::hosts(hosts[shown..troubled].iter().map(|host| host.host));
            writeln!(out, "Also troubled: {rest}.")?;
        }
        if shown < hosts.len() {
            writeln!(out, "--all shows every host.")?;
        }
        Ok(())
    }

    /// A cell for each of [`COLUMNS`].
    fn row(&self, Host { host, address, state, summary, .. }: &Host) -> Vec<String> {
        let group = self.group(*host);
        let guardians = group.iter().flat_map(|group| group.members.iter().skip(1));
        let guardians = text::list(guardians.map(|member| match member.lag {
            Some(lag @ 1..) => format!("{} ({lag})", member.host),
            _ => member.host.to_string(),
        }));
        let cells = [
            Some(host.to_string()),
            Some(format!("{state:?}").to_lowercase()),
            summary.map(|it| it.servers.len().to_string()),
            summary.map(|it| it.transactions.to_string()),
            summary.map(|it| it.waits.to_string()),
            group.and_then(|it| it.leader).map(|it| it.to_string()),
            Some(guardians),
            address.clone(),
        ];
        cells.map(|cell| cell.unwrap_or("-".into())).into()
    }

    fn closed_servers_table(&self, rows_max: usize, out: &mut String) -> Result<()> {
        let mut rows = Vec::new();
        for (host, summary) in self.hosts.iter().filter_map(|it| Some((it.host, it.summary?))) {
            let (for_txns, for_groups): (Vec<_>, Vec<_>) =
                summary.closed_servers.iter().partition(|closed| closed.txn.is_some());
            if !for_groups.is_empty() {
                let servers = text::list(for_groups.iter().map(|it| text::name(&it.server)));
                let until = match &summary.awaited_groups[..] {
                    [] => "its log has the commits that it has collected".into(),
                    groups => format!(
                        "the groups of {} answer, which may hold their commits",
                        text::hosts(groups.iter().copied())
                    ),
                };
                rows.push(format!("{host}\t{servers}\t{until}"));
            }
            rows.extend(for_txns.iter().filter_map(|closed| {
                let (server, txn) = (text::name(&closed.server), closed.txn?);
                Some(format!("{host}\t{server}\t{txn} ends, whose locks it could not take again"))
            }));
        }
        if !rows.is_empty() {
            writeln!(out, "\nHOST\tKEEPS CLOSED\tUNTIL")?;
        }
        rows.iter().take(rows_max).try_for_each(|row| writeln!(out, "{row}"))?;
        if rows.len() > rows_max {
            writeln!(out, "and {} more", rows.len() - rows_max)?;
        }
        Ok(())
    }

    fn groups_table(&self, rows_max: usize, out: &mut String) -> Result<()> {
        let mut risky: Vec<_> = self.groups.iter().filter(|group| group.is_at_risk()).collect();
        risky.sort_by_key(|group| group.spare);
        if !risky.is_empty() {
            writeln!(out, "\nGROUP\tREPLICAS\tMAJORITY\tWHY")?;
        }
        for group in risky.iter().take(rows_max) {
            let majority = if group.spare < 0 { "lost" } else { "none to spare" };
            let (id, sound, all) = (group.group, group.sound(), group.members.len());
            writeln!(out, "{id}\t{sound} of {all}\t{majority}\t{}", group.troubles())?;
        }
        if risky.len() > rows_max {
            writeln!(out, "and {} more", risky.len() - rows_max)?;
        }
        let can_reopen = risky.iter().any(|group| group.can_reopen);
        let down = self.hosts.iter().filter(|host| host.state == State::Down).count();
        // `reopen` needs those that answer to outnumber the rest by two.
        if can_reopen && self.hosts.len() < 2 * down + 2 {
            writeln!(
                out,
                "If the missing hosts stay down, run `amalgam fleet replace N --old-machine-is-off` for \
                 each, since too few hosts answer to reopen a log without them. The missing machines \
                 must be off, and are shut out."
            )?;
        } else if can_reopen {
            let groups = text::hosts(risky.iter().filter(|it| it.can_reopen).map(|it| it.group));
            writeln!(
                out,
                "If the missing hosts stay down, `amalgam fleet reopen` gives the groups of {groups} \
                 a majority again. That loses nothing unless a survivor was restored from a backup or \
                 reverted to a snapshot, so it may ask for your word (--no-disk-was-restored). The \
                 missing machines must be off (--machines-off), and are shut out."
            )?;
        }
        Ok(())
    }

    fn group(&self, host: HostId) -> Option<&Group> {
        self.groups.binary_search_by_key(&host, |group| group.group).ok().map(|at| &self.groups[at])
    }
}

impl<'a> Host<'a> {
    fn of(host: HostId, report: &'a Report) -> Self {
        let summary = &report.summary;
        let gated = report.replicas.iter().filter(|it| !it.caught_up).map(|it| it.group);
        let followers = report.replicas.iter().flat_map(|replica| &replica.followers);
        let silent: Vec<_> = followers.filter(|it| it.silent).map(|it| it.host).collect();
        let doubt = text::time(summary.longest_doubt_ms);
        let (awaited, closed) = (&summary.awaited_groups, summary.closed_servers.len() as u32);
        let notes = [
            (!summary.open, summary.standing.clone()),
            (
                !awaited.is_empty(),
                format!("waits for the groups of {}", text::hosts(awaited.clone())),
            ),
            (closed > 0, format!("keeps {} closed", text::count(closed, "server"))),
            (!summary.caught_up, format!("catching up in the groups of {}", text::hosts(gated))),
            (summary.longest_doubt_ms >= DOUBT_SHOWN_MS, format!("in doubt for {doubt}")),
            (!silent.is_empty(), format!("no answer from {}", text::hosts(silent))),
            (
                has_hung_disk(summary),
                format!("its disk has hung for {}", text::time(summary.disk_wait_ms())),
            ),
            (summary.disk_full, "its disk is full".into()),
            (
                summary.kept_bytes.is_some(),
                format!("keeps {} of a damaged log", text::size(summary.kept_bytes())),
            ),
            (summary.strained && summary.transactions > 0, "short of processor time".into()),
            (summary.draining, "draining".into()),
            (
                summary.takes_no_calls(),
                "takes no calls, since it is stopping or being removed".into(),
            ),
        ];
        let notes = notes.into_iter().filter(|(is_so, _)| *is_so).map(|(_, note)| note);
        // The standing says this of the host's own group.
        let guarded = report.replicas.iter().filter(|it| it.group != host);
        let stalls =
            guarded.filter_map(|it| Some(format!("group {}: {}", it.group, it.stall.as_ref()?)));
        let copies = summary.copies_aside.iter().map(|copy| match &copy.excess {
            Some(why) => format!(
                "COMMITS MAY BE LOST: it keeps a copy of the log of host {} aside, since {why}",
                copy.group
            ),
            None => format!("keeps its void copy of the log of host {} aside", copy.group),
        });
        let state = match summary.open {
            false => State::Closed,
            true if summary.takes_no_calls() => State::Closed,
            true if closed > 0 || !awaited.is_empty() => State::Waiting,
            true => State::Open,
        };
        Self {
            host,
            address: None,
            state,
            notes: copies.chain(notes).chain(stalls).collect(),
            summary: Some(summary),
            counters: report.figures.as_ref().map(|figures| &figures.counters),
        }
    }
}
