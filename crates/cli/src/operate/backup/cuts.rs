//! How users name a backup's cuts, and how those are shown.

use std::{
    fmt,
    process::ExitCode,
    str::FromStr,
    time::{Duration, SystemTime},
};

use amalgam_daemon::backup::{Archive, CutName, Manifest, RestorePoint};
use anyhow::{Context, Error, Result, bail};
use jiff::{Span, SpanRelativeTo, Timestamp};
use serde::Serialize;
use serde_json::{Value, json};

use crate::text;

/// What `--at` says.
#[derive(Clone, Copy)]
pub enum At {
    Number(u64),
    Time(Timestamp),
}

impl FromStr for At {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let text = text.trim();
        let at = text.parse().map(Self::Number).or_else(|_| text.parse().map(Self::Time));
        at.context("name a cut's number, or a time with its offset, such as 2026-03-01T14:30:00Z")
    }
}

/// Such as "10s" or "7d".
pub fn duration(text: &str) -> Result<Duration> {
    let span: Span = text.trim().parse().context("name a time with its unit, such as 10s or 7d")?;
    Ok(span.to_duration(SpanRelativeTo::days_are_24_hours())?.try_into()?)
}

/// The last cut, unless `at` names another.
pub fn choose(archive: &Archive, at: Option<At>) -> Result<CutName> {
    let cuts = archive.cuts()?;
    let chosen = cuts.iter().rfind(|cut| match at {
        None => true,
        Some(At::Number(number)) => cut.number == number,
        Some(At::Time(time)) => cut.time <= SystemTime::from(time),
    });
    match chosen {
        Some(&cut) => Ok(cut),
        None if cuts.is_empty() => bail!("the backup is unfinished: it has no cut yet"),
        None => bail!("the backup has no such cut; see `amalgam backup list`"),
    }
}

#[derive(Serialize)]
pub struct Summary {
    cut: u64,
    time: Timestamp,
    bytes: u64,
    restore_points: Vec<RestorePoint>,
    notes: Vec<String>,
}

impl Summary {
    pub fn new(name: CutName, manifest: &Manifest) -> Result<Self> {
        Ok(Self {
            cut: name.number,
            time: name.time.try_into()?,
            bytes: manifest.bytes(),
            restore_points: manifest.restore_points.clone(),
            notes: manifest.notes.clone(),
        })
    }

    /// Prints either the words, or a line of JSON with the fields of `more` too.
    pub fn print(&self, json: bool, words: &str, more: Value) -> Result<()> {
        #[derive(Serialize)]
        struct Line<'a> {
            #[serde(flatten)]
            summary: &'a Summary,
            #[serde(flatten)]
            more: Value,
        }
        if json {
            return print_line(serde_json::to_string(&Line { summary: self, more })?);
        }
        print_line(words)?;
        self.notes.iter().try_for_each(|note| print_line(format!("  {note}")))?;
        self.restore_points.iter().try_for_each(|RestorePoint { host, service, name, failure }| {
            let point = match (name, failure.as_deref().unwrap_or_default()) {
                (Some(name), _) => format!("has the restore point {}", text::name(name)),
                (None, why) => format!("has NO restore point: {}", text::name(why)),
            };
            print_line(format!("  the database of {service:?} on host {host} {point}"))
        })
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "cut {} of {:.3} ({})", self.cut, self.time, text::size(self.bytes))
    }
}

/// Prints a line for each cut, also after one that is damaged.
pub fn report_each(
    cuts: Vec<CutName>,
    json: bool,
    verdict: &str,
    examine: impl Fn(CutName) -> Result<Summary>,
) -> Result<ExitCode> {
    let mut code = ExitCode::SUCCESS;
    for cut in cuts {
        match examine(cut) {
            Ok(summary) => summary.print(json, &format!("{summary}{verdict}"), json!({}))?,
            Err(error) => {
                code = ExitCode::FAILURE;
                match json {
                    true => {
                        print_line(json!({ "cut": cut.number, "error": format!("{error:#}") }))?
                    }
                    false => {
                        print_line(format!("cut {} cannot be restored: {error:#}", cut.number))?
                    }
                }
            }
        }
    }
    Ok(code)
}

fn print_line(line: impl fmt::Display) -> Result<()> {
    Ok(text::write_out(format!("{line}\n").as_bytes())?)
}
