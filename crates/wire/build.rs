//! Compiles the `.proto` files, with no need for `protoc`.

const FILES: [&str; 4] = ["local.proto", "peer.proto", "record.proto", "store.proto"];
const SHOWN_AS_JSON: &str =
    "Summary CopyAside ClosedServer Branch Member Subordinate Lock Claim Stream Process Slow Delay";
const ENUMS_AS_WORDS: [(&str, &str); 4] = [
    ("Branch.phase", "Phase"),
    ("Branch.vote", "crate::Vote"),
    ("Member.polling", "Polling"),
    ("Subordinate.polling", "Polling"),
];
/// Their variants have names, with these prefixes, by which sent messages are counted.
const COUNTED: [(&str, &str); 3] = [
    ("MessageFrame.message", "sent_"),
    ("GroupMessage.body", "sent_replica_"),
    ("Letter.kind", "sent_detector_"),
];

fn main() -> Result<(), Box<dyn std::error::Error>> {
    println!("cargo::rerun-if-changed=proto");
    let from = "#[derive(derive_more::From)]";
    let ordered = "#[derive(PartialOrd, Ord)]";
    let mut config = prost_build::Config::new();
    for message in SHOWN_AS_JSON.split(' ') {
        config.type_attribute(format!(".amalgam.inspect.{message}"), "#[derive(serde::Serialize)]");
    }
    for (field, kind) in ENUMS_AS_WORDS {
        let attribute = format!("#[serde(serialize_with = \"{kind}::serialize\")]");
        config.field_attribute(format!(".amalgam.inspect.{field}"), attribute);
    }
    for (oneof, prefix) in COUNTED {
        let names = format!("#[strum(serialize_all = \"snake_case\", prefix = \"{prefix}\")]");
        config.type_attribute(oneof, format!("#[derive(strum::IntoStaticStr)] {names}"));
    }
    config
        .bytes(["."])
        .btree_map(["."])
        // Or every message would be as large as a report.
        .boxed(".amalgam.inspect.Inspected.report")
        .boxed(".amalgam.inspect.Answered.report")
        .boxed(".amalgam.peer.Call.trace")
        .boxed(".amalgam.peer.Call.owner")
        .boxed(".amalgam.peer.Call.caller")
        .boxed(".amalgam.local.Invoke.owner")
        .boxed(".amalgam.local.Invoke.caller")
        .boxed(".amalgam.local.Begin.plan")
        .boxed(".amalgam.local.Reply.taken")
        .skip_debug([".amalgam.txn.TxnId"])
        .type_attribute(".amalgam.txn.TxnId", ordered)
        .type_attribute(".amalgam.txn.Stamp", ordered)
        .type_attribute(".amalgam.deadlock.QueueId", ordered)
        .type_attribute(".amalgam.deadlock.Rank", ordered)
        .type_attribute(
            ".amalgam.fleet.NameService",
            "#[derive(serde::Deserialize, serde::Serialize)]",
        )
        .type_attribute("Letter.kind", from)
        .type_attribute("ToDetector.kind", from)
        .type_attribute("FromDetector.kind", from)
        .type_attribute("Change.kind", from)
        .type_attribute(".amalgam.replica.Position", ordered)
        .type_attribute(".amalgam.replica.Point", ordered)
        .type_attribute(".amalgam.replica.Place", ordered)
        .type_attribute("GroupMessage.body", from)
        .type_attribute(".amalgam.replica.Frame.content", from)
        .type_attribute("DecreeFrame.decree", from)
        .type_attribute("Gossip.news", from)
        .type_attribute("Order.action", from)
        .type_attribute("BackupOrder.step", from)
        .type_attribute("RequestFrame.request", from)
        .type_attribute("NoticeFrame.notice", from)
        .type_attribute("MessageFrame.message", from)
        .type_attribute("RecordFrame.record", from)
        .compile_fds(protox::compile(FILES, ["proto"])?)?;
    Ok(())
}
