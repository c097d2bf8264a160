//! Many seeds, on many cores.

use std::{
    collections::BTreeMap,
    sync::Mutex,
    thread::{self, Builder},
};

use crate::{Counters, Judge, Report, Violation, run};

/// What the seeds of a campaign must reach between them. If one of these stays at zero, the judges
/// have not been shown that path, and their silence about it means nothing.
pub const RARE_PATHS: &[&str] = &[
    "aborted_on_asking",
    "aborts_deadlock",
    "aborts_failure",
    "aborts_overload",
    "aborts_requested",
    "aborts_timeout",
    "aborts_vetoed",
    "assurances_taken",
    "backfills",
    "batches_proposed_again",
    "begins_delayed",
    "bookmarks_found",
    "branches_lost_before_vote",
    "branches_lost_between_calls",
    "bulk_held_back",
    "calls_held",
    "calls_out_of_order",
    "cancels_given_up",
    "censuses",
    "checkpoints",
    "cleanings",
    "commits_learned_by_asking",
    "commits_learned_from_heirs",
    "commits_watched",
    "confirmations_refuted",
    "dead_guardians",
    "decisions_too_late",
    "declared_dead",
    "depositions",
    "detector_letters_relayed",
    "dissolutions",
    "epochs_skipped",
    "extra_rounds",
    "fence_pages",
    "fences_by_takeover",
    "fences_logged",
    "fetches_in_vain",
    "forgettings",
    "fsyncs_overlapped",
    "gaps_closed_by_fence",
    "gaps_closed_by_memory",
    "gate_copies",
    "groups_founded",
    "guardians_readmitted",
    "hand_overs",
    "hedges",
    "heirs",
    "holds_expired",
    "log_disk_full",
    "log_holes",
    "log_segments_removed",
    "log_segments_reused",
    "messages_paced",
    "moves",
    "moves_abandoned",
    "moves_without_ward",
    "news_asked_for",
    "objections",
    "old_logs_noticed",
    "proofs_forced",
    "proofs_late",
    "pulls",
    "pulls_abandoned",
    "readbacks",
    "rebuilds",
    "records_collected",
    "records_fetched",
    "records_moved",
    "recovered_in_doubt",
    "refoundings",
    "reopenings",
    "replica_detours",
    "replicas_dropped",
    "replicas_made_late",
    "resumptions",
    "rivals_outbid",
    "servers_kept_closed",
    "sim_ambushes",
    "sim_answers_forgotten",
    "sim_clocks_stopped",
    "sim_commits_unknown",
    "sim_crowds",
    "sim_disks_spoilt_in_pairs",
    "sim_disks_spoilt_while_rebuilding",
    "sim_groups_reopened",
    "sim_groups_stalled",
    "sim_guardians_rejoined",
    "sim_harassments",
    "sim_hosts_removed",
    "sim_late_locks_refused",
    "sim_locks_retaken",
    "sim_owners_died",
    "sim_restores",
    "sim_restores_in_blackouts",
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
    "sim_votes_withheld",
    "sim_words_asked_for",
    "snapshots_installed",
    "stale_incarnations_refused",
    "stopped_by_news",
    "sweep_accusations",
    "takeovers",
    "terms_ended_for_a_restart",
    "tokens_redeemed",
    "tokens_refused",
    "tokens_unused",
    "tokens_without_receipt",
    "unnamed_branches_aborted",
    "unprepared_records_aborted",
    "views_confirmed",
    "votes_forced",
    "votes_from_memory",
    "votes_retracted",
    "wards_reminded",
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
        seeds: impl Iterator<Item = u64> + Send,
        hosts: Option<u32>,
        threads: usize,
        on_report: impl Fn(u64, &Report) -> bool + Sync,
    ) -> Self {
        let (seeds, campaign) = (Mutex::new(Some(seeds)), Mutex::new(Self::default()));
        let next_seed = || seeds.lock().expect("no worker panics").as_mut()?.next();
        let work = || {
            while let Some(seed) = next_seed() {
                let report = run_apart(seed, hosts);
                if !on_report(seed, &report) {
                    *seeds.lock().expect("no worker panics") = None;
                }
                campaign.lock().expect("no worker panics").add(seed, report);
            }
        };
        thread::scope(|scope| (0..threads).for_each(|_| drop(scope.spawn(work))));
        campaign.into_inner().expect("no worker panics")
    }

    /// The rare paths that no seed reached, if there were enough seeds to expect it.
    pub fn missed_paths(&self) -> Vec<&'static str> {
        let is_missed = |path: &&str| !self.reached.contains_key(path);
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
