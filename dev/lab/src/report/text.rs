//! A report in words, for a terminal. The page uses the same ones.

use std::fmt;

use super::{Convoys, Latency, Micros, Report};
use crate::history::Fault;

impl Report {
    pub(super) fn summary(&self) -> String {
        let Self { hosts, services, transactions, seconds, commits, .. } = self;
        let replicas = self.facts.replicas.map(|n| format!(", {n} replicas")).unwrap_or_default();
        format!(
            "{hosts} hosts with {services} services each{replicas}; \
             {transactions} transactions in {seconds:.1} s, {commits} committed"
        )
    }

    pub(super) fn latencies(&self) -> Vec<(String, &Latency)> {
        let mut rows = vec![
            ("due to committed".to_owned(), &self.latency),
            ("on the 100 hottest keys".to_owned(), &self.hot_latency),
            ("on cool keys only".to_owned(), &self.cool_latency),
            ("the commit call alone".to_owned(), &self.commit_latency),
        ];
        let worst = self.worst_bystander_second.as_ref();
        rows.extend(
            worst.map(|it| (format!("bystanders, worst second ({})", it.second), &it.latency)),
        );
        if self.stranded_locks.count > 0 {
            rows.push(("waits for a failed host's locks".into(), &self.stranded_locks));
            rows.push((
                "  of those that need no such host".into(),
                &self.stranded_locks_of_bystanders,
            ));
        }
        if self.restarts.count > 0 {
            rows.push(("restarted hosts served after".into(), &self.restarts));
        }
        rows.extend(
            self.convoys.as_ref().map(|it| ("built cycles, broken in".into(), &it.broken_after)),
        );
        rows
    }

    pub(super) fn details(&self) -> Vec<(&'static str, String)> {
        let aborts: Vec<_> =
            self.aborts.iter().map(|(reason, n)| format!("{n} {reason}")).collect();
        let aborts = if aborts.is_empty() { "none".to_owned() } else { aborts.join(", ") };
        let mut rows = vec![("aborted tries", format!("{aborts}, of {} tries", self.tries))];
        rows.extend((self.unknowns > 0).then(|| ("told unknown", self.unknowns.to_string())));
        if let Some(Convoys { waits, aborted, victims, without_victim, never_closed, .. }) =
            self.convoys
        {
            rows.push(("convoys", format!("{waits} waits stood throughout, {aborted} aborted")));
            let closed = format!("{victims} victims, {without_victim} without one");
            rows.push(("built cycles", format!("{closed}, {never_closed} never closed")));
        }
        for (label, figure, decimals) in [
            ("commits per core-second", self.costs.commits_per_core_second, 0),
            ("socket writes a transaction", self.costs.socket_writes_per_transaction, 1),
            ("TCP segments a transaction", self.costs.tcp_segments_per_transaction, 1),
            ("detector messages a transaction", self.costs.detector_messages_per_transaction, 2),
            ("fsyncs a transaction", self.costs.fsyncs_per_transaction, 2),
            ("log bytes a transaction", self.costs.log_bytes_per_transaction, 0),
            ("fsyncs a second per disk", self.costs.fsyncs_per_disk_second, 0),
        ] {
            rows.extend(figure.map(|figure| (label, format!("{figure:.decimals$}"))));
        }
        let warm_up_us = self.facts.warm_up_us;
        rows.extend(
            (warm_up_us > 0).then(|| ("warm-up, not timed", Micros(warm_up_us).to_string())),
        );
        rows.extend(self.faults.iter().map(|fault| ("fault", describe(fault))));
        rows
    }
}

pub fn describe(fault: &Fault) -> String {
    let length = fault.for_us.map_or("to the end".to_owned(), |us| format!("for {}", Micros(us)));
    let at_s = fault.at_us as f64 / 1e6;
    format!("{} of hosts {:?} at {at_s:.2} s, {length}", fault.kind, fault.hosts)
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{}\n{}\n", self.name, self.summary())?;
        writeln!(
            f,
            "{:32}{:>10}{:>10}{:>10}{:>10}{:>10}",
            "", "p50", "p99", "p99.9", "max", "count"
        )?;
        for (label, latency) in self.latencies() {
            let [p50, p99, p999, max] = latency.figures();
            writeln!(f, "{label:32}{p50:>10}{p99:>10}{p999:>10}{max:>10}{:>10}", latency.count)?;
        }
        writeln!(f)?;
        self.details().iter().try_for_each(|(label, value)| writeln!(f, "{label:32}{value}"))
    }
}
