//! `amalgam fleet readdress`

use amalgam_daemon::Address;
use amalgam_fleet::Fleet;
use anyhow::{Context, Result, ensure};

use super::{Effect, done};
use crate::text::{self, count};

pub fn change(fleet: &mut Fleet, changes: &[String]) -> Result<Effect> {
    let present =
        |fleet: &Fleet| fleet.survey().hosts.into_iter().filter(|it| it.state != "removed");
    let (hosts, mut moves) = (Vec::from_iter(present(fleet)), Vec::new());
    for change in changes {
        let (old, new) =
            change.split_once('=').with_context(|| format!("{change} is not OLD=NEW"))?;
        let before = moves.len();
        for host in &hosts {
            let read =
                |text: &str| text.parse().or_else(|_| Address::new(text, host.address.port()));
            if read(old)? == host.address {
                ensure!(moves.iter().all(|(it, _)| *it != host.host), "{old} is listed twice");
                moves.push((host.host, read(new)?));
            }
        }
        // An earlier run of this command may have made the change already.
        let is_there = |address: &Address| {
            [address.to_string(), address.machine()].contains(&new.to_lowercase())
        };
        let is_done = hosts.iter().any(|host| is_there(&host.address));
        ensure!(moves.len() > before || is_done, "no host is at {old}");
    }
    if !moves.is_empty() {
        fleet.readdress(&moves)?;
    }
    fleet.ensure_answers()?;
    let mut message = format!("Gave {} a new address.", count(moves.len() as u32, "host"));
    let silent = Vec::from_iter(present(fleet).filter(|it| !it.answers).map(|it| it.host));
    if !silent.is_empty() {
        message += &format!(
            " Not told, for want of an answer: {}. They hear of it from their peers.",
            text::hosts(silent)
        );
    }
    Ok(done(message))
}
