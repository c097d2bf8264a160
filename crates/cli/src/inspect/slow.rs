//! `amalgam slow`

use std::{cmp::Reverse, fmt::Write};

use amalgam_wire::inspect::{Question, Slow};
use anyhow::Result;

use super::survey::Reach;
use crate::text;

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

pub fn run(args: Args) -> Result<bool> {
    let survey = args.reach.survey(&Question { slow: Some(true), ..Question::default() })?;
    let all = survey.reports.values().flat_map(|report| &report.slow);
    let mut rows = Vec::from_iter(all.filter(|it| it.ago_ms < u64::from(args.last) * 1000));
    rows.sort_by_key(|it| Reverse(it.total_ms));
    rows.truncate(args.limit);
    if args.json {
        text::print_json(&rows)?;
    } else if rows.is_empty() {
        text::print("no transaction has been slow lately")?;
    } else {
        text::print(&table(&rows)?)?;
    }
    Ok(survey.is_whole())
}

fn table(rows: &[&Slow]) -> Result<String> {
    let mut out =
        String::from("TRANSACTION\tAGO\tTOOK\tBEFORE\tOWNER\tCALLS\tVOTES\tEND\tPID\tIT\tLABEL\n");
    for it in rows {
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
        writeln!(out, "{}\t{times}\t{pid}\t{outcome}\t{label}", it.txn)?;
    }
    Ok(out)
}
