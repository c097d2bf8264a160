//! `amalgam fleet accept-loss`

use amalgam_fleet::Fleet;
use anyhow::Result;

use super::{Effect, done, not_done};
use crate::text::hosts;

pub(super) fn accept(fleet: &mut Fleet, is_sure: bool) -> Result<Effect> {
    let logs = fleet.logs_with_losses();
    if logs.is_empty() {
        return Ok(done("No host that answers knows of a loss.".into()));
    } else if !is_sure {
        return Ok(not_done(format!(
            "Commits that other hosts have seen are missing on {}. Transactions may be committed on \
             some of their hosts and gone from the others, and nothing repairs that.\nIf you have \
             copies of all hosts that were taken while all daemons were stopped, restore those \
             instead.\nNothing was changed. To serve the data as it is, say --accept-data-loss.",
            hosts(logs)
        )));
    }
    let told = hosts(fleet.accept_losses()?);
    Ok(done(format!(
        "The loss is accepted on {told}. Check your services' data for halves of transactions."
    )))
}
