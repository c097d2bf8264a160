//! How much of an import may be on its way to the guardians.
//!
//! All that the host logs waits behind it, and so do its answers to pings. So the window shrinks while forces are slow,
//! or a host on a narrow link would count as down. With much less than its largest size, a busy service could outrun its standby.
//!
//! A force waits only for a majority. So each is followed by pings, whose answers show that the other guardians' links
//! have drained too. A standby that is taking over has no time for that.

use std::time::Duration;

use crate::{Time, context::Context, replica::Ticket};

/// Well below the time after which a silent host counts as down.
const FORCE_TIME_MAX: Duration = Duration::from_millis(100);
const DRAIN_TIME_MAX: Duration = Duration::from_millis(250);
/// The largest window is half a segment. The smallest is that, halved so often.
const HALVINGS_MAX: u32 = 4;
/// So many pages fill the largest.
const PAGES_MAX: usize = 4;

pub(super) struct Window {
    halvings: u32,
    /// One force is timed at once.
    timed: Option<(Ticket, Time)>,
    /// When the pings left that have yet to be answered.
    pinged_at: Option<Time>,
    is_urgent: bool,
}

impl Window {
    pub fn new(is_urgent: bool) -> Self {
        Self { halvings: HALVINGS_MAX, timed: None, pinged_at: None, is_urgent }
    }

    /// How many more bytes may be written now. Others may fill the window, so each force makes room for one record.
    pub fn room(&mut self, cx: &mut Context) -> usize {
        if let Some((_, since)) = self.timed.take_if(|(force, _)| *force <= cx.replicas.forced()) {
            self.halvings = match cx.now.since(since) <= FORCE_TIME_MAX {
                true => self.halvings.saturating_sub(1),
                false => HALVINGS_MAX.min(self.halvings + 1),
            };
            if !self.is_urgent {
                self.pinged_at = Some(cx.now);
                cx.replicas
                    .guardians(cx.config.host)
                    .iter()
                    .for_each(|&it| cx.peers.check(cx.now, it));
            }
        }
        if let Some(since) = self.pinged_at {
            if cx.replicas.guardians(cx.config.host).iter().any(|&it| cx.peers.is_awaited(it)) {
                return 0;
            }
            self.pinged_at = None;
            if cx.now.since(since) > DRAIN_TIME_MAX {
                // One of the two takes back what a quick force has added.
                self.halvings = HALVINGS_MAX.min(self.halvings + 2);
            }
        }
        let bytes = (cx.config.segment_bytes as usize / 2) >> self.halvings;
        bytes.saturating_sub(cx.replicas.backlog_bytes()).max(usize::from(self.timed.is_none()))
    }

    /// How many pages fill it. More would only queue on the sender's links.
    pub fn pages(&self) -> usize {
        (PAGES_MAX >> self.halvings).max(1)
    }

    pub fn force(&mut self, cx: &mut Context) {
        // Lazy guardians would otherwise get several windows at once.
        let force = if self.is_urgent {
            cx.replicas.force()
        } else {
            cx.replicas.hedge(cx.now, &mut cx.out)
        };
        self.timed.get_or_insert((force, cx.now));
    }
}
