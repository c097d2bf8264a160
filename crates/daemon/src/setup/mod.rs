//! Makes a new cluster: its authority, the choice of guardians, and a directory for each host.

#[allow(missing_docs, reason = "public only for amalgam-fleet")]
mod authority;
mod choices;
mod disks;
mod draft;
mod last_config;
mod layout;
#[allow(missing_docs, reason = "public only for amalgam-fleet")]
pub mod options;
mod rescue;

use std::{
    collections::BTreeSet,
    fs::{self, File},
    net::{Ipv4Addr, SocketAddr},
    thread,
};

use amalgam_core::{Host, Placement, copysets};
use amalgam_wire::{
    HostId,
    fleet::{Configure, Renew},
};
use anyhow::{Context, Result, bail, ensure};
pub use authority::Authority;
pub use authority::LINEAGE_MAX;
pub use authority::VALID_DAYS_DEFAULT;
pub use choices::{Assignment, Choices};
pub(crate) use last_config::ward_config_name;
pub use last_config::{Found, LISTS_SINCE, Traces, latest_loaded, name_changes};
pub use layout::Layout;
pub(crate) use layout::host_name;
pub use options::Options;
use rand::{Rng, SeedableRng, rngs::SmallRng};
pub use rescue::{Logs, Remains};
use socket2::{Domain, Socket, Type};

pub use crate::config::REPLICAS_SAFE;
use crate::{
    Address, Cluster, Files, Member, NEVER_ROLLED_BACK, certificate, clock,
    disk::name,
    durably::{PUBLIC, SECRET, write},
    rollback_risk,
};

/// Hosts that are prepared at once. The work is mostly waiting for the disk.
const THREADS: usize = 8;

/// Where a host is to run.
#[derive(Clone, Debug)]
pub struct Site {
    /// Where its peers reach it.
    pub address: Address,
    /// Hosts that may fail together share one.
    pub failure_domain: String,
    /// It guards nobody.
    pub edge: bool,
}

/// Sites on this machine, each a failure domain of its own. They share one of the 16 million
/// loopback addresses, drawn at random, and their ports are below those that the kernel hands out.
/// So neither another cluster nor a passing connection takes a port while its host is down.
pub fn loopback_sites(hosts: u32) -> Result<Vec<Site>> {
    let mut random = SmallRng::seed_from_u64(clock::unique_seed());
    let ip = Ipv4Addr::from(random.random_range(0x7f01_0000..0x7fff_0000_u32));
    let sites: Vec<Site> = (20_000..32_768)
        .map(|port| SocketAddr::from((ip, port)))
        .filter(|address| is_free(*address))
        .zip(0..hosts)
        .map(|(address, host)| Site {
            address: address.into(),
            failure_domain: host_name(host),
            edge: false,
        })
        .collect();
    ensure!(sites.len() == hosts as usize, "there are not {hosts} free ports on {ip}");
    Ok(sites)
}

/// Does not listen: a child that another thread is just starting would keep the port for a moment.
fn is_free(address: SocketAddr) -> bool {
    let bind = |socket: Socket| socket.set_reuse_address(true).and(socket.bind(&address.into()));
    Socket::new(Domain::IPV4, Type::STREAM, None).and_then(bind).is_ok()
}

/// How many failure domains have a host that may guard others.
pub fn room_for_replicas(sites: &[Site]) -> u32 {
    let guards = sites.iter().filter(|site| !site.edge);
    BTreeSet::from_iter(guards.map(|site| &site.failure_domain)).len() as u32
}

/// The numbers of replicas that a new cluster may have. Two stall whenever one host is down, and an odd number above
/// three outlives no more faults than one fewer. Earlier releases made those too, and such clusters go on.
const REPLICAS_OFFERED: [u32; 4] = [1, 3, REPLICAS_SAFE, copysets::GROWS_TO as u32];

/// How many replicas a log has, where there is room for so many.
pub fn replicas_default(room: u32) -> u32 {
    REPLICAS_OFFERED.into_iter().rfind(|&it| it <= room).unwrap_or(1)
}

/// Fails unless a new cluster may have so many replicas.
pub fn ensure_offered(replicas: u32) -> Result<()> {
    ensure!(
        REPLICAS_OFFERED.contains(&replicas),
        "a log has 6, 4, 3 or 1 replicas, and not {replicas}; say --replicas {}",
        replicas_default(replicas)
    );
    Ok(())
}

/// Makes a cluster with a host at each site.
pub fn init(
    layout: &Layout,
    sites: &[Site],
    replicas: Option<u32>,
    choices: &Choices,
) -> Result<Cluster> {
    init_counting(layout, sites, replicas, choices, || ())
}

/// The same, and calls `on_host` each time that a host's directory is ready.
pub fn init_counting(
    layout: &Layout,
    sites: &[Site],
    replicas: Option<u32>,
    choices: &Choices,
    on_host: impl Fn() + Sync,
) -> Result<Cluster> {
    let directory = &layout.0;
    ensure!(!sites.is_empty(), "a cluster needs a host");
    ensure!(!layout.cluster_file().exists(), "{} already holds a cluster", directory.display());
    let key = layout.authority_key();
    ensure!(!key.exists(), "{} may be the only key of another cluster", key.display());
    let replicas = replicas.unwrap_or(replicas_default(room_for_replicas(sites)));
    let mut cluster = plan(sites, replicas)?;
    cluster.first_word_on_rollbacks = choices.machines_are_never_rolled_back == Some(true);
    if let Some(risk) = cluster.lack_of_word(choices.vmclock.is_some()) {
        let other_way = match rollback_risk(replicas, true) {
            None => " Or say --set vmclock=/dev/vmclock0 if every machine has that device.",
            Some(_) => "",
        };
        bail!("{risk}. If that is so, add --set {NEVER_ROLLED_BACK}=true.{other_way}");
    }
    let fill = |layout: &Layout| {
        let (authority, placement) = (make_authority(layout, &cluster)?, cluster.placement());
        in_parallel(&Vec::from_iter(0..placement.hosts()), |&host| {
            init_host(layout, host, &authority, &placement, choices)
                .with_context(|| format!("cannot prepare {}", layout.host(host).display()))
                .map(|()| on_host())
        })?;
        Ok(File::open(&layout.0)?.sync_all()?)
    };
    if directory.exists() {
        draft::make_within(layout, fill)
    } else {
        draft::make(directory, fill)
    }?;
    _ = cluster.present().try_for_each(|host| crate::machine::note_never_started(layout, host));
    Ok(cluster)
}

/// Does a job for each host, for a few at a time.
pub(crate) fn in_parallel<T: Sync>(
    hosts: &[T],
    job: impl Fn(&T) -> Result<()> + Sync,
) -> Result<()> {
    thread::scope(|scope| {
        let shares = hosts.chunks(hosts.len().div_ceil(THREADS).max(1));
        let threads: Vec<_> =
            shares.map(|share| scope.spawn(|| share.iter().try_for_each(&job))).collect();
        threads.into_iter().try_for_each(|thread| thread.join().expect("it does not panic"))
    })
}

/// Makes the operator's files of a new cluster.
fn make_authority(layout: &Layout, cluster: &Cluster) -> Result<Authority> {
    let (authority, certificate) = Authority::found()?;
    crate::machine::sweep();
    fs::create_dir_all(&layout.0).with_context(|| format!("cannot make {}", layout.0.display()))?;
    write(&layout.cluster_file(), &cluster.to_toml()?, PUBLIC)?;
    write(&layout.authority(), &certificate, PUBLIC)?;
    write(&layout.authority_key(), &authority.key(), SECRET)?;
    Ok(authority)
}

/// What a log with this many replicas survives, in words.
pub fn what_replicas_buy(replicas: u32) -> &'static str {
    match replicas {
        0 | 1 => {
            "commits survive a crash, but not a lost disk or a machine that is reverted to a \
             snapshot, and what a dead host began waits for it"
        }
        2 => "commits survive a lost disk, but a host commits only while its guardian is up",
        3 => {
            "commits survive a lost disk and go on past a dead host and a restart, but a machine \
             that reboots waits for both of its guardians, and one that is reverted to a snapshot \
             with its memory can lose a commit unless it shows a VM generation"
        }
        4 | 5 => {
            "commits survive a lost disk, and go on while one host is down. If a host stays down \
             after a power loss, the others wait for it or for an operator. Six replicas on six \
             machines avoid that wait"
        }
        _ => {
            "commits survive a lost disk, and go on past two dead hosts, or a power loss that \
             leaves one down"
        }
    }
}

fn plan(sites: &[Site], replicas: u32) -> Result<Cluster> {
    ensure!(replicas > 0, "a log needs a replica");
    let members = (0..).zip(sites).map(|(host, site)| Member {
        name: host_name(host),
        address: site.address.clone(),
        failure_domain: site.failure_domain.clone(),
        edge: site.edge,
        guardians: Vec::new(),
        state: Default::default(),
        is_unsettled: false,
        serial_min: 0,
        former_addresses: Vec::new(),
    });
    let mut members = Vec::from_iter(members);
    let unplaced = Cluster::found(members.clone()).placement();
    let guardians = copysets::plan(unplaced.sites(), replicas as usize).with_context(|| {
        format!(
            "cannot place {replicas} replicas of a log: each needs its own failure domain, and edge \
             hosts guard nobody, which leaves room for {}",
            room_for_replicas(sites)
        )
    })?;
    for (member, guardians) in members.iter_mut().zip(guardians) {
        member.guardians = guardians.into_iter().map(host_name).collect();
    }
    Ok(Cluster::found(members))
}

fn init_host(
    layout: &Layout,
    host: HostId,
    authority: &Authority,
    placement: &Placement,
    choices: &Choices,
) -> Result<()> {
    equip(layout, host, authority.issue(host, 1, VALID_DAYS_DEFAULT)?, &Options::of(choices)?)?;
    let name = certificate::fingerprint(&certificate::read(&layout.authority())?);
    let config = choices.settings.core_config(name, host, placement.clone());
    Ok(Host::init(&config, &mut Files::open(&layout.log(host))?)?)
}

/// Makes a host's directory, with an empty log.
pub fn equip(layout: &Layout, host: HostId, pass: Renew, options: &Options) -> Result<()> {
    let directory = layout.host(host);
    fs::create_dir(&directory)?;
    for shared in ["cluster.toml", "authority.pem"] {
        write(&directory.join(shared), &fs::read(layout.0.join(shared))?, PUBLIC)?;
    }
    write(&directory.join("host.pem"), &pass.chain, PUBLIC)?;
    write(&directory.join("host.key"), &pass.key, SECRET)?;
    write(&layout.config(host), &options.config_text(&host_name(host))?, PUBLIC)?;
    Files::open(&layout.log(host))?;
    let cluster = certificate::fingerprint(&certificate::read(&layout.authority())?);
    name::write(&layout.log(host), cluster)
}

/// Gives the operator's word on rollbacks to a stopped cluster whose directories are all in this one.
pub fn rule_rollbacks_out(layout: &Layout) -> Result<()> {
    let (cluster, first) =
        (Cluster::load(&layout.cluster_file())?, certificate::read(&layout.authority())?);
    let hosts = cluster.present().map(|host| layout.host(host).join("cluster.toml"));
    let files = hosts.chain([layout.cluster_file()]);
    let maps = files.map(|file| Ok((Cluster::load(&file)?, file))).collect::<Result<Vec<_>>>()?;
    let latest = maps.iter().map(|(map, _)| map).max_by_key(|it| it.changes()).unwrap_or(&cluster);
    let signed =
        Authority::load(&layout.authority_key(), latest, &first)?.sign_configure(Configure {
            clock: (latest.changes() + 1) << 32,
            machines_are_never_rolled_back: true,
        })?;
    let later = latest.with(vec![signed].into(), &first)?.context("it has that decree")?;
    for (map, file) in maps {
        map.with(later.beyond(&map.held()), &first)?.map_or(Ok(()), |it| it.save(&file))?;
    }
    Ok(())
}
