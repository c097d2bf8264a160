//! The table of `amalgam fleet show`.

use std::io;

use amalgam_daemon::NEVER_ROLLED_BACK;
use amalgam_fleet::{Difference, HostView, Survey};

use crate::text::{self, list};

pub fn print(survey: &Survey) -> io::Result<()> {
    let headings = "HOST\tADDRESS\tDOMAIN\tSTATE\tGUARDIANS\tGUARDS\tCERTIFICATE";
    let rows = survey.hosts.iter().map(|host| row(host, survey).join("\t") + "\n");
    text::print(&format!("{headings}\n{}\n", rows.collect::<String>()))?;
    let differences = String::from_iter(survey.differences.iter().map(difference));
    let word = survey
        .machines_are_never_rolled_back
        .then(|| format!("The fleet has {NEVER_ROLLED_BACK} = true.\n"));
    text::print(&(word.unwrap_or_default() + &differences))
}

fn difference(Difference { setting, values }: &Difference) -> String {
    let value = |(value, hosts): (&String, &Vec<_>)| {
        format!("{value} on {}", text::hosts(hosts.iter().copied()))
    };
    format!(
        "The setting {setting} differs: {}.\n",
        Vec::from_iter(values.iter().map(value)).join("; ")
    )
}

fn row(host: &HostView, survey: &Survey) -> [String; 7] {
    let group = survey.groups.iter().filter(|group| group.ward == host.host);
    let guardians = group.flat_map(|it| it.members.clone()).filter(|&it| it != host.host);
    let is_down = !host.answers && host.state != "removed";
    [
        host.host.to_string(),
        host.address.to_string(),
        host.failure_domain.clone() + if host.edge { " (edge)" } else { "" },
        host.state.clone()
            + if is_down {
                ", down"
            } else if host.unsettled {
                ", unsettled"
            } else {
                ""
            },
        list(guardians),
        list(&host.guards),
        host.certificate_days_left.map(|days| format!("{days} days")).unwrap_or_default(),
    ]
}
