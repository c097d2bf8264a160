//! A trace says what to send to a cluster, and when: a [`Header`], then [`Event`]s in order of time,
//! one JSON object a line. It knows nothing of how the system is built, so the same trace runs against
//! a peer. `dev/traces.md` is the reference.

mod fault;
mod file;
mod step;
mod stream;

use std::io::{self, BufRead, Write};

pub use fault::{FaultLine, parse_hosts, parse_us};
pub use file::{Event, Reader, TraceError};
use serde::{Deserialize, Serialize};
pub use step::{Op, Step, ops, sleep_us};
pub use stream::TraceFile;

use crate::history::Header;

/// A whole trace. A long one has an iterator for its transactions, so that they never are all in memory.
#[derive(Clone, Debug, PartialEq)]
pub struct Trace<T = Vec<Transaction>> {
    /// The shape of the cluster.
    pub header: Header,
    /// In order of time.
    pub faults: Vec<FaultLine>,
    /// In order of time.
    pub transactions: T,
}

impl Trace {
    /// Reads all of a trace into memory.
    pub fn read(input: impl BufRead) -> Result<Self, TraceError> {
        let reader = Reader::new(input)?;
        let header = reader.header().clone();
        let mut trace = Self { header, faults: Vec::new(), transactions: Vec::new() };
        for event in reader {
            match event? {
                Event::Transaction(transaction) => trace.transactions.push(transaction),
                Event::Fault(fault) => trace.faults.push(fault),
            }
        }
        Ok(trace)
    }
}

impl<T: IntoIterator<Item = Transaction>> Trace<T> {
    /// Writes it as JSON lines.
    pub fn write(self, output: impl Write) -> io::Result<()> {
        let mut output = io::BufWriter::new(output);
        write_line(&mut output, &self.header)?;
        let mut faults = self.faults.iter().peekable();
        for transaction in self.transactions {
            while let Some(line) = faults.next_if(|line| line.fault.at_us <= transaction.at_us) {
                write_line(&mut output, line)?;
            }
            write_line(&mut output, &transaction)?;
        }
        faults.try_for_each(|line| write_line(&mut output, line))?;
        output.flush()
    }

    /// With all its transactions in memory.
    pub fn collect(self) -> Trace {
        let Self { header, faults, transactions } = self;
        Trace { header, faults, transactions: transactions.into_iter().collect() }
    }
}

pub(crate) fn write_line(output: &mut impl Write, line: &impl Serialize) -> io::Result<()> {
    serde_json::to_writer(&mut *output, line)?;
    output.write_all(b"\n")
}

fn check_host(header: &Header, host: u16) -> Result<(), String> {
    check_index("host", host, header.hosts.into())
}

fn check_service(header: &Header, service: u16) -> Result<(), String> {
    check_index("service", service, header.services.len())
}

fn check_index(what: &str, index: u16, count: usize) -> Result<(), String> {
    if usize::from(index) < count {
        return Ok(());
    }
    Err(format!("there is no {what} {index}: the header has {count}, counted from 0"))
}

/// A transaction, which may take several tries.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Transaction {
    /// Unique in the trace.
    pub id: u64,
    /// When it is due.
    pub at_us: u64,
    /// Where the owner runs.
    pub from: u16,
    /// Our addition: the host on which its owner asks that it be born.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub birth: Option<u16>,
    /// Run in order.
    pub steps: Vec<Step>,
    /// Its steps do not depend on each other, and its owner needs no reply before the outcome.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub plan: bool,
    /// What the owner does after the steps.
    #[serde(default, skip_serializing_if = "End::is_commit")]
    pub end: End,
    /// Further tries after an abort that the trace did not ask for.
    #[serde(default)]
    pub retries: u32,
    /// The deadline of each try.
    #[serde(default = "Transaction::default_timeout_ms")]
    pub timeout_ms: u32,
}

impl Transaction {
    /// One that commits, with no retries and the default deadline.
    pub fn new(id: u64, at_us: u64, from: u16, steps: Vec<Step>) -> Self {
        let timeout_ms = Self::default_timeout_ms();
        let (birth, end) = (None, End::Commit);
        Self { id, at_us, from, birth, steps, plan: false, end, retries: 0, timeout_ms }
    }

    /// Its owner's calls, if they can be sent as one plan. An owner that sleeps or does not commit must make them itself.
    pub fn planned_ops(&self) -> Option<Vec<&Op>> {
        fn add<'a>(steps: &'a [Step], ops: &mut Vec<&'a Op>) -> Option<()> {
            steps.iter().try_for_each(|step| match step {
                Step::Op(op) => {
                    ops.push(op);
                    Some(())
                }
                Step::All(steps) => add(steps, ops),
                Step::Sleep { .. } => None,
            })
        }
        let mut ops = Vec::new();
        (self.plan && self.end.is_commit()).then(|| add(&self.steps, &mut ops))??;
        Some(ops).filter(|ops| ops.len() <= amalgam::PLAN_CALLS_MAX)
    }

    /// Whether this try can afford to be turned away, or to yield. With fewer than three retries none can,
    /// since a deadlock or a fault may need those.
    pub fn can_yield(retries: u32, try_index: u32) -> bool {
        retries >= 3 && try_index < retries
    }

    fn default_timeout_ms() -> u32 {
        10_000
    }

    fn check(&self, header: &Header) -> Result<(), String> {
        check_host(header, self.from)?;
        self.birth.into_iter().try_for_each(|birth| check_host(header, birth))?;
        ops(&self.steps).try_for_each(|op| op.check(header))
    }
}

/// How an owner ends its transaction.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum End {
    /// It asks to commit.
    #[default]
    Commit,
    /// It asks to abort.
    Abort,
    /// It drops its connection, as if it had died.
    Abandon,
}

impl End {
    fn is_commit(&self) -> bool {
        *self == Self::Commit
    }
}
