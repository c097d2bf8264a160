//! Tables, and figures in words.

use std::{
    env,
    io::{self, IsTerminal, Write},
};

use amalgam_wire::HostId;
use ratatui::crossterm::terminal;
use serde::Serialize;
use tabwriter::TabWriter;
use textwrap::{Options, WordSplitter, core::display_width};

/// Aligns the cells of lines that follow each other, which are separated by tabs.
pub fn print(text: &str) -> io::Result<()> {
    print_within(text, usize::MAX)
}

/// The same, and wraps each line that is wider than `width`.
pub fn print_within(text: &str, width: usize) -> io::Result<()> {
    let mut out = Vec::new();
    for line in align(text)?.lines().map(str::trim_end) {
        // The rest goes under the last cell, if that leaves it room.
        let last_cell = line.rfind("  ").map_or(0, |gap| display_width(&line[..gap + 2]));
        let indent = " ".repeat(if last_cell <= width / 2 { last_cell } else { 4 });
        let options = Options::new(width).word_splitter(WordSplitter::NoHyphenation);
        writeln!(out, "{}", textwrap::fill(line, options.subsequent_indent(&indent)))?;
    }
    write_out(&out)
}

/// A reader that has seen enough may close the pipe. The command then still ends with its own exit code.
pub fn write_out(bytes: &[u8]) -> io::Result<()> {
    match io::stdout().write_all(bytes) {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(()),
        result => result,
    }
}

/// Whether no line of the text would be wrapped.
pub fn fits(text: &str, width: usize) -> io::Result<bool> {
    Ok(align(text)?.lines().all(|line| display_width(line.trim_end()) <= width))
}

/// `COLUMNS`, or else the terminal's width. A pipe has no limit, so that `grep` sees whole lines.
pub fn output_width() -> usize {
    let of_terminal = || Some(terminal::size().ok()?.0.into());
    let columns = env::var("COLUMNS").ok().and_then(|it| it.parse().ok());
    let width = columns.or_else(|| io::stdout().is_terminal().then(of_terminal)?);
    width.filter(|&it| it > 0).unwrap_or(usize::MAX)
}

fn align(text: &str) -> io::Result<String> {
    let mut table = TabWriter::new(Vec::new()).minwidth(0).padding(2);
    table.write_all(text.as_bytes())?;
    Ok(String::from_utf8_lossy(&table.into_inner().map_err(io::Error::other)?).into())
}

pub fn print_json(value: &impl Serialize) -> io::Result<()> {
    write_out((serde_json::to_string_pretty(value)? + "\n").as_bytes())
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
