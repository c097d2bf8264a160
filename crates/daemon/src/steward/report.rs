//! What a host tells an operator of itself, with each answer.

use amalgam_core::Host;
use amalgam_wire::{
    PEER_VERSION,
    fleet::{Action, Answer, Order, Replica},
    local::Status,
};

use super::{Parts, Steward};

/// So many of the servers that lack records are named to the operator.
const SERVERS_NAMED_MAX: usize = 16;
/// And so many of those that have data.
const SERVERS_LISTED_MAX: usize = 64;

impl Steward {
    pub(super) fn report(&self, order: &Order, remark: Option<String>, parts: &Parts) -> Answer {
        let unproven_peers = match &order.action {
            Some(Action::ListLinks(it)) => parts.links.unproven_peers(&it.hosts),
            _ => Vec::new(),
        };
        let (host, cluster) = (&*parts.host, &self.config.cluster);
        let status = host.status();
        let known = |group| order.epochs.get(group as usize).copied().unwrap_or(0);
        let rosters = host.replicas().changed_rosters().filter(|it| it.epoch > known(it.group));
        Answer {
            refusal: None,
            remark,
            held: cluster.held(),
            decrees: cluster.beyond(&order.held),
            rosters: rosters.cloned().collect(),
            depends_on: host.depends_on().into_iter().collect(),
            holds_redo_of: host.holds_redo_of().into_iter().collect(),
            troubles: troubles(host, &status),
            owes_force: Some(host.replicas().owes_force()),
            kept_bytes: Some(host.kept_bytes()),
            unproven_peers,
            settings: self.settings.clone(),
            upgrade_awaits: Vec::new(),
            backup: None,
            hailed: self.hailed.iter().copied().collect(),
            services: host.service_states(),
            protocol: Some(PEER_VERSION),
            shows_vm_generation: Some(host.vm_generation().is_some()),
            logs_with_losses: host.logs_with_losses().into_iter().collect(),
            open: status.open,
            standing: status.standing,
            transactions: status.transactions,
            servers: status.servers,
            replicas: replicas(host),
            groups_with_excess: (host.replicas().copies_aside().into_iter())
                .filter_map(|copy| copy.excess.and(Some(copy.group)))
                .collect(),
        }
    }
}

fn troubles(host: &Host, status: &Status) -> Vec<String> {
    let awaited = status.awaited_groups.iter();
    let awaited = awaited.map(|it| format!("its stores wait for the log of host {it}"));
    let full = host.replicas().is_short_of_space().then(|| "its disk is full".into());
    // The ward may have passed its gate, and then does not say why its guardians wait.
    let replicas = host.replicas();
    let groups = replicas.reports().into_iter().map(|report| report.roster.group);
    let stalls = groups.filter(|_| replicas.awaits_operator()).filter_map(|group| {
        Some(format!("as a replica of the log of host {group}, {}", replicas.stall(group)?))
    });
    awaited.chain(full).chain(stalls).collect()
}

fn replicas(host: &Host) -> Vec<Replica> {
    let reports = host.replicas().reports().into_iter().filter(|report| !report.is_apprentice);
    let with_data =
        |group| host.replicas().ledger(group).into_iter().flat_map(|it| it.servers_with_data());
    let replica = |report: amalgam_core::replica::Report| Replica {
        state: host.replicas().state(report.roster.group),
        may_have_outside_state: host.replicas().may_have_outside_state(report.roster.group),
        skips_proofs: host.replicas().shows_skipped_proofs(report.roster.group).then_some(true),
        servers_with_data: with_data(report.roster.group)
            .take(SERVERS_LISTED_MAX)
            .cloned()
            .collect(),
        servers_with_data_count: Some(with_data(report.roster.group).count() as u32),
        stall: host.replicas().stall(report.roster.group),
        group: report.roster.group,
        epoch: report.roster.epoch,
        members: report.roster.members,
        is_untouched: Some(report.is_untouched),
        caught_up: report.caught_up,
        leads: report.leads,
        term: report.last.term,
        index: report.last.index,
        unanswered: report.unanswered,
        incomplete_servers: report.incomplete_servers.into_iter().take(SERVERS_NAMED_MAX).collect(),
        records_lacking: Some(report.records_lacking),
    };
    reports.map(replica).collect()
}
