//! Histories as JSON lines.

use std::{
    fs::File,
    io::{BufRead, BufReader, BufWriter, Write},
    path::Path,
};

use anyhow::Context;
use rayon::prelude::*;
use serde::{Deserialize, Serialize, de::IgnoredAny};

use super::{Attempt, Fault, Final, History};

/// How many lines are parsed at a time, on all cores.
const BATCH_LINES: usize = 1 << 16;

impl History {
    /// Reads the files that the machines of one run recorded, and merges them.
    pub fn load(paths: &[impl AsRef<Path>]) -> anyhow::Result<Self> {
        let load = |path: &Path| Self::read(BufReader::with_capacity(1 << 20, File::open(path)?));
        let paths = paths.iter().map(AsRef::as_ref);
        Self::merge(paths.map(|path| load(path).with_context(|| path.display().to_string())))
    }

    /// Reads one history. An error names its line.
    pub fn read(reader: impl BufRead) -> anyhow::Result<Self> {
        let mut lines = (1_usize..).zip(reader.lines()).peekable();
        let header = loop {
            let (number, text) = lines.next().context("the history is empty")?;
            let place = || format!("line {number}");
            match text.with_context(place)?.trim_start_matches('\u{feff}').trim_end() {
                "" => {}
                text => break serde_json::from_str(text).with_context(place)?,
            }
        };
        let mut history = Self::new(header);
        while lines.peek().is_some() {
            let batch: Vec<_> = lines.by_ref().take(BATCH_LINES).collect();
            let parsed: Vec<_> = batch
                .into_par_iter()
                .map(|(number, text)| Line::parse(text).with_context(|| format!("line {number}")))
                .collect();
            for line in parsed {
                match line? {
                    Line::Attempt(attempt) => history.attempts.push(attempt),
                    Line::Fault(fault) => history.faults.push(fault),
                    Line::Final(cell) => history.finals.push(cell),
                    Line::Blank => {}
                }
            }
        }
        Ok(history)
    }

    /// Writes the history to a new file.
    pub fn save(&self, path: &Path) -> anyhow::Result<()> {
        let save = || self.write(BufWriter::with_capacity(1 << 20, File::create(path)?));
        save().with_context(|| format!("writing {}", path.display()))
    }

    /// Writes the history.
    pub fn write(&self, mut writer: impl Write) -> std::io::Result<()> {
        write_lines(&mut writer, [&self.header])?;
        write_lines(&mut writer, &self.faults)?;
        write_lines(&mut writer, &self.attempts)?;
        write_lines(&mut writer, &self.finals)?;
        writer.flush()
    }
}

fn write_lines(
    writer: &mut impl Write,
    lines: impl IntoIterator<Item = impl Serialize>,
) -> std::io::Result<()> {
    lines.into_iter().try_for_each(|line| {
        serde_json::to_writer(&mut *writer, &line)?;
        writer.write_all(b"\n")
    })
}

enum Line {
    Attempt(Attempt),
    Fault(Fault),
    Final(Final),
    Blank,
}

/// The fields that tell the kinds of line apart.
#[derive(Deserialize)]
struct Marks {
    outcome: Option<IgnoredAny>,
    fault: Option<IgnoredAny>,
    r#final: Option<IgnoredAny>,
}

impl Line {
    fn parse(text: std::io::Result<String>) -> anyhow::Result<Self> {
        let text = text?;
        if text.trim().is_empty() {
            return Ok(Self::Blank);
        }
        Ok(match serde_json::from_str(&text)? {
            Marks { outcome: None, fault: Some(_), .. } => {
                Self::Fault(serde_json::from_str(&text)?)
            }
            Marks { outcome: None, r#final: Some(_), .. } => {
                Self::Final(serde_json::from_str(&text)?)
            }
            _ => {
                let mut attempt: Attempt = serde_json::from_str(&text)?;
                attempt.ops.shrink_to_fit();
                Self::Attempt(attempt)
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SAMPLE: &str = r#"{"trace":1,"name":"two","hosts":2,"services":[{"name":"stock","state":"recoverable","tier":3}],"seed":9}
{"fault":"cut","one_way":true,"at_us":20,"hosts":[1],"for_us":30}
{"fault":"kill_service","service":0,"at_us":90,"hosts":[0]}
{"id":4,"try":1,"from":0,"due_us":1,"begin_us":2,"commit_us":7,"end_us":8,"outcome":"unknown","resolved":"committed","resolved_us":60,"ops":[{"op":"add","host":1,"service":0,"key":"a","delta":0,"sent_us":3,"done_us":6,"saw":{"writer":null,"value":0}}]}
{"id":5,"try":0,"from":1,"due_us":1,"begin_us":2,"end_us":9,"outcome":"aborted","reason":"deadlock","cycle":["5.0","4.1"],"ops":[{"op":"read","host":1,"service":0,"key":"a","sent_us":4,"nested":true}]}
{"final":{"host":1,"service":0,"key":"a"},"saw":{"writer":"4.1","value":0}}
"#;

    fn read(text: &str) -> anyhow::Result<History> {
        History::read(text.as_bytes())
    }

    #[test]
    fn what_is_read_is_written_back_unchanged() {
        let mut written = Vec::new();
        read(SAMPLE).unwrap().write(&mut written).unwrap();
        assert_eq!(String::from_utf8(written).unwrap(), SAMPLE);
    }

    #[test]
    fn unknown_fields_are_ignored() {
        let odd = SAMPLE.replace(r#""try":1"#, r#""try":1,"fault":"not a fault","colour":[1]"#);
        assert_eq!(read(&odd).unwrap(), read(SAMPLE).unwrap());
    }

    #[test]
    fn a_history_may_begin_with_a_byte_order_mark_and_a_blank_line() {
        let saved = format!("\u{feff}\n{SAMPLE}").replace('\n', "\r\n");
        assert_eq!(read(&saved).unwrap(), read(SAMPLE).unwrap());
    }

    #[test]
    fn an_error_names_its_line() {
        let error = read(&SAMPLE.replace(r#"["5.0","#, r#"["5","#)).unwrap_err();
        assert!(format!("{error:#}").starts_with("line 5: \"5\" is not an attempt"), "{error:#}");
    }

    #[test]
    fn merging_keeps_each_fault_once_and_the_worst_clock() {
        let merge_with = |other: String| History::merge([read(SAMPLE), read(&other)]);
        let history = merge_with(SAMPLE.replace("seed", "clock_error_us")).unwrap();
        assert_eq!((history.attempts.len(), history.faults.len()), (4, 2));
        assert_eq!(history.header.clock_error_us, Some(9));
        assert!(merge_with(SAMPLE.replace("two", "other")).is_err());
    }
}
