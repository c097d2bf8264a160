//! Tables, and figures in words.

use std::io::{self, Write};

use amalgam_wire::HostId;
use serde::Serialize;
use tabwriter::TabWriter;

/// Aligns the cells of lines that follow each other, which are separated by tabs.
pub fn print(text: &str) -> io::Result<()> {
    let mut table = TabWriter::new(Vec::new()).minwidth(0).padding(2);
    table.write_all(text.as_bytes())?;
    let aligned = table.into_inner().map_err(io::Error::other)?;
    let mut out = io::BufWriter::new(io::stdout().lock());
    String::from_utf8_lossy(&aligned)
        .lines()
        .try_for_each(|it| writeln!(out, "{}", it.trim_end()))?;
    out.flush()
}

pub fn print_json(value: &impl Serialize) -> io::Result<()> {
    writeln!(io::stdout(), "{}", serde_json::to_string_pretty(value)?)
}

pub fn time(ms: u64) -> String {
    match ms {
        0..1000 => format!("{ms} ms"),
        1000..120_000 => format!("{:.1} s", ms as f64 / 1e3),
        120_000..7_200_000 => format!("{} min", ms / 60_000),
        _ => format!("{} h", ms / 3_600_000),
    }
}

pub fn size(bytes: u64) -> String {
    match bytes {
        0..1000 => format!("{bytes} B"),
        1000..1_000_000 => format!("{:.1} kB", bytes as f64 / 1e3),
        _ => format!("{:.1} MB", bytes as f64 / 1e6),
    }
}

/// Such as "1 host" or "3 hosts".
pub fn count(number: u32, noun: &str) -> String {
    format!("{number} {noun}{}", if number == 1 { "" } else { "s" })
}

/// Such as "host 3" or "hosts 0, 2, 5-9".
pub fn hosts(hosts: impl IntoIterator<Item = HostId>) -> String {
    let mut hosts: Vec<_> = hosts.into_iter().collect();
    hosts.sort_unstable();
    hosts.dedup();
    let runs = hosts.chunk_by(|a, b| a + 1 == *b).map(|run| match run {
        [first, _, .., last] => format!("{first}-{last}"),
        _ => list(run),
    });
    format!("host{} {}", if hosts.len() == 1 { "" } else { "s" }, list(runs))
}

pub fn list(items: impl IntoIterator<Item: ToString>) -> String {
    items.into_iter().map(|item| item.to_string()).collect::<Vec<_>>().join(", ")
}

/// Any process chooses its own name, and must not reach the operator's terminal with it.
pub fn name(server: &str) -> impl std::fmt::Display {
    server.escape_debug()
}
