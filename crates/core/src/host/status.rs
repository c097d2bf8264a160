//! What a host shows of itself, to its driver, its operator and tests.

use std::collections::BTreeSet;

use amalgam_wire::{Abort, HostId, Reason, TxnId, fleet::ServiceState, local::Status};

use super::Host;
use crate::{
    SessionId,
    deadlock::Entries,
    replica::{Replicas, Standing},
};

const IN_DOUBT_SHOWN_MAX: usize = 1000;

impl Host {
    /// What an operator sees.
    pub fn status(&self) -> Status {
        let cx = &self.cx;
        let standing = cx.replicas.standing();
        let servers = cx.servers.iter().filter(|server| server.ready().is_some());
        Status {
            tag: 0,
            open: standing == Standing::Open
                && (!planted!("one-gate-closes-the-host") || cx.replicas.has_passed_gates()),
            standing: cx.replicas.standing_in_words(),
            replicas: cx.replicas.guardians(cx.config.host).len() as u32 + 1,
            servers: servers.map(|server| server.name.clone()).collect(),
            transactions: self.txns.len() as u64,
            in_doubt: self.txns.table().in_doubt(cx.now).take(IN_DOUBT_SHOWN_MAX).collect(),
            counters: cx.out.counters().map(|(name, value)| (name.into(), value)).collect(),
            awaited_groups: self.fencing.awaited(),
            given_up_terms: cx.replicas.given_up_terms(),
            caught_up: Some(cx.replicas.is_caught_up()),
        }
    }

    /// The birth hosts whose word it needs on some transaction, or would after a crash. That is
    /// all of them only while it is open.
    pub fn depends_on(&self) -> BTreeSet<HostId> {
        let logged = self.cx.replicas.own_ledger().open().keys().map(|txn| txn.birth);
        let running = self.txns.table().births();
        logged.chain(running).chain(self.fencing.awaited()).collect()
    }

    /// How often it has looked at a transaction. Tests measure the cost of an event by this.
    pub fn steps(&self) -> u64 {
        self.txns.table().visits() + self.plans.visits()
    }

    /// The hosts that have not said that their own logs have the commits which this one holds.
    pub fn holds_redo_of(&self) -> BTreeSet<HostId> {
        self.cx.replicas.own_ledger().held().iter().map(|part| part.host).collect()
    }

    /// It refuses to serve, since the logs of these hosts lack commits.
    pub fn logs_with_losses(&self) -> BTreeSet<HostId> {
        self.cx.comparison.logs_with_losses()
    }

    /// Its part in each service that it may run.
    pub fn service_states(&self) -> Vec<ServiceState> {
        self.failover.states(&self.cx, &self.transfers)
    }

    /// Whether it has been open in this run.
    pub fn has_opened(&self) -> bool {
        self.txns.table().has_opened()
    }

    /// What it still holds for the sake of some transaction or request. Nothing, once at rest.
    pub fn leftovers(&self) -> Vec<String> {
        let ledger = self.cx.replicas.ledger(self.cx.config.host);
        let open = ledger.into_iter().flat_map(|ledger| ledger.open().keys());
        let mut leftovers: Vec<_> = open.map(|txn| format!("open records of {txn}")).collect();
        leftovers.extend(self.txns.leftovers());
        leftovers
            .extend((!self.streams.is_idle(&self.cx.servers)).then(|| "a force or a scan".into()));
        leftovers.extend((self.admission.len() > 0).then(|| "a request to begin".into()));
        leftovers.extend(self.plans.running().map(|(_, _, txn)| format!("the plan {txn}")));
        leftovers.extend(self.forwarder.wake_at().map(|_| "a channel to a birth host".into()));
        leftovers.extend(self.stand_ins.wake_at().map(|_| "a channel to remote owners".into()));
        leftovers.extend((self.cx.marks.len() > 0).then(|| "a mark".into()));
        leftovers.extend(self.detector.wake_at().map(|_| "a wait or a search".into()));
        leftovers
    }

    /// Whether the transaction was born here, and has neither aborted nor got all its votes.
    pub fn is_active(&self, txn: TxnId) -> bool {
        self.txns.table().is_active(txn)
    }

    /// How much of the log a session's server takes, with what is on its way there.
    pub fn log_bytes(&self, session: SessionId) -> u64 {
        self.streams.log_bytes(session)
    }

    /// The same, without what it already had beyond its limit, which may have been lowered.
    pub fn log_bytes_to_blame(&mut self, session: SessionId) -> u64 {
        self.log_bytes(session).saturating_sub(self.streams.excess_bytes(session))
    }

    /// Whether the disks have room for a server's next record outside transactions. If not, a driver keeps it.
    pub fn has_room_for_own_record(&self, session: SessionId, bytes: usize) -> bool {
        self.streams.has_room_for_own(&self.cx.replicas, &self.cx.config, session, bytes)
    }

    /// Whether a request of this session waits for the log. A driver reads no more from it until that is over.
    pub fn holds_back(&self, session: SessionId) -> bool {
        self.bulk.holds_back(session)
    }

    /// From now on, each server's redo leaves room for a checkpoint within so many bytes of the log.
    pub fn allow_log_bytes(&mut self, bytes: u64) {
        if self.cx.servers.log_bytes_max.replace(bytes) != Some(bytes) {
            self.failover.handle_policy();
        }
        self.streams.set_quota(bytes);
    }

    /// This server is being closed for a write beyond that. Another checkpoint would end the same way.
    pub fn note_log_outgrown(&mut self, session: SessionId) {
        self.streams.note_outgrown(session);
    }

    /// How many queues and claims the detector holds.
    pub fn reported_waits(&self) -> usize {
        self.detector.entries()
    }

    /// How many of those are from this session, and from all of its user's.
    pub fn waits_of(&self, session: SessionId) -> Entries {
        self.detector.entries_of(session)
    }

    /// From now on, whoever reports may have so many. Beyond that, some waiter is aborted as overload.
    pub fn allow_waits(&mut self, most: Entries) {
        self.detector.allow_entries(most);
    }

    /// From now on, a chain of checkpoints may last this long in all.
    pub fn allow_chain_time(&mut self, most: std::time::Duration) {
        self.txns.allow_chain_time(most);
    }

    /// Who began a transaction, on its birth host.
    pub fn user_of(&self, txn: TxnId) -> u32 {
        self.txns.table().user(txn)
    }

    pub(super) fn answer_inspectors(&mut self) {
        self.inspector.flush(&mut self.cx);
        while let Some((to, wants_servers, mut answer)) =
            self.inspector.answer_next(&self.cx, self.txns.table(), &self.detector)
        {
            let report = &mut answer.report;
            report.summary.awaited_groups = self.fencing.awaited();
            report.summary.takes_no_calls = Some(self.txns.intake() == crate::Intake::Nothing);
            if wants_servers {
                report.servers = self.describe_servers();
            }
            self.cx.send(to, answer);
        }
    }

    /// Aborts a transaction of this host in a way that its owner tries again. False if it is spared, since it may be
    /// the second transaction by which an SDK opens a snapshot, and no work would run again.
    pub fn force_retry(&mut self, txn: TxnId) -> bool {
        if self.txns.may_open_snapshot(&self.cx.for_txns(), txn) {
            return false;
        }
        let abort = Abort::new(Reason::Conflict, "an admin has asked for a retry");
        self.txns.fail(&mut self.cx.for_txns(), txn, abort);
        true
    }

    /// A session that says hello is this local user's.
    pub fn note_user(&mut self, session: SessionId, user: u32) {
        self.detector.note_user(session, user);
        self.admission.note_user(session, user);
        self.cx.users.insert(session, user);
    }

    /// Says who is behind a session, for the servers that it calls.
    pub fn note_client(&mut self, session: SessionId, client: crate::rights::Client) {
        self.cx.rights.note(session, client);
    }

    /// Says who is behind a session, for operators to see.
    pub fn note_process(&mut self, session: SessionId, pid: i32, uid: u32) {
        self.inspector.note_process(session, amalgam_wire::inspect::Process { pid, uid });
    }

    /// Says that the log, however unused, may be a copy that was put back. The first ids then begin at a random number.
    pub fn note_possible_earlier_run(&mut self) {
        self.txns.note_possible_earlier_run();
    }

    /// Says that the log's files are copies of those that the last run used.
    pub fn note_copied_files(&mut self) {
        self.cx.replicas.note_copied_files();
    }

    /// See [`crate::replica::Replicas::trust_vouchers`].
    pub fn trust_vouchers(&mut self) {
        self.cx.replicas.trust_vouchers();
    }

    /// Says which VM generation the machine shows. The caller must stop this run once that changes.
    pub fn note_vm_generation(&mut self, generation: Option<u64>) {
        self.inspector.vm_generation = generation;
    }

    /// The last that was noted.
    pub fn vm_generation(&self) -> Option<u64> {
        self.inspector.vm_generation
    }

    /// Takes the spans that have ended since the last call.
    pub fn take_spans(&mut self) -> Vec<crate::Span> {
        self.cx.observer.take_spans()
    }

    /// The replicas that this host keeps.
    pub fn replicas(&self) -> &Replicas {
        &self.cx.replicas
    }
}
