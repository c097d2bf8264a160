//! A host's report, as Prometheus metrics.

use std::{collections::BTreeMap, fmt, time::SystemTime};

use amalgam_wire::{
    Reason,
    inspect::{Figures, Histogram, Presence, Replica, Report, ServiceFigures, Stream},
};
use prometheus_client::{
    collector::Collector,
    encoding::{DescriptorEncoder, MetricEncoder, NoLabelSet, text},
    metrics::MetricType,
    registry::Registry,
};

use super::{logs, traces};

/// Counters whose names will stay: ours, the metric's, and its help. The others are `events`.
const COUNTERS: [(&str, &str, &str); 8] = [
    ("commits", "commits", "Transactions born here that committed"),
    ("refusals", "refusals", "Transactions and calls that this host turned away"),
    ("forces", "forces", "Requests to put this host's records on a majority of its replicas"),
    ("fsyncs", "fsyncs", "Forces of the shared log. With guardians, each also syncs its mirror"),
    (
        "log_bytes",
        "log_written_bytes",
        "Added to the shared log. With guardians, as much again goes to its mirror",
    ),
    ("packets", "packets", "Writes to the links to other hosts"),
    ("takeovers", "takeovers", "Times that this host closed the term of a host that it guards"),
    ("deadlocks", "deadlocks", "Cycles of waits whose victim was born here"),
];
const REASONS: [Reason; 7] = {
    use Reason::*;
    [Conflict, Deadlock, Failure, Overload, Requested, Timeout, Vetoed]
};

/// In the text format that every Prometheus reads. The library writes OpenMetrics, which differs in
/// that it describes a counter under its name without `_total`.
pub fn render(report: &Report, certificate_expires: SystemTime) -> Result<String, fmt::Error> {
    let mut registry = Registry::with_prefix("amalgam");
    registry.register_collector(Box::new(Scrape { report: report.clone(), certificate_expires }));
    let mut text = String::new();
    text::encode_registry(&mut text, &registry)?;
    let counters =
        text.lines().filter_map(|it| it.strip_prefix("# TYPE ")?.strip_suffix(" counter"));
    let counters = Vec::from_iter(counters);
    let renamed = |line: &str| match line.strip_prefix("# ").and_then(|it| it.split(' ').nth(1)) {
        Some(name) if counters.contains(&name) => line.replacen(name, &format!("{name}_total"), 1),
        _ => line.to_owned(),
    };
    Ok(text.split_inclusive('\n').map(renamed).collect())
}

#[derive(Debug)]
struct Scrape {
    report: Report,
    certificate_expires: SystemTime,
}

impl Collector for Scrape {
    fn encode(&self, encoder: DescriptorEncoder) -> fmt::Result {
        let Report { summary: host, replicas, streams, servers, figures, .. } = &self.report;
        let expiry = self.certificate_expires.duration_since(SystemTime::UNIX_EPOCH);
        let expiry = expiry.unwrap_or_default().as_secs_f64();
        let mut page = Page(encoder);
        let (flag, seconds) = (f64::from, |ms: u64| ms as f64 / 1e3);
        #[rustfmt::skip]
        let gauges = [
            ("open", "Whether this host takes transactions", flag(host.open)),
            ("draining", "Whether this host is being drained", flag(host.draining)),
            ("disk_full", "Whether the disk has refused the log more room", flag(host.disk_full)),
            ("disk_wait_seconds", "Of the oldest force that is not done", seconds(host.disk_wait_ms())),
            ("kept_bytes", "What it keeps of a damaged log", host.kept_bytes() as f64),
            ("knows_unsettled_host", "Whether a removed host keeps outcomes from being forgotten", flag(host.knows_unsettled_host())),
            ("strained", "Whether the event loop is short of processor time", flag(host.strained)),
            ("uptime_seconds", "Since the daemon started", seconds(host.uptime_ms)),
            ("servers", "Servers that take calls", host.servers.len() as f64),
            ("servers_closed", "Servers that may not start yet", host.closed_servers.len() as f64),
            ("awaited_groups", "Groups that its restart waits for", host.awaited_groups.len() as f64),
            ("transactions", "Transactions with a branch on this host", host.transactions as f64),
            ("transactions_in_doubt", "Those that it may not decide", host.in_doubt as f64),
            ("longest_doubt_seconds", "Of those in doubt now", seconds(host.longest_doubt_ms)),
            ("lock_waits", "Waits for locks that servers have reported", host.waits as f64),
            ("longest_lock_wait_seconds", "Of those that wait now", seconds(host.longest_wait_ms)),
            ("log_size_bytes", "The segments in use", host.log_bytes as f64),
            ("log_live_bytes", "What the log would take without garbage", host.live_bytes as f64),
            ("protocol_known", "The latest version of the protocol that this daemon knows", host.protocol().into()),
            ("protocol_active", "The version that it writes and sends", host.active_protocol().into()),
            ("certificate_expiry_timestamp_seconds", "When this host's certificate ends", expiry),
        ];
        for (name, help, value) in gauges {
            page.begin(name, help, MetricType::Gauge)?.encode_gauge(&value)?;
        }
        page.gauges(
            "build_info",
            "The version",
            [([("version", env!("CARGO_PKG_VERSION").into())], 1)],
        )?;
        let awaited = host.awaited_groups.iter().map(|it| ([("group", it.to_string())], 1));
        page.gauges("restart_awaits", "1 for each group that its restart waits for", awaited)?;
        let lost = host.copies_aside.iter().filter(|copy| copy.excess.is_some()).count();
        let help = "Copies that it has set aside, and that may hold lost commits";
        page.begin("copies_with_excess", help, MetricType::Gauge)?.encode_gauge(&(lost as f64))?;
        page.replicas(replicas)?;
        page.streams(streams)?;
        let known = servers.iter().filter(|it| it.presence() != Presence::Unseen).map(|it| {
            let labels = [("server", it.name.clone()), ("service", it.service().into())];
            (labels, (it.presence() == Presence::Running && it.closure.is_none()).into())
        });
        page.gauges("server_up", "Whether a server that is not retired takes calls here", known)?;
        page.counter(
            "log_lines_dropped",
            "Lines over their ration or unwritten",
            logs::lines_dropped(),
        )?;
        let help = "Spans that the collector has not taken";
        page.counter("spans_dropped", help, traces::spans_dropped())?;
        figures.iter().try_for_each(|figures| page.figures(figures))
    }
}

struct Page<'a>(DescriptorEncoder<'a>);

impl Page<'_> {
    fn replicas(&mut self, replicas: &[Replica]) -> fmt::Result {
        let each = |value: fn(&Replica) -> u64| {
            replicas.iter().map(move |it| ([("group", it.group.to_string())], value(it)))
        };
        self.gauges("group_size", "Its replicas", each(|it| it.members.len() as u64))?;
        let help = "How many of them a force needs";
        self.gauges("group_quorum", help, each(|it| it.quorum().into()))?;
        let help = "Whether the replica on this host has passed the gate";
        self.gauges("replica_caught_up", help, each(|it| it.caught_up.into()))?;
        self.gauges("replica_leads", "Whether it leads its group", each(|it| it.leads.into()))?;
        let awaited = replicas.iter().map(|replica| {
            let hosts = replica.awaited.iter().map(|host| format!("host {host}"));
            let awaited = hosts.chain(replica.awaits_operator().then(|| "an operator".into()));
            let awaited = Vec::from_iter(awaited).join(" and ");
            let waits = !awaited.is_empty();
            ([("group", replica.group.to_string()), ("awaited", awaited)], waits.into())
        });
        self.gauges(
            "replica_waits",
            "Whether it has waited long at the gate, and for whom",
            awaited,
        )?;

        let followers = replicas.iter().flat_map(|replica| {
            replica.followers.iter().map(|it| {
                ([("group", replica.group.to_string()), ("follower", it.host.to_string())], it)
            })
        });
        let lags = followers.clone().map(|(labels, it)| (labels, it.lag));
        self.gauges("follower_lag_entries", "Entries that it has not acknowledged", lags)?;
        let silences = followers.map(|(labels, it)| (labels, it.silent.into()));
        self.gauges("follower_silent", "Whether it has stopped answering its leader", silences)
    }

    fn streams(&mut self, streams: &[Stream]) -> fmt::Result {
        let each = |value: fn(&Stream) -> u64| {
            streams.iter().map(move |it| ([("server", it.server.clone())], value(it)))
        };
        self.gauges("server_log_bytes", "The records that a server needs", each(|it| it.bytes))?;
        let help = "Their size after its last checkpoint";
        self.gauges("server_checkpoint_bytes", help, each(|it| it.kept_bytes))
    }

    fn services(&mut self, services: &BTreeMap<String, ServiceFigures>) -> fmt::Result {
        let help =
            "From a call's arrival to its reply or abort, with waits for locks and nested calls";
        let mut family =
            self.begin("service_call_duration_seconds", help, MetricType::Histogram)?;
        for (name, service) in services {
            encode_histogram(family.encode_family(&[("server", name.as_str())])?, &service.calls)?;
        }
        let help = "Transactions that called the service and then aborted";
        let mut family = self.begin("service_aborts", help, MetricType::Counter)?;
        for (name, service) in services {
            for reason in REASONS {
                let count = service.aborts.get(&reason.into()).unwrap_or(&0);
                let labels = [("server", name.as_str()), ("reason", reason.word())];
                family.encode_family(&labels)?.encode_counter::<NoLabelSet, _, u64>(count, None)?;
            }
        }
        Ok(())
    }

    fn figures(
        &mut self,
        Figures { counters, commits, fsyncs, services }: &Figures,
    ) -> fmt::Result {
        self.services(services)?;
        let help = "From the first try's begin to the commit, of transactions born here";
        self.histogram("commit_duration_seconds", help, commits)?;
        self.histogram("fsync_duration_seconds", "How long this disk takes", fsyncs)?;

        let mut rest = counters.clone();
        for (counter, name, help) in COUNTERS {
            self.counter(name, help, rest.remove(counter).unwrap_or(0))?;
        }
        // A series that appears only with the first abort would hide that one from `rate`.
        for reason in REASONS {
            rest.entry(format!("aborts_{}", reason.word())).or_default();
        }
        for (name, prefix, label, help) in [
            ("aborts", "aborts_", "reason", "Transactions born here that aborted"),
            ("messages", "messages_", "kind", "Sent to other hosts"),
            ("events", "", "event", "Rarer things, whose names may change between versions"),
        ] {
            let mut family = self.begin(name, help, MetricType::Counter)?;
            for (counter, count) in rest.extract_if(.., |counter, _| counter.starts_with(prefix)) {
                let labels = [(label, &counter[prefix.len()..])];
                family
                    .encode_family(&labels)?
                    .encode_counter::<NoLabelSet, _, u64>(&count, None)?;
            }
        }
        Ok(())
    }

    fn begin<'s>(
        &'s mut self,
        name: &'s str,
        help: &str,
        kind: MetricType,
    ) -> Result<MetricEncoder<'s>, fmt::Error> {
        self.0.encode_descriptor(name, help, None, kind)
    }

    fn counter(&mut self, name: &str, help: &str, count: u64) -> fmt::Result {
        let mut counter = self.begin(name, help, MetricType::Counter)?;
        counter.encode_counter::<NoLabelSet, _, u64>(&count, None)
    }

    fn gauges<const N: usize>(
        &mut self,
        name: &str,
        help: &str,
        values: impl IntoIterator<Item = ([(&'static str, String); N], u64)>,
    ) -> fmt::Result {
        let mut family = self.begin(name, help, MetricType::Gauge)?;
        values
            .into_iter()
            .try_for_each(|(labels, it)| family.encode_family(&labels)?.encode_gauge(&it))
    }

    fn histogram(&mut self, name: &str, help: &str, histogram: &Histogram) -> fmt::Result {
        encode_histogram(self.begin(name, help, MetricType::Histogram)?, histogram)
    }
}

/// Keeps the limits 1, 2.5 and 5 of each decade: every one is a series for each host.
fn encode_histogram(mut encoder: MetricEncoder, histogram: &Histogram) -> fmt::Result {
    let (mut buckets, mut counted) = (Vec::new(), 0);
    for (bucket, limit_us) in Histogram::LIMITS_US.into_iter().enumerate() {
        if [0, 4, 7].contains(&(bucket % 10)) {
            let within: u64 = histogram.buckets.iter().take(bucket + 1).sum();
            buckets.push((limit_us as f64 / 1e6, within - counted));
            counted = within;
        }
    }
    buckets.push((f64::INFINITY, histogram.count() - counted));
    let (sum, count) = (histogram.sum_us as f64 / 1e6, histogram.count());
    encoder.encode_histogram::<NoLabelSet>(sum, count, &buckets, None)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn service_name_stays_text() {
        let mut report = Report::default();
        let figures = report.figures.get_or_insert_default();
        figures.services.insert("a\"\\\n# TYPE amalgam_commits b".into(), <_>::default());
        let page = render(&report, SystemTime::UNIX_EPOCH).unwrap();
        assert!(page.contains(r#"{server="a\"\\\n# TYPE amalgam_commits b"}"#), "{page}");
        assert!(page.contains("\n# TYPE amalgam_commits_total counter\n"), "{page}");
    }
}
