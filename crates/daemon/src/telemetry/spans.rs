//! Spans as JSON, in the two formats that collectors accept over HTTP.

use amalgam_core::{Operation, Span};
use amalgam_wire::HostId;
use serde_json::{Map, Value, json};

const SERVICE: &str = "amalgam";

/// With the numbers that OTLP gives them.
#[derive(Clone, Copy)]
enum Kind {
    Internal = 1,
    Server = 2,
    Client = 3,
}

const OTLP_STATUS_ERROR: u8 = 2;

/// The body of an OTLP export request.
pub fn otlp(host: HostId, spans: &[Span]) -> Value {
    let pair = |(key, value): (&str, String)| json!({"key": key, "value": {"stringValue": value}});
    let encode = |span: &Span| {
        let (name, kind) = name_and_kind(&span.operation);
        let error = |abort| json!({"code": OTLP_STATUS_ERROR, "message": format!("{abort}")});
        json!({
            "traceId": span.parent.trace.to_string(),
            "spanId": format!("{:016x}", span.id),
            "parentSpanId": format!("{:016x}", span.parent.span),
            "name": name,
            "kind": kind as u8,
            "startTimeUnixNano": format!("{}000", span.start.0),
            "endTimeUnixNano": format!("{}000", span.end.0),
            "attributes": Vec::from_iter(attributes(host, span).map(pair)),
            "status": span.abort.as_ref().map_or(json!({}), error),
        })
    };
    let resource =
        [("service.name", SERVICE.into()), ("service.instance.id", format!("host-{host}"))];
    json!({"resourceSpans": [{
        "resource": {"attributes": resource.map(pair)},
        "scopeSpans": [{
            "scope": {"name": SERVICE, "version": env!("CARGO_PKG_VERSION")},
            "spans": Vec::from_iter(spans.iter().map(encode)),
        }],
    }]})
}

/// The body of a request to Zipkin's API, version 2.
pub fn zipkin(host: HostId, spans: &[Span]) -> Value {
    let encode = |span: &Span| {
        let (name, kind) = name_and_kind(&span.operation);
        let error = span.abort.as_ref().map(|abort| ("error", abort.to_string()));
        let tags = attributes(host, span).chain(error).map(|(key, it)| (key.into(), it.into()));
        json!({
            "traceId": span.parent.trace.to_string(),
            "id": format!("{:016x}", span.id),
            "parentId": format!("{:016x}", span.parent.span),
            "name": name,
            "kind": match kind {
                Kind::Internal => None,
                Kind::Server => Some("SERVER"),
                Kind::Client => Some("CLIENT"),
            },
            "timestamp": span.start.0,
            "duration": span.end.0.saturating_sub(span.start.0).max(1),
            "localEndpoint": {"serviceName": SERVICE},
            "tags": Map::from_iter(tags),
        })
    };
    spans.iter().map(encode).collect()
}

fn name_and_kind(operation: &Operation) -> (&str, Kind) {
    match operation {
        Operation::Transaction(_) => ("transaction", Kind::Internal),
        Operation::Commit => ("commit", Kind::Internal),
        Operation::Branch => ("branch", Kind::Internal),
        Operation::Call(_) => ("call", Kind::Client),
        Operation::Request => ("request", Kind::Client),
        Operation::Handler(server) if server.is_empty() => ("handler", Kind::Server),
        Operation::Handler(server) => (server, Kind::Server),
    }
}

fn attributes(host: HostId, span: &Span) -> impl Iterator<Item = (&'static str, String)> {
    let detail = match &span.operation {
        Operation::Transaction(Some(label)) => Some(("amalgam.label", label.clone())),
        Operation::Call(callee) => Some(("amalgam.callee", callee.to_string())),
        _ => None,
    };
    let abort = span.abort.as_ref().map(|it| ("amalgam.abort", it.reason().word().into()));
    let always = [("amalgam.txn", span.txn.to_string()), ("amalgam.host", host.to_string())];
    always.into_iter().chain(detail).chain(abort)
}
