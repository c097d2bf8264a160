//! `amalgam fleet upgrade`

use amalgam_fleet::Fleet;
use amalgam_wire::HostId;
use anyhow::Result;

use super::{Effect, done, not_done};
use crate::text::hosts;

pub(super) fn go_ahead(fleet: &Fleet, without: &[HostId]) -> Result<Effect> {
    let awaited = fleet.upgrade_without(without)?;
    let (protocol, upgraded) = (fleet.protocol(), fleet.hosts_beyond(fleet.protocol()));
    if awaited.is_empty() && !upgraded.is_empty() {
        return Ok(not_done(match fleet.can_go_back() {
            true => format!(
                "A later release runs on {}. The fleet still uses protocol {protocol}, so any host can \
                 go back. Once all run it, `amalgam fleet upgrade --finalize` ends that.",
                hosts(upgraded)
            ),
            false => "The upgrade is unfinished, and no host can go back. Run `amalgam fleet upgrade --finalize`.".into(),
        }));
    } else if awaited.is_empty() && without.is_empty() && !fleet.can_roll() {
        return Ok(not_done(
            "The last upgrade was never finalized, so hosts cannot go to this release one by one. Run \
             `amalgam fleet upgrade --finalize` of release 0.3.0 first."
                .into(),
        ));
    } else if awaited.is_empty() {
        return Ok(done(
            "No host that runs this version waits for another. `amalgam fleet show --wait` returns \
             once all are in service."
                .into(),
        ));
    }
    Ok(not_done(format!(
        "The upgrade waits for {}. Start this version there, or name each host that stays down with \
         --without.",
        hosts(awaited)
    )))
}

pub(super) fn finalize(fleet: &mut Fleet) -> Result<Effect> {
    fleet.finalize_upgrade()?;
    let protocol = fleet.protocol();
    Ok(done(format!(
        "The fleet uses protocol {protocol}. No release that lacks it starts any more."
    )))
}
