//! `amalgam log`

mod dump;

use std::{cmp::Reverse, fmt::Write};

use amalgam_core::replica::Examined;
use amalgam_daemon::{Finding, HostConfig};
use amalgam_wire::{
    HostId,
    inspect::{Question, Stream},
};
use anyhow::Result;
use serde::Serialize;
use serde_json::json;

use super::{Daemons, survey::Reach};
use crate::text;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Show whose records the logs must keep, largest first, on every host
    Pins(PinsArgs),
    /// Check a log of this machine as a start would, and change nothing; its daemon may be down
    Verify(Disk),
    /// Print the records in a log of this machine, oldest first; its daemon may be down
    Dump(dump::Args),
}

#[derive(clap::Args)]
pub struct PinsArgs {
    /// How many to show
    #[arg(long, short = 'n', default_value_t = 20)]
    limit: usize,
    /// Only the servers of this host
    #[arg(long)]
    host: Option<HostId>,
    /// Print JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    reach: Reach,
}

#[derive(clap::Args)]
pub struct Disk {
    /// Whose log, in a cluster's directory
    #[arg(long)]
    host: Option<HostId>,
    /// Print JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    daemons: Daemons,
}

#[derive(Serialize)]
struct Pin<'a> {
    host: HostId,
    #[serde(flatten)]
    stream: &'a Stream,
    /// Unknown on a disk.
    attached: Option<bool>,
}

pub fn run(command: Command) -> Result<bool> {
    match command {
        Command::Pins(args) => pins(args),
        Command::Verify(disk) => verify(disk),
        Command::Dump(args) => dump::run(args),
    }
}

impl Disk {
    fn config(&self) -> Result<HostConfig> {
        self.daemons.config(self.host)
    }
}

fn pins(args: PinsArgs) -> Result<bool> {
    let survey = args.reach.survey(&Question { streams: true, ..Question::default() })?;
    let reports = survey.reports.iter().filter(|(host, _)| args.host.is_none_or(|it| it == **host));
    let pins = largest_first(reports.flat_map(|(&host, report)| {
        let attached = |stream: &Stream| Some(report.summary.servers.contains(&stream.server));
        report.streams.iter().map(move |stream| Pin { host, stream, attached: attached(stream) })
    }));
    let pins = &pins[..pins.len().min(args.limit)];
    if args.json {
        text::print_json(&pins)?;
    } else {
        text::print(&table(pins)?)?;
    }
    Ok(survey.is_whole())
}

fn verify(disk: Disk) -> Result<bool> {
    let config = disk.config()?;
    let finding = config.verify_log()?;
    let (verdict, why, groups) = match &finding {
        Finding::Sound(groups)
            if groups.iter().any(|it| it.aside.is_none() && !lack(it).is_empty()) =>
        {
            ("incomplete", "every checksum is right, but it has yet to fetch records", &groups[..])
        }
        Finding::Sound(groups) => {
            ("sound", "every checksum is right, and no record is missing", &groups[..])
        }
        Finding::Moving => {
            ("in use", "no damage was met twice; stop its daemon for a full check", &[][..])
        }
        Finding::Empty => ("empty", "a daemon would rebuild it from the other replicas", &[][..]),
        Finding::Bad(why) => ("bad", why.as_str(), &[][..]),
    };
    let pins = largest_first(groups.iter().flat_map(|group| {
        group.streams.iter().map(|stream| Pin { host: group.group, stream, attached: None })
    }));
    if disk.json {
        let groups = groups.iter().map(|it| {
            json!({ "group": it.group, "term": it.term, "applied": it.applied,
                "rebuilding": it.rebuilding, "aside": it.aside, "open": it.open,
                "incomplete_servers": it.incomplete_servers })
        });
        let groups: Vec<_> = groups.collect();
        text::print_json(
            &json!({ "verdict": verdict, "why": why, "groups": groups, "pins": pins }),
        )?;
    } else {
        let mut out = format!("{} is {verdict}: {why}\n", config.log.display());
        if !groups.is_empty() {
            writeln!(out, "\nGROUP\tTERM\tCOMMITTED UP TO\tOPEN TRANSACTIONS\tNOTE")?;
            for it in groups {
                let note = it.aside.map_or(lack(it), |name| format!("set aside, as group {name}"));
                writeln!(out, "{}\t{}\t{}\t{}\t{note}", it.group, it.term, it.applied, it.open)?;
            }
            write!(out, "\n{}", table(&pins[..pins.len().min(10)])?)?;
        }
        text::print(&out)?;
    }
    Ok(matches!(verdict, "sound" | "in use"))
}

/// What a replica lacks, if anything.
fn lack(group: &Examined) -> String {
    let servers =
        Vec::from_iter(group.incomplete_servers.iter().map(|it| text::name(it).to_string()));
    match group.rebuilding {
        true => "not yet rebuilt".into(),
        false if servers.is_empty() => String::new(),
        false => format!("lacks records of {}", servers.join(", ")),
    }
}

fn largest_first<'a>(pins: impl Iterator<Item = Pin<'a>>) -> Vec<Pin<'a>> {
    let mut pins: Vec<_> = pins.collect();
    pins.sort_by_key(|pin| Reverse(pin.stream.bytes));
    pins
}

fn table(pins: &[Pin]) -> Result<String> {
    let mut out =
        String::from("HOST\tSERVER\tPINS\tAT CHECKPOINT\tTAIL\tRECORDS\tOLDEST OPEN\tNOTE\n");
    for Pin { host, stream, attached } in pins {
        let (server, tail) = (text::name(&stream.server), stream.tail);
        let (bytes, kept) = (text::size(stream.bytes), text::size(stream.kept_bytes));
        let records = stream.next.saturating_sub(tail);
        let open = stream.oldest_open.map_or("-".into(), |txn| txn.to_string());
        let note = if *attached == Some(false) { "away, so its tail cannot move" } else { "" };
        writeln!(out, "{host}\t{server}\t{bytes}\t{kept}\t{tail}\t{records}\t{open}\t{note}")?;
    }
    Ok(out)
}
