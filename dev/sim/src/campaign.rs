//! Many seeds, on many cores.

use std::{
    collections::BTreeMap,
    ops::Range,
    sync::Mutex,
    thread::{self, Builder},
};

use crate::{Counters, Judge, Report, Violation, run};

/// What the seeds of a campaign must reach between them. If one of these stays at zero, the judges
/// have not been shown that path, and their silence about it means nothing.
pub const RARE_PATHS: &[&str] = &[
    "aborts_deadlock",
    "aborts_failure",
    "aborted_on_asking",
    "aborts_overload",
    "aborts_requested",
    "aborts_timeout",
    "aborts_vetoed",
    "backfills",
    "batches_proposed_again",
    "begins_delayed",
    "branches_lost_before_reply",
    "branches_lost_before_vote",
    "calls_held",
    "calls_out_of_order",
    "censuses",
    "checkpoints",
    "cleanings",
    "commits_learned_by_asking",
    "commits_learned_from_replicas",
    "commits_learned_from_heirs",
    "confirmations_refuted",
    "dead_guardians",
    "decisions_too_late",
    "depositions",
    "detector_letters_relayed",
    "dissolutions",
    "large_redo_forces",
    "epochs_skipped",
    "extra_rounds",
    "failures_referred",
    "fetches_in_vain",
    "fence_pages",
    "fences_by_closed_terms",
    "fences_in_memory",
    "fences_postponed",
    "forgettings",
    "gaps_filled",
    "gate_copies",
    "groups_founded",
    "hand_overs",
    "hedges",
    "heirs",
    "holds_expired",
    "fsyncs_overlapped",
    "log_disk_full",
    "log_holes",
    "log_segments_removed",
    "log_segments_reused",
    "moves",
    "moves_abandoned",
    "moves_without_ward",
    "objections",
    "pulls",
    "pulls_abandoned",
    "rebuilds",
    "records_collected",
    "records_fetched",
    "records_moved",
    "recovered_in_doubt",
    "refoundings",
    "reopenings",
    "replicas_dropped",
    "replicas_made_late",
    "resumptions",
    "old_logs_noticed",
    "assurances_taken",
    "rivals_outbid",
    "readbacks",
    "servers_kept_closed",
    "sim_ambushes",
    "sim_answers_forgotten",
    "sim_clocks_stopped",
    "sim_commits_unknown",
    "sim_crowds",
    "sim_harassments",
    "sim_disks_spoilt_while_rebuilding",
    "sim_disks_spoilt_in_pairs",
    "sim_words_asked_for",
    "sim_groups_reopened",
    "sim_guardians_rejoined",
    "sim_hosts_removed",
    "sim_late_locks_refused",
    "sim_locks_retaken",
    "sim_owners_died",
    "sim_restores",
    "sim_revivals_tried",
    "sim_set_backs",
    "sim_stops_after_reverts",
    "sim_stops_for_damage",
    "sim_stops_for_disk_failure",
    "sim_stops_in_order",
    "sim_stops_in_recovery",
    "sim_stops_of_old_copies",
    "sim_stops_of_rival_copies",
    "sim_take_overs_refused",
    "sim_tokens_forged",
    "tokens_redeemed",
    "tokens_refused",
    "tokens_unused",
    "tokens_without_receipt",
    "sim_votes_withheld",
    "snapshots_installed",
    "stale_incarnations_refused",
    "sweep_accusations",
    "takeovers",
    "trust_withdrawals",
    "unprepared_records_aborted",
    "validations",
    "handlers_validated",
    "replies_held_for_orphans",
    "aborts_never_final",
    "views_confirmed",
    "votes_fenced",
    "votes_implicit",
    "votes_plain",
    "wards_reminded",
];

/// Those that no [pledged](crate::PLEDGED) seed can reach.
const OF_THE_COORDINATOR_LOG: &[&str] = &[
    "fence_pages",
    "fences_by_closed_terms",
    "fences_in_memory",
    "fences_postponed",
    "gaps_filled",
    "large_redo_forces",
    "records_collected",
    "servers_kept_closed",
    "trust_withdrawals",
    "votes_fenced",
    "votes_implicit",
];

/// So many seeds reach every one of [`RARE_PATHS`] many times over.
pub const SEEDS_FOR_RARE_PATHS: u64 = 1000;

/// What came of many seeds.
#[derive(Debug, Default)]
pub struct Campaign {
    /// How many were run.
    pub runs: u64,
    /// By seed.
    pub violations: BTreeMap<u64, Violation>,
    /// Summed over all.
    pub counters: Counters,
    /// In how many runs each counter moved.
    pub reached: Counters,
}

impl Campaign {
    /// Runs the seeds on so many threads. `on_report` sees each result as it comes, and returns
    /// whether to go on.
    pub fn run(
        seeds: Range<u64>,
        hosts: Option<u32>,
        threads: usize,
        on_report: impl Fn(u64, &Report) -> bool + Sync,
    ) -> Self {
        let (seeds, campaign) = (Mutex::new(seeds), Mutex::new(Self::default()));
        let next_seed = || seeds.lock().expect("no worker panics").next();
        let work = || {
            while let Some(seed) = next_seed() {
                let report = run_apart(seed, hosts);
                if !on_report(seed, &report) {
                    *seeds.lock().expect("no worker panics") = 0..0;
                }
                campaign.lock().expect("no worker panics").add(seed, report);
            }
        };
        thread::scope(|scope| (0..threads).for_each(|_| drop(scope.spawn(work))));
        campaign.into_inner().expect("no worker panics")
    }

    /// The rare paths that no seed reached, if there were enough seeds to expect it.
    pub fn missed_paths(&self) -> Vec<&'static str> {
        let is_pledged = self.reached.contains_key("pledges");
        let is_missed = |path: &&str| {
            !(self.reached.contains_key(path)
                || is_pledged && OF_THE_COORDINATOR_LOG.contains(path))
        };
        let expected = if self.runs >= SEEDS_FOR_RARE_PATHS { RARE_PATHS } else { &[] };
        expected.iter().copied().filter(is_missed).collect()
    }

    fn add(&mut self, seed: u64, report: Report) {
        self.runs += 1;
        self.violations.extend(report.violation.map(|violation| (seed, violation)));
        for (event, amount) in report.counters.into_iter().filter(|&(_, amount)| amount > 0) {
            *self.counters.entry(event).or_default() += amount;
            *self.reached.entry(event).or_default() += 1;
        }
    }
}

/// On a thread that is named for the seed, so that a panic names it even where panics abort.
fn run_apart(seed: u64, hosts: Option<u32>) -> Report {
    let thread = Builder::new().name(format!("seed {seed}")).spawn(move || run(seed, hosts, None));
    thread.expect("there is room for a thread").join().unwrap_or_else(|panic| {
        let text = panic.downcast_ref::<String>().map(String::as_str);
        let detail = text.or(panic.downcast_ref::<&str>().copied()).unwrap_or_default().into();
        Report { violation: Some(Violation { judge: Judge::Panic, detail }), ..Report::default() }
    })
}
