//! Which [proofs](super::proofs) a branch may skip, on the operator's word that no machine is rolled back.
//!
//! Most proofs only guard against a host that has forgotten what it said. Without rollbacks a host forgets only by
//! restarting, and it then [fences](crate::fencing) its earlier terms, as after a power loss. So returns leave at once,
//! and their records ride with the next entry. A root logs nothing but its decision.
//!
//! The other proofs guard against a host that was only paused or cut off, and has been taken over without knowing it:
//!
//! | what is still proved | since otherwise |
//! | --- | --- |
//! | all that a branch says once it has called a service with standbys | a standby may have overwritten the data |
//! | a reader's end, and each `confirm` | the guardians may have told other hosts to free the locks |
//! | a vote that answers Prepare | a plain server is not fenced, so only this keeps a replaced machine's reads from committing |
//!
//! Hosts hear of the word at different moments. So each call says whether its caller waives the proof of the return.
//! A branch waives only while its host has the word, and only if all its own callers have waived.

use amalgam_wire::peer::Call;

use crate::{
    context::TxnContext,
    servers::{Duty, ServerId},
};

/// The reasons that a branch has to prove what it says, whatever the operator's word.
#[derive(Clone, Copy, Default)]
pub(super) struct Waiver {
    /// Some caller has not waived its proof.
    is_proof_wanted: bool,
    has_standbys: bool,
}

impl Waiver {
    /// Another host calls.
    pub fn note_call(&mut self, call: &Call) {
        self.is_proof_wanted |= !call.waives_proof() && !planted!("proof-skipped-unasked");
    }

    /// A server of this host is called.
    pub fn note_server(&mut self, cx: &TxnContext, server: ServerId) {
        self.has_standbys |=
            cx.servers[server].duty != Duty::Plain && !planted!("standby-return-unproved");
    }

    /// Whether the branch's own calls need no proofs of their returns.
    pub fn extends_to_callees(self, cx: &TxnContext) -> bool {
        !self.is_proof_wanted && cx.config.placement.waives_proofs()
    }

    /// Whether the branch may skip a proof now. A host that skips none for a while goes back to forces.
    pub fn applies(self, cx: &mut TxnContext) -> bool {
        self.extends_to_callees(cx) && !self.has_standbys && cx.log.may_skip_proof()
    }
}
