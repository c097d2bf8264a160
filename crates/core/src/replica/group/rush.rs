//! A force for a transaction that others wait for. No disk keeps to its pace, and no guardian sits it out.

use amalgam_wire::replica::Rush;

use super::Group;
use crate::replica::Turn;

impl Group {
    /// The ward has just proposed what is awaited.
    pub fn rush(&mut self, turn: &mut Turn) {
        let rush = Rush { last: self.node.last() };
        for seat in self.others() {
            self.send_gathered(seat, turn);
            self.send(seat, rush, turn);
        }
        self.handle_rush(rush, turn);
    }

    pub(super) fn handle_rush(&mut self, Rush { last }: Rush, turn: &mut Turn) {
        if self.node.has(last) {
            turn.disk.log.rush();
        }
    }
}
