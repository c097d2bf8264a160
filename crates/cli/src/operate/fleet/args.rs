//! What `amalgam fleet` can be told.

use std::path::PathBuf;

use amalgam_daemon::{Address, setup::VALID_DAYS_DEFAULT};
use amalgam_wire::HostId;

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    pub(super) command: Command,
    /// The directory that `amalgam init` made, with authority.key
    #[arg(long, global = true, default_value = crate::DEFAULT_DIRECTORY)]
    pub(super) dir: PathBuf,
    /// How long to wait for a change to take effect. After that, run the command again
    #[arg(long, global = true, value_name = "SECONDS", default_value_t = 600)]
    pub(super) timeout: u32,
    /// Print JSON: what was done, and the fleet as it is then
    #[arg(long, global = true)]
    pub(super) json: bool,
}

#[derive(clap::Subcommand)]
pub(super) enum Command {
    /// Show every host, its guardians and its certificate; exits 1 if anything is wrong
    Show {
        /// Until nothing is wrong. Then any one host may be stopped
        #[arg(long)]
        wait: bool,
    },
    /// Put a new host into the map, and make its directory
    Add {
        /// Where its peers reach it, such as m5:7400
        address: Address,
        /// Hosts that may fail together share one [default: its machine]
        #[arg(long)]
        failure_domain: Option<String>,
        /// It is too flaky to guard the logs of others
        #[arg(long)]
        edge: bool,
        /// Take the machine's name unchecked, since it does not exist yet
        #[arg(long)]
        no_lookup: bool,
        /// An amalgam.toml to take its options from [default: what all running hosts share]
        #[arg(long, value_name = "FILE")]
        config: Option<PathBuf>,
    },
    /// Let no transaction begin on a host, and move the replicas that it guards. It still takes calls
    Drain { host: HostId },
    /// Undo a drain
    Resume { host: HostId },
    /// Drain a host and take it out for ever. Services with standbys move away, and the data of the others is lost
    Remove {
        host: HostId,
        /// It does not answer, and never will again
        #[arg(long)]
        dead: bool,
        /// Do it. Otherwise this only says what would happen, and exits 1
        #[arg(long)]
        yes: bool,
        /// Give up its named services that have no standby, and what other hosts may still need from
        /// its log if that has no other replica
        #[arg(long)]
        accept_data_loss: bool,
    },
    /// Give your word that a removed host has left nothing prepared in a database, so that the
    /// outcomes from before its removal may be forgotten
    Settle { host: HostId },
    /// Shut a dead machine out, and make the directory of one that takes over its host and its data
    Replace {
        host: HostId,
        /// Where the new machine is [default: where the old one was]
        #[arg(long)]
        address: Option<Address>,
        /// You know that the old machine is off, and stays so. Otherwise all who share a log with
        /// it must answer, since it could go on with those that do not. A fleet with
        /// machines_are_never_rolled_back always needs this
        #[arg(long)]
        old_machine_is_off: bool,
        /// An amalgam.toml to take its options from [default: the last copy of its own, or else what
        /// all running hosts share]
        #[arg(long, value_name = "FILE")]
        config: Option<PathBuf>,
    },
    /// Tell the fleet that machines have new names or IP addresses. Their hosts keep their directories
    Readdress {
        /// Such as 10.0.0.1=m1, for all hosts of a machine, or m1:7400=m2:7500 for one
        #[arg(required = true, value_name = "OLD=NEW")]
        changes: Vec<String>,
    },
    /// Give the seat of one of a host's guardians to another host
    Move {
        /// The host whose log it is
        host: HostId,
        /// The guardian that leaves
        #[arg(long)]
        from: HostId,
        /// Its successor [default: the host that the group would choose]
        #[arg(long)]
        to: Option<HostId>,
    },
    /// Move guardians until hosts guard each other in copysets again, as after `init`
    Regroup,
    /// Give every log six replicas, so that the fleet opens by itself after a power loss that leaves a host down
    Grow,
    /// Give hosts new keys and certificates, and void the old ones; exits 1 if a host was missed
    Rotate {
        /// [default: all]
        hosts: Vec<HostId>,
        /// Make a new authority first. This replaces authority.key
        #[arg(long, conflicts_with = "hosts")]
        authority: bool,
        /// How long the certificates last
        #[arg(long, default_value_t = VALID_DAYS_DEFAULT, value_parser = clap::value_parser!(u32).range(1..=36_500))]
        days: u32,
    },
    /// End the waits of replicas that cannot rule out a lost commit. If your word is false, commits may be lost
    #[group(required = true, args = ["no_disk_was_restored", "old_machines_are_off"])]
    Vouch {
        /// No host that runs now was cloned, rolled back, or started from a backup, a snapshot or a disk that lost synced writes, unless it has caught up since
        #[arg(long)]
        no_disk_was_restored: bool,
        /// Every machine whose host was moved to another is off, and will not run that host again
        #[arg(long)]
        old_machines_are_off: bool,
        /// Your word is only about this host. May be repeated [default: all]
        #[arg(long, value_name = "HOST")]
        on: Vec<HostId>,
    },
    /// Give logs that have half of their replicas a majority again, or refuse if a commit might be lost
    Reopen {
        /// The hosts whose logs they are [default: all that have no majority]
        hosts: Vec<HostId>,
        /// You know that no surviving host was started from a backup or reverted to a snapshot. It
        /// cannot tell that itself, and if it was, commits may be lost
        #[arg(long)]
        no_disk_was_restored: bool,
        /// You know that the machines of these hosts are off, and stay off. It must name every member
        /// that does not answer. They are shut out, until `replace` gives them new certificates
        #[arg(long, value_name = "HOSTS", value_delimiter = ',')]
        machines_off: Vec<HostId>,
    },
    /// The last resort for a log whose majority is gone for good. Commits may be lost
    Refound {
        /// The host whose log it is
        host: HostId,
        /// The host whose replica is to count [default: the longest, if that loses nothing of another]
        #[arg(long)]
        from: Option<HostId>,
        /// You know that the machines of these hosts are off, and stay off. It must name every member
        /// that does not answer. They are shut out, until `replace` gives them new certificates
        #[arg(long, value_name = "HOSTS", value_delimiter = ',')]
        machines_off: Vec<HostId>,
        /// Do it. Otherwise this only says what would happen, and exits 1
        #[arg(long)]
        accept_data_loss: bool,
    },
    /// Let hosts serve again which have found that a log lacks commits, as after a restore from copies of different times
    AcceptLoss {
        /// Do it. Otherwise this only says what would happen, and exits 1
        #[arg(long)]
        accept_data_loss: bool,
    },
    /// Say how far an upgrade has come, or finish it; exits 1 while it is unfinished
    Upgrade {
        /// A host that stays down. The others then convert their logs, and the earlier version starts on none of them again. May be repeated
        #[arg(long, value_name = "HOST")]
        without: Vec<HostId>,
        /// End a rolling upgrade: all hosts use the new protocol, and none can go back to the previous release
        #[arg(long, conflicts_with = "without")]
        finalize: bool,
    },
    /// Change the setting that belongs to the whole fleet: machines_are_never_rolled_back
    ///
    /// With `true` you give your word that no machine is ever reverted to a snapshot with its memory or cloned
    /// while it runs, and that a replaced machine is really off. Logs with fewer than four replicas need that. If it
    /// is false, commits may be lost.
    Set {
        /// Such as machines_are_never_rolled_back=true
        #[arg(value_name = "KEY=VALUE", value_parser = crate::operate::init::word_on_rollbacks, action = clap::ArgAction::Set)]
        word: bool,
    },
    /// Destroy a copy of a log that a host has set aside, and that may be the last of some commits
    Discard {
        /// The host whose log it is
        host: HostId,
        /// The host that keeps the copy
        #[arg(long)]
        on: HostId,
        /// Do it. Otherwise this only says what would happen, and exits 1
        #[arg(long)]
        accept_data_loss: bool,
    },
}
