//! The lines of `amalgam status` that say which release each host runs, on what kind of machine, and with which word on rollbacks.

use std::collections::BTreeMap;

use amalgam_daemon::NEVER_ROLLED_BACK;
use amalgam_wire::inspect::Summary;

use super::survey::Survey;
use crate::text;

pub fn versions(survey: &Survey) -> String {
    lines("Version", survey, |it| {
        let (release, known, active) = (it.release(), it.protocol(), it.active_protocol());
        match active < known {
            true => format!("{release} (protocol {active}, and {known} once finalized)"),
            false => format!("{release} (protocol {active})"),
        }
    })
}

pub fn vm_generations(survey: &Survey) -> String {
    lines("VMs", survey, |it| match it.vm_generation {
        Some(_) => "a VM generation shows".into(),
        None => "no VM generation shows".into(),
    })
}

pub fn fleet_settings(survey: &Survey) -> String {
    lines("Setting", survey, |it| match it.machines_are_never_rolled_back {
        Some(word) => format!("{NEVER_ROLLED_BACK} = {word}"),
        None => format!("{NEVER_ROLLED_BACK} is unknown to the release"),
    })
}

/// One line for each different description, with the hosts that it fits.
fn lines(heading: &str, survey: &Survey, describe: impl Fn(&Summary) -> String) -> String {
    let mut hosts = BTreeMap::<_, Vec<_>>::new();
    for (&host, report) in &survey.reports {
        hosts.entry(describe(&report.summary)).or_default().push(host);
    }
    let line = |(words, hosts)| format!("\t{words} on {}\n", text::hosts(hosts));
    format!("{heading}:{}", String::from_iter(hosts.into_iter().map(line)))
}
