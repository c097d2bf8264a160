//! Reads a trace a line at a time, so that one of any length fits in memory.

use std::io::BufRead;

use roaring::RoaringTreemap;
use serde_json::{Map, Value};

use super::{FaultLine, Transaction};
use crate::history::Header;

/// A line after the header.
#[derive(Debug)]
pub enum Event {
    /// Something to run.
    Transaction(Transaction),
    /// Something to break.
    Fault(FaultLine),
}

impl Event {
    fn at_us(&self) -> u64 {
        match self {
            Self::Transaction(transaction) => transaction.at_us,
            Self::Fault(line) => line.fault.at_us,
        }
    }
}

/// What is wrong with a trace, and where.
#[derive(Debug, thiserror::Error)]
#[error("line {line}: {problem}")]
pub struct TraceError {
    /// From 1.
    pub line: u64,
    /// For people.
    pub problem: String,
}

/// Yields a trace's events, each checked against the header and against those before it.
pub struct Reader<R> {
    lines: Lines<R>,
    header: Header,
    at_us: u64,
    ids: RoaringTreemap,
}

impl<R: BufRead> Reader<R> {
    /// Reads the header.
    pub fn new(input: R) -> Result<Self, TraceError> {
        let mut lines = Lines { input, text: String::new(), number: 0 };
        let header = lines.advance().and_then(|found| match found {
            true => parse_header(&lines.text),
            false => Err("the trace is empty".into()),
        });
        let header = header.map_err(|problem| lines.error(problem))?;
        Ok(Self { lines, header, at_us: 0, ids: RoaringTreemap::new() })
    }

    /// The first line.
    pub fn header(&self) -> &Header {
        &self.header
    }

    fn read(&mut self) -> Result<Option<Event>, String> {
        if !self.lines.advance()? {
            return Ok(None);
        }
        let event = parse_event(&self.lines.text).map_err(describe)?;
        if event.at_us() < self.at_us {
            return Err(format!("`at_us` goes back from {} to {}", self.at_us, event.at_us()));
        }
        self.at_us = event.at_us();
        match &event {
            Event::Fault(fault) => fault.check(&self.header)?,
            Event::Transaction(new) if self.ids.insert(new.id) => new.check(&self.header)?,
            Event::Transaction(again) => return Err(format!("id {} is used twice", again.id)),
        }
        Ok(Some(event))
    }
}

impl<R: BufRead> Iterator for Reader<R> {
    type Item = Result<Event, TraceError>;

    fn next(&mut self) -> Option<Self::Item> {
        self.read().map_err(|problem| self.lines.error(problem)).transpose()
    }
}

struct Lines<R> {
    input: R,
    text: String,
    number: u64,
}

impl<R: BufRead> Lines<R> {
    /// Moves to the next line that is not blank, if there is one.
    fn advance(&mut self) -> Result<bool, String> {
        loop {
            self.text.clear();
            self.number += 1;
            let bytes = self.input.read_line(&mut self.text).map_err(|error| error.to_string())?;
            if self.text.starts_with('\u{feff}') {
                self.text.remove(0);
            }
            if bytes == 0 || !self.text.trim_start().is_empty() {
                return Ok(bytes > 0);
            }
        }
    }

    fn error(&self, problem: String) -> TraceError {
        TraceError { line: self.number, problem }
    }
}

fn parse_header(line: &str) -> Result<Header, String> {
    match serde_json::from_str(line.trim_end()) {
        Ok(Header { trace: 1, hosts: 0, .. }) => Err("there are no hosts".into()),
        Ok(header @ Header { trace: 1, .. }) => Ok(header),
        Ok(Header { trace, .. }) => Err(format!("version {trace} of the format is not known")),
        Err(error) => Err(format!("bad header: {}", describe(error))),
    }
}

/// Nearly every line is a transaction, so only the others pay for a second look.
fn parse_event(line: &str) -> serde_json::Result<Event> {
    let line = line.trim_end();
    serde_json::from_str(line).map(Event::Transaction).or_else(|as_transaction| {
        let fields: Map<String, Value> = serde_json::from_str(line)?;
        match fields.contains_key("fault") {
            true => FaultLine::new(fields).map(Event::Fault),
            false => Err(as_transaction),
        }
    })
}

/// Serde sees one line at a time, and would call each of them line 1.
fn describe(error: serde_json::Error) -> String {
    error.to_string().replace(" at line 1 column ", " at column ")
}

#[cfg(test)]
mod tests {
    use crate::trace::{Trace, ops};

    const HEADER: &str = r#"{"trace":1,"name":"t","hosts":2,"services":[{"name":"a","state":"volatile","x":1}],"note":[2]}"#;

    #[test]
    fn a_trace_is_written_as_it_was_read() {
        let text = [
            HEADER,
            r#"{"id":7,"at_us":5,"from":1,"steps":[{"op":"add","host":0,"service":0,"key":"a","delta":-2,"bytes":9,"then":[{"op":"all","steps":[{"op":"sleep","us":3},{"op":"read","host":1,"service":0,"key":"b"}]}]},{"op":"read","host":1,"service":0,"key":"c"}],"end":"abandon","retries":2,"timeout_ms":50}"#,
            r#"{"fault":"rollback","to_us":2,"at_us":6,"hosts":[1],"for_us":8,"id":"mine"}"#,
            "",
        ]
        .join("\n");
        let trace = Trace::read(text.as_bytes()).unwrap();
        assert_eq!(ops(&trace.transactions[0].steps).map(|op| &*op.key).collect::<String>(), "abc");
        let mut written = Vec::new();
        trace.write(&mut written).unwrap();
        assert_eq!(String::from_utf8(written).unwrap(), text);
    }

    #[test]
    fn a_trace_may_have_a_byte_order_mark_and_crlf_line_ends() {
        let text =
            format!("\u{feff}{HEADER}\r\n{}\r\n", r#"{"id":7,"at_us":5,"from":1,"steps":[]}"#);
        let trace = Trace::read(text.as_bytes()).unwrap();
        assert_eq!((trace.header.hosts, trace.transactions[0].id), (2, 7));
    }

    #[test]
    fn a_bad_line_is_named() {
        let first = r#"{"id":1,"at_us":10,"from":0,"steps":[],"unknown":{}}"#;
        let step = |step: &str| format!(r#"{{"id":2,"at_us":10,"from":0,"steps":[{step}]}}"#);
        let nested = r#"{"op":"read","host":0,"service":0,"key":"k","then":[{"op":"read","host":0,"service":1,"key":"k"}]}"#;
        for (line, problem) in [
            ("{".into(), "EOF"),
            (first.into(), "id 1 is used twice"),
            (r#"{"id":2,"at_us":9,"from":0,"steps":[]}"#.into(), "goes back"),
            (r#"{"id":2,"at_us":10,"from":2,"steps":[]}"#.into(), "no host 2"),
            (step(r#"{"op":"add","host":0,"service":0,"key":"k"}"#), "needs `delta`"),
            (step(r#"{"op":"swap"}"#), "unknown variant `swap`"),
            (step(nested), "no service 1"),
            (r#"{"fault":"melt","at_us":10,"hosts":[0]}"#.into(), "unknown variant `melt`"),
            (
                r#"{"fault":"kill_service","at_us":10,"hosts":[0]}"#.into(),
                "missing field `service`",
            ),
            (r#"{"fault":"rollback","at_us":10,"hosts":[0],"to_us":11}"#.into(), "is after"),
        ] {
            let error =
                Trace::read(format!("{HEADER}\n{first}\n\n{line}\n").as_bytes()).unwrap_err();
            assert!(error.line == 4 && error.problem.contains(problem), "{line}: {error}");
        }
        assert_eq!(Trace::read(first.as_bytes()).unwrap_err().line, 1);
    }
}
