//! A report as one page that needs no other file and no script.

use super::{
    Interval, Micros, NEVER, Report,
    chart::{Chart, Scale},
};
use crate::check::Verdict;

impl Report {
    /// The whole page, with the checker's verdict if there is one.
    pub fn html(&self, verdict: Option<&Verdict>) -> String {
        format!(
            include_str!("page.html"),
            style = include_str!("page.css"),
            name = escape(&self.name),
            summary = self.summary(),
            verdict = verdict.map(verdict_section).unwrap_or_default(),
            cards = self.cards(),
            latency_chart = self.latency_chart(),
            throughput_chart = self.throughput_chart(),
            latencies = self.latency_rows(),
            details = self.detail_rows(),
        )
    }

    fn cards(&self) -> String {
        let whole = |figure: Option<f64>| figure.map(|it| format!("{it:.0}"));
        let cards = [
            ("p99, due to committed", Some(Micros(self.latency.p99_us).to_string())),
            ("median", Some(Micros(self.latency.p50_us).to_string())),
            ("commits a second", whole(super::ratio(self.commits as f64, self.seconds))),
            ("commits per core-second", whole(self.costs.commits_per_core_second)),
        ];
        let card = |(label, value): (&str, Option<String>)| {
            Some(format!("<div><b>{}</b>{label}</div>", value?))
        };
        cards.into_iter().filter_map(card).collect()
    }

    fn latency_chart(&self) -> String {
        let series = |pick: fn(&Interval) -> u64| {
            let value = |us| if us == NEVER { f64::INFINITY } else { us as f64 };
            self.timeline.iter().map(|it| (it.latency.count > 0).then(|| value(pick(it)))).collect()
        };
        let lines = vec![
            ("max", series(|it| it.latency.max_us)),
            ("p99", series(|it| it.latency.p99_us)),
            ("p50", series(|it| it.latency.p50_us)),
        ];
        Chart::new(self, Scale::Latency, lines).to_string()
    }

    fn throughput_chart(&self) -> String {
        let series = |pick: fn(&Interval) -> u64| {
            self.timeline.iter().map(|it| Some(pick(it) as f64 * 1e6 / it.for_us as f64)).collect()
        };
        let lines = vec![
            ("due", series(|it| it.due)),
            ("aborted", series(|it| it.aborts)),
            ("committed", series(|it| it.commits)),
        ];
        Chart::new(self, Scale::Rate, lines).to_string()
    }

    fn latency_rows(&self) -> String {
        let row = |(label, latency): (String, &super::Latency)| {
            let cells = latency.figures().map(|figure| format!("<td>{figure}")).concat();
            format!("<tr><th>{label}{cells}<td>{}\n", latency.count)
        };
        self.latencies().into_iter().map(row).collect()
    }

    fn detail_rows(&self) -> String {
        self.details()
            .iter()
            .map(|(label, value)| format!("<tr><th>{label}<td>{value}\n"))
            .collect()
    }
}

fn verdict_section(verdict: &Verdict) -> String {
    let (class, words) = match verdict.is_clean() {
        true => ("kept", "Every answer was checked, and no promise was broken"),
        false => ("broken", "A promise was broken"),
    };
    let text = escape(&verdict.to_string());
    format!(r#"<details class="{class}"><summary>{words}</summary><pre>{text}</pre></details>"#)
}

fn escape(text: &str) -> String {
    text.replace('&', "&amp;").replace('<', "&lt;")
}
