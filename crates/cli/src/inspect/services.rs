//! `amalgam services`, and which of them `amalgam status` misses.

use std::{collections::BTreeSet, fmt::Write};

use amalgam_wire::{
    HostId,
    inspect::{Presence, Question, Report, Server},
};
use anyhow::Result;
use serde::Serialize;

use super::survey::{Reach, Survey};
use crate::text;

#[derive(clap::Args)]
pub struct Args {
    /// Print JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    excused: Excused,
    #[command(flatten)]
    reach: Reach,
}

#[derive(clap::Args)]
pub struct Excused {
    /// A server that runs only now and then, such as a batch job's. May be repeated
    #[arg(long, value_name = "NAME")]
    may_be_missing: Vec<String>,
}

#[derive(Serialize)]
pub struct Row {
    pub server: String,
    pub host: HostId,
    pub state: State,
    service: Option<String>,
    bytes: u64,
    pid: Option<i32>,
    /// The further processes that wait for its name.
    successors: u32,
    lists_callers: bool,
    /// Why it takes no calls, or could not take its service over.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub why: Option<String>,
    /// The operator has said that it runs only now and then.
    #[serde(skip)]
    is_excused: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum State {
    Running,
    /// Its process takes no calls yet, and one that hangs never will.
    Starting,
    Standby,
    /// It is a standby that could not take its service over.
    Unready,
    /// It has a process, but its service runs nowhere.
    Waiting,
    /// It runs, but its host vetoes every call to it.
    Closed,
    /// It should run, and has no process.
    Missing,
    /// Its gateway runs, but no handler takes its calls.
    Unattended,
    /// It has no process here, but runs on another host or is excused.
    Stopped,
    /// Only its host's config names it.
    Unseen,
}

impl Row {
    pub fn is_missed(&self) -> bool {
        matches!(self.state, State::Missing | State::Unattended | State::Waiting | State::Closed)
            || self.state == State::Starting && !self.is_excused
    }
}

/// What stands in the way of each of these, and what to do about those that are missing. A line for each.
pub fn advice(rows: &[Row]) -> String {
    let reasons = rows.iter().filter_map(|it| {
        let why = it.why.as_ref()?.replace(char::is_control, "?");
        Some(format!("{} on host {}: {why}.\n", text::name(&it.server), it.host))
    });
    let remedies = rows.iter().filter_map(|it| match (it.state, &it.service) {
        (State::Missing | State::Unattended, None) => Some(
            "Start what is missing. If it is gone for good, run `amalgam retire NAME` on its host.\n".into(),
        ),
        (State::Starting, _) if it.is_missed() => Some(
            "What is starting takes no calls yet. If that lasts, see its process's output, or restart it.\n".into(),
        ),
        (State::Missing | State::Unattended | State::Waiting, Some(service)) => Some(format!(
            "The service {0} takes no calls, and `amalgam service list` says why. If it is gone for good, \
             run `amalgam service retire {0} --delete-its-data`.\n",
            text::name(service)
        )),
        _ => None,
    });
    reasons.chain(BTreeSet::from_iter(remedies)).collect()
}

pub fn run(args: Args) -> Result<bool> {
    let question = Question { servers: Some(true), streams: true, ..Question::default() };
    let survey = args.reach.survey(&question)?;
    let rows = rows(&survey, &args.excused);
    let is_well = !rows.iter().any(Row::is_missed);
    if args.json {
        text::print_json(&rows)?;
    } else if rows.is_empty() {
        text::print("no server has attached yet")?;
    } else {
        text::print(&(table(&rows)? + &advice(&rows)))?;
    }
    Ok(survey.is_whole() && is_well)
}

/// In order of name and host. The survey must have asked for servers.
pub fn rows(survey: &Survey, excused: &Excused) -> Vec<Row> {
    let all = survey.reports.iter().flat_map(|(&host, it)| servers(it).map(move |it| (host, it)));
    let all = Vec::from_iter(all);
    let alive = all.iter().map(|(_, it)| it);
    let alive = alive.filter(|it| !matches!(it.presence(), Presence::Missing | Presence::Standby));
    let alive_services = BTreeSet::from_iter(alive.filter_map(|it| it.service.clone()));
    // A host of 0.3.0 does not say which service a server belongs to.
    let earlier = survey.reports.values().filter(|it| it.servers.is_empty());
    let on_earlier_hosts = BTreeSet::from_iter(earlier.flat_map(|it| &it.summary.servers));

    let row = |(host, it): (HostId, Server)| {
        let runs_elsewhere = it.service.as_ref().is_some_and(|service| {
            alive_services.contains(service) || on_earlier_hosts.contains(&it.name)
        });
        let is_excused = excused.may_be_missing.contains(&it.name);
        let state = match it.presence() {
            Presence::Running if it.closure.is_some() => State::Closed,
            Presence::Running => State::Running,
            Presence::Starting => State::Starting,
            Presence::Standby if !runs_elsewhere => State::Waiting,
            Presence::Standby if it.obstacle.is_some() => State::Unready,
            Presence::Standby => State::Standby,
            Presence::Unseen => State::Unseen,
            _ if is_excused => State::Stopped,
            Presence::Unattended => State::Unattended,
            Presence::Missing if runs_elsewhere => State::Stopped,
            Presence::Missing => State::Missing,
        };
        let why = it.closure.or(it.obstacle).filter(|_| state != State::Stopped);
        let Server { name: server, service, bytes, successors, lists_callers, .. } = it;
        let pid = it.process.map(|it| it.pid);
        Row { server, host, state, service, bytes, pid, successors, lists_callers, why, is_excused }
    };
    let mut rows = Vec::from_iter(all.into_iter().map(row));
    rows.sort_by(|a, b| (&a.server, a.host).cmp(&(&b.server, b.host)));
    rows
}

/// A host of 0.3.0 names only those that run.
fn servers(report: &Report) -> impl Iterator<Item = Server> {
    let running = report.summary.servers.iter().filter(|_| report.servers.is_empty()).map(|name| {
        let bytes = report.streams.iter().find(|it| it.server == *name).map_or(0, |it| it.bytes);
        Server { name: name.clone(), bytes, ..Server::default() }
    });
    report.servers.iter().cloned().chain(running)
}

fn table(rows: &[Row]) -> Result<String> {
    let mut out = String::from("SERVER\tHOST\tSTATE\tSIZE\tPID\tCALLERS\tSERVICE\n");
    for it in rows {
        let mut state = format!("{:?}", it.state).to_lowercase();
        if it.successors > 0 {
            write!(state, ", {} waiting", it.successors)?;
        }
        let pid = it.pid.map_or("-".into(), |it| it.to_string());
        let callers = if it.lists_callers { "listed" } else { "any" };
        let (server, size) = (text::name(&it.server), text::size(it.bytes));
        let service = text::name(it.service.as_deref().unwrap_or("-"));
        writeln!(out, "{server}\t{}\t{state}\t{size}\t{pid}\t{callers}\t{service}", it.host)?;
    }
    Ok(out)
}
