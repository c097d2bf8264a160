//! `amalgam log dump`: a line for each record, as it lies on the disk. The last entries may not be
//! committed, and a later one with the same index replaces an earlier one.

use std::io::{self, BufWriter, Write};

use amalgam_core::{log::Location, replica::Examined};
use amalgam_daemon::Finding;
use amalgam_wire::{
    HostId, Stamp, TxnId,
    record::{Data, Record, Trust},
    replica::{Batch, Content, Entered, Frame},
};
use anyhow::Result;
use prost::{Message, bytes::Bytes};
use serde_json::{Value, json};

use super::Disk;

const DATA_SHOWN_BYTES: usize = 48;

#[derive(clap::Args)]
pub struct Args {
    /// Only the records of this transaction. Those that a server still needs also show their fate
    #[arg(long)]
    txn: Option<TxnId>,
    /// Only those of this server
    #[arg(long)]
    server: Option<String>,
    /// Only the replica of this host's log
    #[arg(long)]
    group: Option<HostId>,
    #[command(flatten)]
    disk: Disk,
}

pub fn run(args: Args) -> Result<bool> {
    let mut out = BufWriter::new(io::stdout().lock());
    let mut written = Ok(());
    let config = args.disk.config()?;
    let groups = match args.txn.map(|_| config.verify_log()) {
        Some(Ok(Finding::Sound(groups))) => groups,
        _ => Vec::new(),
    };
    let damage = config.read_log(|location, frame| {
        if written.is_ok() {
            written = args.print(location, frame, &groups, &mut out);
        }
    })?;
    written.and_then(|()| out.flush())?;
    damage.as_ref().inspect(|why| eprintln!("The log is damaged here: {why}"));
    Ok(damage.is_none())
}

impl Args {
    fn print(
        &self,
        at: Location,
        frame: Bytes,
        groups: &[Examined],
        out: &mut impl Write,
    ) -> io::Result<()> {
        let Frame { group, content, .. } = Frame::decode(frame)?;
        let data_max = if self.disk.json { usize::MAX } else { DATA_SHOWN_BYTES };
        for (kind, mut fields) in items(content, data_max)? {
            let is_wanted = self.group.is_none_or(|wanted| wanted == group)
                && self.txn.is_none_or(|txn| fields["txn"] == json!(txn))
                && self.server.as_ref().is_none_or(|server| fields["server"] == **server);
            if is_wanted && ["data", "copy"].contains(&kind) {
                fields["fate"] = self.fate(&fields, groups, group).into();
            }
            let Some(fields) = fields.as_object_mut().filter(|_| is_wanted) else { continue };
            fields.retain(|_, value| !value.is_null());
            if self.disk.json {
                let place = json!({ "segment": at.segment, "offset": at.offset, "group": group });
                writeln!(out, "{}", json!({ "at": place, "kind": kind, "fields": fields }))?;
            } else {
                write!(out, "{}:{:<8} group {group:<3} {kind:<9}", at.segment, at.offset)?;
                fields.iter().try_for_each(|(name, value)| write!(out, " {name}={value}"))?;
                writeln!(out)?;
            }
        }
        Ok(())
    }

    /// The record of a transaction's end may have been cleaned away, and then only the ledger knows.
    fn fate(&self, fields: &Value, groups: &[Examined], group: HostId) -> Option<String> {
        let ledger = &groups.iter().find(|it| it.group == group && it.aside.is_none())?.ledger;
        let (server, lsn) = (fields["server"].as_str()?.into(), fields["lsn"].as_u64()?);
        let fate = ledger.fate(&Data { server, lsn, txn: self.txn, ..Data::default() })?;
        Some(format!("{fate:?}").to_lowercase())
    }
}

type Item = (&'static str, Value);

fn items(content: Option<Content>, data_max: usize) -> io::Result<Vec<Item>> {
    Ok(match content {
        Some(Content::Entry(it)) if it.entry.batch.starts_with(&[0]) => {
            vec![("handover", json!({ "entry": format!("{}/{}", it.entry.term, it.index) }))]
        }
        Some(Content::Entry(numbered)) => {
            let (index, entry) = (numbered.index, numbered.entry);
            let records =
                Batch::decode(entry.batch)?.records.into_iter().filter_map(|it| it.record);
            let mut items: Vec<_> = records.flat_map(|it| record_items(it, data_max)).collect();
            if items.is_empty() {
                items.push(("term", json!({})));
            }
            items
                .iter_mut()
                .for_each(|it| it.1["entry"] = format!("{}/{index}", entry.term).into());
            items
        }
        Some(Content::Copies(it)) => {
            it.records.iter().map(|it| ("copy", data(it, data_max))).collect()
        }
        Some(Content::Roster(it)) => {
            vec![("roster", json!({ "epoch": it.epoch, "members": it.members }))]
        }
        Some(Content::SetAside(it)) => {
            vec![("set aside", json!({ "as": it.promises.aside.map(|aside| aside.name) }))]
        }
        Some(Content::Dropped(_)) => vec![("dropped", json!({}))],
        Some(Content::Promises(it) | Content::Entered(Entered { promises: it })) => {
            let fields = json!({ "term": it.term, "members": it.roster.members, "rebuilding": it.rebuilding });
            vec![("promises", fields)]
        }
        Some(Content::Part(part)) => vec![("snapshot", json!({ "offset": part.offset }))],
        Some(Content::Loose(it)) => vec![("loose", json!({ "index": it.entry.index }))],
        Some(Content::Ends(_)) => Vec::new(),
        None => vec![("unknown", json!({}))],
    })
}

/// A decision is followed by the redo that it holds for other hosts.
fn record_items(record: Record, data_max: usize) -> Vec<Item> {
    let mut held = Vec::new();
    let item = match record {
        Record::Data(it) => ("data", data(&it, data_max)),
        Record::Tail(it) => ("tail", json!({ "server": it.server, "lsn": it.lsn })),
        Record::Enrolled(it) => {
            ("enrolled", json!({ "server": it.server, "coordinator_log": it.coordinator_log }))
        }
        Record::Prepared(it) => {
            let closed = (!it.closed.is_empty()).then_some(it.closed);
            ("prepared", json!({ "txn": it.txn, "closed": closed }))
        }
        Record::Decided(it) => {
            held = it.parts;
            ("decided", json!({ "txn": it.txn }))
        }
        Record::Ended(it) => ("ended", json!({ "txn": it.txn, "committed": it.committed })),
        Record::Trust(Trust { birth, term: None }) => ("withdrawn", json!({ "birth": birth })),
        Record::Trust(it) => ("trust", json!({ "birth": it.birth, "term": it.term })),
        Record::Released(it) => {
            ("released", json!({ "host": it.host, "position": position(it.position) }))
        }
        Record::Witnesses(it) => {
            let (replicas, skips) = (it.incarnations.len(), it.skips_proofs);
            ("witnesses", json!({ "term": it.term, "replicas": replicas, "skips_proofs": skips }))
        }
        Record::News(it) => {
            let dead = (!it.dead.is_empty()).then_some(it.dead);
            ("news", json!({ "host": it.host, "term": it.term, "dead": dead }))
        }
        Record::Voided(it) => {
            ("voided", json!({ "txn": it.txn, "server": it.server, "lsn": it.from }))
        }
        other => ("note", json!({ "record": format!("{other:?}") })),
    };
    let redo = held.iter().flat_map(|part| {
        part.redo.iter().map(|record| {
            let mut fields = data(record, data_max);
            fields["host"] = part.host.into();
            fields["position"] = position(part.position).into();
            ("redo", fields)
        })
    });
    [item].into_iter().chain(redo).collect()
}

fn position(stamp: Stamp) -> String {
    format!("{}/{}", stamp.term, stamp.sequence)
}

fn data(record: &Data, data_max: usize) -> Value {
    let Data { server, lsn, txn, data, void, .. } = record;
    let shown = data[..data.len().min(data_max)].escape_ascii().to_string();
    let void = void.then_some(true);
    json!({ "server": server, "lsn": lsn, "txn": txn, "void": void, "bytes": data.len(), "value": shown })
}
