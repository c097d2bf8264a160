//! `amalgam fleet upgrade`

use amalgam_daemon::operator::Fleet;
use amalgam_wire::HostId;
use anyhow::Result;

use super::{Effect, done, not_done};
use crate::text::hosts;

pub(super) fn go_ahead(fleet: &Fleet, without: &[HostId]) -> Result<Effect> {
    let awaited = fleet.upgrade_without(without)?;
    if awaited.is_empty() {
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
