//! `amalgam slow`

use std::{cmp::Reverse, fmt::Write};

use amalgam_wire::{
    HostId,
    inspect::{Delay, Question, Report, Slow},
};
use anyhow::Result;
use serde::Serialize;

use super::survey::{Reach, Survey};
use crate::text;

/// A host answers about so many transactions at once.
const ABOUT_MAX: usize = 64;

#[derive(clap::Args)]
pub struct Args {
    /// How many of the slowest to show
    #[arg(long, short = 'n', default_value_t = 20)]
    limit: usize,
    /// Only those that have ended within so many seconds
    #[arg(long, value_name = "SECONDS", default_value_t = 600)]
    last: u32,
    /// Print JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    reach: Reach,
}

#[derive(Serialize)]
struct Row<'a> {
    #[serde(flatten)]
    slow: &'a Slow,
    longest_call: Option<Found>,
    longest_wait: Option<Found>,
}

#[derive(Serialize)]
struct Found {
    host: HostId,
    #[serde(flatten)]
    delay: Delay,
}

pub fn run(args: Args) -> Result<bool> {
    let survey = args.reach.survey(&Question { slow: Some(true), ..Question::default() })?;
    let all = survey.reports.values().flat_map(|report| &report.slow);
    let mut rows = Vec::from_iter(all.filter(|it| it.ago_ms < u64::from(args.last) * 1000));
    rows.sort_by_key(|it| Reverse(it.total_ms));
    rows.truncate(args.limit);
    let rows = explain(&rows, &args.reach, &survey)?;
    if args.json {
        text::print_json(&rows)?;
    } else if rows.is_empty() {
        text::print("no transaction has been slow lately")?;
    } else {
        text::print(&table(&rows)?)?;
    }
    Ok(survey.is_whole())
}

/// Only the host of a server knows how long its calls and waits took.
fn explain<'a>(slow: &[&'a Slow], reach: &Reach, first: &Survey) -> Result<Vec<Row<'a>>> {
    let mut rows = Vec::new();
    for some in slow.chunks(ABOUT_MAX) {
        let about = some.iter().map(|it| it.txn).collect();
        let question = Question { about, delays: Some(true), ..Question::default() };
        let survey = reach.survey_without(&question, &first.missing)?;
        let longest = |slow: &Slow, list: fn(&Report) -> &[Delay]| {
            let all =
                survey.reports.iter().flat_map(|it| list(it.1).iter().map(move |d| (*it.0, d)));
            let (host, delay) =
                all.filter(|it| it.1.txn == slow.txn).max_by_key(|it| it.1.took_ms)?;
            Some(Found { host, delay: delay.clone() })
        };
        rows.extend(some.iter().map(|slow| Row {
            slow,
            longest_call: longest(slow, |it| &it.long_calls),
            longest_wait: longest(slow, |it| &it.long_waits),
        }));
    }
    Ok(rows)
}

impl Found {
    fn in_words(&self) -> String {
        let Delay { server, took_ms, key, holder, .. } = &self.delay;
        let key = key.as_ref().map(|it| format!("for \"{it}\" of ")).unwrap_or("in ".into());
        let holder = holder.map(|it| format!(", held by {it}")).unwrap_or_default();
        format!("{} {key}{}@{}{holder}", text::time(*took_ms), text::name(server), self.host)
    }
}

fn table(rows: &[Row]) -> Result<String> {
    let mut out = String::from(
        "TRANSACTION\tAGO\tTOOK\tBEFORE\tOWNER\tCALLS\tVOTES\tEND\tPID\tIT\tLABEL\tLONGEST CALL\tLONGEST WAIT\n",
    );
    for Row { slow: it, longest_call, longest_wait } in rows {
        let times = [
            it.ago_ms,
            it.total_ms,
            it.before_ms,
            it.owner_ms,
            it.calls_ms,
            it.votes_ms,
            it.end_ms,
        ];
        let pid = it.owner.map_or("-".into(), |owner| owner.pid.to_string());
        let outcome = if it.abort.is_some() { "aborted" } else { "committed" };
        let (times, label) = (times.map(text::time).join("\t"), text::name(it.label()));
        let [call, wait] =
            [longest_call, longest_wait].map(|it| it.as_ref().map_or("-".into(), Found::in_words));
        writeln!(out, "{}\t{times}\t{pid}\t{outcome}\t{label}\t{call}\t{wait}", it.txn)?;
    }
    Ok(out)
}
