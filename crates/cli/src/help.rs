//! `amalgam --help`, in sections, and `amalgam completions`.

use std::{fmt::Write, process::ExitCode};

use clap::{Command, builder::StyledStr};
use clap_complete::Shell;

/// A command that is named nowhere here goes in the section that names none.
const SECTIONS: [(&str, &str); 4] = [
    ("See inside a cluster", "status services top txns txn slow waits deadlocks outcome log"),
    ("Set up and run one", ""),
    ("Try it on this machine", "demo orders up down shell"),
    (
        "Measure and test",
        "bench bare replay compare chaos takeover failover merge check sim sim-deadlock sim-load",
    ),
];

const FOOTER: &str = "Those that see inside reach every host through this machine's daemon, and take \
--json.\nThey exit with 0 if all is well, 1 on bad news or if a host was not seen, and 2 if they \
could not ask.\nThe last two sections, except `shell`, need `amalgam-lab` beside this program.\n\
`amalgam help COMMAND` tells more.";

#[derive(clap::Args)]
pub struct Completions {
    shell: Shell,
}

pub fn in_sections(command: Command) -> Command {
    let styles = command.get_styles();
    let (header, literal) = (styles.get_header(), styles.get_literal());
    let is_named =
        |name: &str| SECTIONS.iter().any(|(_, names)| names.split(' ').any(|it| it == name));
    let mut text = StyledStr::new();
    for (title, names) in SECTIONS {
        _ = writeln!(text, "{header}{title}:{header:#}");
        let named = names.split(' ').filter_map(|name| command.find_subcommand(name));
        let others =
            command.get_subcommands().filter(|it| names.is_empty() && !is_named(it.get_name()));
        for each in named.chain(others).filter(|it| !it.is_hide_set()) {
            let about = each.get_about().cloned().unwrap_or_default();
            _ = writeln!(text, "  {literal}{:<13}{literal:#} {about}", each.get_name());
        }
        _ = writeln!(text);
    }
    text.push_str(FOOTER);
    command.after_help(text).help_template("{about}\n\n{usage-heading} {usage}{after-help}")
}

pub fn completions(args: Completions, mut command: Command) -> anyhow::Result<ExitCode> {
    // The library would panic at a closed pipe.
    let mut script = Vec::new();
    clap_complete::generate(args.shell, &mut command, "amalgam", &mut script);
    print!("{}", String::from_utf8(script)?);
    Ok(ExitCode::SUCCESS)
}
