//! The faults of a trace.

use std::str::FromStr;

use serde::Serialize;
use serde_json::{Map, Value, json};

use super::{check_host, check_service};
use crate::history::{Fault, FaultKind, Header};

/// A fault with the rest of its line, which a history must repeat.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct FaultLine {
    /// What we understand of it.
    #[serde(flatten)]
    pub fault: Fault,
    /// The other fields.
    #[serde(flatten)]
    pub unknown: Map<String, Value>,
}

impl From<Fault> for FaultLine {
    fn from(fault: Fault) -> Self {
        Self { fault, unknown: Map::new() }
    }
}

impl FaultLine {
    pub(super) fn new(mut fields: Map<String, Value>) -> serde_json::Result<Self> {
        let fault = serde_json::from_value(fields.clone().into())?;
        let known = serde_json::to_value(&fault)?;
        fields.retain(|name, _| name != "for_us" && known.get(name).is_none());
        Ok(Self { fault, unknown: fields })
    }

    /// Says what is wrong with it, for a cluster of this shape.
    pub fn check(&self, header: &Header) -> Result<(), String> {
        self.fault.hosts.iter().try_for_each(|&host| check_host(header, host))?;
        match self.fault.kind {
            FaultKind::KillService { service } => check_service(header, service),
            FaultKind::Move { service } if header.standbys(service) == 0 => {
                Err("`move` takes a service with standbys".into())
            }
            FaultKind::CutLink if !matches!(self.fault.hosts[..], [one, other] if one != other) => {
                Err("`cut_link` takes two hosts".into())
            }
            FaultKind::Rollback { to_us } if to_us > self.fault.at_us => {
                Err("`to_us` is after `at_us`".into())
            }
            _ => Ok(()),
        }
    }
}

/// The short form for command lines: `KIND@AT[+FOR]:HOSTS[/DETAIL]`, such as `kill@5s+3s:0`,
/// `cut@1s+500ms:0-3,7/one_way`, `kill_service@1s+1s:0/2`, `rollback@5s+1s:0/2s` or
/// `slow_disk@0s:0-7/5ms`.
impl FromStr for Fault {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        const FORM: &str = "a fault is KIND@AT[+FOR]:HOSTS[/DETAIL], such as kill@5s+3s:0";
        let (kind, rest) = text.split_once('@').ok_or(FORM)?;
        let (times, rest) = rest.split_once(':').ok_or(FORM)?;
        let (at, length) = split_optional(times, '+');
        let (hosts, detail) = split_optional(rest, '/');
        let kind = match (kind, detail) {
            (_, None) => json!({ "fault": kind }),
            ("cut", Some("one_way")) => json!({ "fault": kind, "one_way": true }),
            ("kill_service" | "move", Some(index)) => {
                json!({ "fault": kind, "service": parse_index(index)? })
            }
            ("rollback", Some(time)) => json!({ "fault": kind, "to_us": parse_us(time)? }),
            ("slow_disk", Some(time)) => json!({ "fault": kind, "fsync_us": parse_us(time)? }),
            (_, Some(detail)) => return Err(format!("`{kind}` takes no `/{detail}`")),
        };
        Ok(Self {
            kind: serde_json::from_value(kind).map_err(|error| error.to_string())?,
            at_us: parse_us(at)?,
            hosts: parse_hosts(hosts)?,
            for_us: length.map(parse_us).transpose()?,
        })
    }
}

fn split_optional(text: &str, separator: char) -> (&str, Option<&str>) {
    text.split_once(separator).map_or((text, None), |(first, second)| (first, Some(second)))
}

/// Reads a time such as `2.5s`, `40ms` or `100us`.
pub fn parse_us(text: &str) -> Result<u64, String> {
    [("us", 1.0), ("ms", 1e3), ("s", 1e6)]
        .iter()
        .find_map(|(unit, us)| Some(text.strip_suffix(unit)?.parse::<f64>().ok()? * us))
        .filter(|us| *us >= 0.0)
        .map(|us| us.round() as u64)
        .ok_or_else(|| format!("`{text}` is not a time, such as 2.5s, 40ms or 100us"))
}

fn parse_index(text: &str) -> Result<u16, String> {
    text.parse().map_err(|_| format!("`{text}` is not an index"))
}

/// Reads a list of hosts such as `0-3,7`.
pub fn parse_hosts(text: &str) -> Result<Vec<u16>, String> {
    let mut hosts = Vec::new();
    for range in text.split(',') {
        let (first, last) = split_optional(range, '-');
        hosts.extend(parse_index(first)?..=parse_index(last.unwrap_or(first))?);
    }
    Ok(hosts)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_short_form_gives_the_same_fault_as_json() {
        let json = |text: &str| serde_json::to_string(&text.parse::<Fault>().unwrap()).unwrap();
        assert_eq!(
            json("cut@1.5s+40ms:0-2,7/one_way"),
            r#"{"fault":"cut","one_way":true,"at_us":1500000,"hosts":[0,1,2,7],"for_us":40000}"#
        );
        assert_eq!(
            json("slow_disk@0s:3/250us"),
            r#"{"fault":"slow_disk","fsync_us":250,"at_us":0,"hosts":[3]}"#
        );
        for bad in ["kill", "melt@1s:0", "kill@1:0", "kill@-1s:0", "kill@1s:x", "kill@1s:0/2"] {
            assert!(bad.parse::<Fault>().is_err(), "{bad}");
        }
    }
}
