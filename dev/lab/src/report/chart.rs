//! Lines over time as SVG, with the faults shaded. The page's style sheet colours them by name.

use std::fmt::{self, Formatter};

use super::{Report, text::describe, timeline::round_up};

const LEFT: f64 = 56.0;
const RIGHT: f64 = 944.0;
const TOP: f64 = 24.0;
const BOTTOM: f64 = 244.0;

/// A name, and a value for each interval that has one.
pub type Line = (&'static str, Vec<Option<f64>>);

#[derive(Clone, Copy)]
pub enum Scale {
    /// Microseconds, in powers of ten.
    Latency,
    /// Evenly from zero.
    Rate,
}

pub struct Chart<'a> {
    report: &'a Report,
    lines: Vec<Line>,
    /// Values from the bottom of the chart to its top, evenly spaced, and what they are called.
    ticks: Vec<(f64, String)>,
    scale: Scale,
    end_us: u64,
}

impl<'a> Chart<'a> {
    pub fn new(report: &'a Report, scale: Scale, lines: Vec<Line>) -> Self {
        let values = || lines.iter().flat_map(|(_, values)| values.iter().flatten().copied());
        let finite =
            || values().filter(|value| value.is_finite()).map(|value| value.max(1.0) as u64);
        let (least, most) = (finite().min().unwrap_or(1), finite().max().unwrap_or(1));
        let ticks = match scale {
            Scale::Latency => {
                let decades = (least.ilog10()..=most.ilog10() + 1).map(|it| 10_f64.powi(it as i32));
                let mut ticks: Vec<_> = decades.map(|us| (us, decade(us))).collect();
                if values().any(f64::is_infinite) {
                    ticks.push((ticks[ticks.len() - 1].0 * 10.0, "never".to_owned()));
                }
                ticks
            }
            Scale::Rate => {
                let step = round_up(most.div_ceil(5));
                (0..=most.div_ceil(step))
                    .map(|n| ((n * step) as f64, (n * step).to_string()))
                    .collect()
            }
        };
        let end_us = report.timeline.last().map_or(1, |last| last.from_us + last.for_us);
        Self { report, lines, ticks, scale, end_us }
    }

    fn x(&self, at_us: u64) -> f64 {
        LEFT + (RIGHT - LEFT) * at_us.min(self.end_us) as f64 / self.end_us as f64
    }

    fn y(&self, value: f64) -> f64 {
        let (low, high) = (self.ticks[0].0, self.ticks[self.ticks.len() - 1].0);
        let height = match self.scale {
            Scale::Latency => (value / low).ln() / (high / low).ln(),
            Scale::Rate => value / high,
        };
        BOTTOM - (BOTTOM - TOP) * height.clamp(0.0, 1.0)
    }

    fn shades(&self, f: &mut Formatter) -> fmt::Result {
        let mut shade = |class: &str, label: &str, title: &str, from_us, to_us| {
            let (x, height) = (self.x(from_us), BOTTOM - TOP);
            let width = (self.x(to_us) - x).max(1.5);
            writeln!(
                f,
                r#"<g class="{class}"><title>{title}</title><text x="{x:.1}" y="{}">{label}</text>
                <rect x="{x:.1}" y="{TOP}" width="{width:.1}" height="{height}"/></g>"#,
                TOP - 7.0
            )
        };
        if self.report.facts.warm_up_us > 0 {
            shade("warm-up", "warm-up", "not timed", 0, self.report.facts.warm_up_us)?;
        }
        // Many labels would only cover each other, and the pointer still shows each.
        let labelled = self.report.faults.len() <= 10;
        self.report.faults.iter().try_for_each(|fault| {
            let label = if labelled { fault.kind.to_string() } else { String::new() };
            shade("fault", &label, &describe(fault), fault.at_us, fault.until_us())
        })
    }

    fn axes(&self, f: &mut Formatter) -> fmt::Result {
        for (value, label) in &self.ticks {
            let (x, y) = (LEFT - 8.0, self.y(*value));
            writeln!(f, r#"<path class="grid" d="M{LEFT} {y:.1}H{RIGHT}"/>"#)?;
            writeln!(f, r#"<text class="y" x="{x}" y="{y:.1}">{label}</text>"#)?;
        }
        (0..=self.end_us).step_by(round_up(self.end_us.div_ceil(10)) as usize).try_for_each(
            |at_us| {
                let (x, y, seconds) = (self.x(at_us), BOTTOM + 20.0, at_us as f64 / 1e6);
                writeln!(f, r#"<text class="x" x="{x:.1}" y="{y}">{seconds} s</text>"#)
            },
        )
    }

    fn line(&self, f: &mut Formatter, (name, values): &Line) -> fmt::Result {
        write!(f, r#"<polyline class="{name}" points=""#)?;
        for (interval, value) in self.report.timeline.iter().zip(values) {
            if let Some(value) = value {
                let middle_us = interval.from_us + interval.for_us / 2;
                write!(f, "{:.1},{:.1} ", self.x(middle_us), self.y(*value))?;
            }
        }
        writeln!(f, r#""/>"#)
    }
}

impl fmt::Display for Chart<'_> {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        write!(f, r#"<p class="legend">"#)?;
        for (name, _) in self.lines.iter().rev() {
            write!(f, r#"<span class="{name}">{name}</span>"#)?;
        }
        writeln!(f, r#"</p><svg viewBox="0 0 960 272" role="img">"#)?;
        self.shades(f)?;
        self.axes(f)?;
        self.lines.iter().try_for_each(|line| self.line(f, line))?;
        writeln!(f, "</svg>")
    }
}

fn decade(us: f64) -> String {
    if us < 1e6 { format!("{} ms", us / 1e3) } else { format!("{} s", us / 1e6) }
}
