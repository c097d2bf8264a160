//! `amalgam fleet`: has the daemon crate's operator make a change, and says what came of it.

mod addresses;
mod args;
mod losses;
mod table;
mod upgrade;

use std::{net::IpAddr, process::ExitCode, time::Duration};

use amalgam_core::replica::reopening::Refusal;
use amalgam_daemon::{
    Address, NEVER_ROLLED_BACK,
    setup::{Layout, Site},
};
use amalgam_fleet::{Fleet, NewDirectory, Refounding, Removal, Survey};
use amalgam_wire::{HostId, fleet::Assurance};
use anyhow::Result;
use serde::Serialize;

pub use self::args::Args;
use self::args::Command;
use crate::text::{count, list};

#[derive(Default, Serialize)]
struct Effect {
    done: bool,
    message: String,
    /// The host that was added, or that took a seat.
    #[serde(skip_serializing_if = "Option::is_none")]
    host: Option<HostId>,
}

#[derive(Serialize)]
struct Report {
    #[serde(flatten)]
    result: Effect,
    #[serde(flatten)]
    fleet: Survey,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let (layout, patience) = (Layout(args.dir), Duration::from_secs(args.timeout.into()));
    let mut fleet = Fleet::open(layout.clone(), patience, |news| eprintln!("{news}"))?;
    let shows = matches!(args.command, Command::Show { .. });
    // Daemons that wait for an upgrade or a setting answer nothing else, and nobody answers at an old address.
    if !shows
        && !matches!(
            args.command,
            Command::Upgrade { .. } | Command::Set { .. } | Command::Readdress { .. }
        )
    {
        fleet.ensure_answers()?;
    }
    let result = execute(args.command, &mut fleet, &layout);
    fleet.copy_configs();
    let shut_out = shut_out_advice(&fleet.shut_out_hosts());
    let result = result.inspect_err(|_| shut_out.iter().for_each(|it| eprintln!("{it}")))?;
    let refusals =
        fleet.refusals().into_iter().filter(|_| !shows).map(|it| format!("Warning: {it}"));
    let message =
        Vec::from_iter([result.message].into_iter().chain(shut_out).chain(refusals)).join("\n");
    let report = Report { result: Effect { message, ..result }, fleet: fleet.survey() };
    if args.json {
        println!("{}", serde_json::to_string_pretty(&report)?);
    } else {
        if shows {
            table::print(&report.fleet)?;
        }
        println!("{}", report.result.message);
    }
    Ok(if report.result.done { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn execute(command: Command, fleet: &mut Fleet, layout: &Layout) -> Result<Effect> {
    let start = |host| {
        let directory = layout.host(host);
        format!(
            "Move {} to its machine and start `amalgam daemon` there. `amalgam fleet show --wait` \
             returns once it is in service.",
            directory.display()
        )
    };
    Ok(match command {
        Command::Show { wait } => {
            if !wait {
                fleet.check_up()?;
            } else if let Err(error) = fleet.wait_until_sound() {
                eprintln!("{error:#}");
            }
            let survey = fleet.survey();
            let unsettled = survey.hosts.iter().filter(|it| it.unsettled);
            let unsettled = String::from_iter(unsettled.map(|it| settling_advice(it.host)));
            let advice = unsettled + &doubt_advice(fleet);
            match survey {
                Survey { problems, .. } if !problems.is_empty() => {
                    not_done(problems.join("\n") + &advice)
                }
                // This is no reason to hold up a rolling restart.
                _ if !advice.is_empty() => {
                    done(format!("Any one host may be stopped.{advice}"))
                }
                _ if fleet.is_growing() => done(
                    "Any one host may be stopped, but not every log has six replicas yet. Run \
                     `amalgam fleet grow` again."
                        .into(),
                ),
                Survey { misplaced: 0, can_grow: true, .. } => done(
                    "All is well. After `amalgam fleet grow` the fleet would open by itself when a \
                     power loss leaves a host down."
                        .into(),
                ),
                Survey { misplaced: 0, .. } => done("All is well.".into()),
                Survey { misplaced, .. } => done(format!(
                    "All is well. `amalgam fleet regroup` would move {}, so that fewer \
                     combinations of dead hosts can stall a log.",
                    count(misplaced as u32, "guardian")
                )),
            }
        }
        Command::Discard { host, on, accept_data_loss: false } => not_done(format!(
            "What host {on} has set aside of the log of host {host} may be the last copy of some \
             commits.\nNothing was changed. To go ahead, say --accept-data-loss."
        )),
        Command::Discard { host, on, .. } => {
            fleet.discard(host, on)?;
            done(format!("Host {on} has discarded what it kept of the log of host {host}."))
        }
        Command::AcceptLoss { accept_data_loss } => losses::accept(fleet, accept_data_loss)?,
        Command::Upgrade { finalize: true, .. } => upgrade::finalize(fleet)?,
        Command::Upgrade { without, .. } => upgrade::go_ahead(fleet, &without)?,
        Command::Set { word } => {
            let missed = fleet.set_machines_are_never_rolled_back(word)?;
            done(format!("The fleet has {NEVER_ROLLED_BACK} = {word}.{}", not_told(&missed)))
        }
        Command::Add { address, failure_domain, edge, no_lookup, config } => {
            if !no_lookup {
                address.look_up()?;
            }
            let failure_domain = failure_domain.unwrap_or_else(|| domain_of(&address, fleet));
            let site = Site { address, failure_domain, edge };
            let NewDirectory { host, config, .. } = fleet.add(&site, config.as_deref())?;
            let next = "When all new hosts are, `amalgam fleet regroup` gives them their duties.";
            let message = format!("Added host {host}.\n{config}\n{} {next}", start(host));
            Effect { host: Some(host), ..done(message) }
        }
        Command::Drain { host } => {
            fleet.drain(host)?;
            done(format!(
                "Host {host} is drained: nothing begins there, and it guards nobody. Its services \
                 still take calls, so that their data can be moved."
            ))
        }
        Command::Resume { host } => {
            fleet.resume(host).map(|()| done(format!("Host {host} is active.")))?
        }
        Command::Remove { host, dead, yes, accept_data_loss } => {
            remove(fleet, Removal { host, is_dead: dead, accepts_loss: accept_data_loss }, yes)?
        }
        Command::Settle { host } => {
            fleet.settle(host).map(|()| done(format!("Host {host} is settled.")))?
        }
        Command::Replace { host, address, old_machine_is_off, config } => {
            address.iter().try_for_each(|it| it.look_up().map(drop))?;
            let NewDirectory { config, aside, .. } =
                fleet.replace(host, address, old_machine_is_off, config.as_deref())?;
            let aside = aside.map(|it| format!(" Its directory is kept as {}.", it.display()));
            let data = match fleet.has_guardians(host) {
                true => "rebuilds its services' data from the guardians",
                false => "has no guardians, so put the old `log/` in the place of its empty one",
            };
            done(format!(
                "The old machine of host {host} is shut out.{} The new one {data}.{}\n{config}\n{}",
                aside.unwrap_or_default(),
                unaware(fleet, host),
                start(host)
            ))
        }
        Command::Readdress { changes } => addresses::change(fleet, &changes)?,
        Command::Move { host, from, to } => {
            let to = fleet.move_guardian(host, from, to)?;
            Effect {
                host: Some(to),
                ..done(format!("Host {to} guards host {host} in place of host {from}."))
            }
        }
        Command::Regroup => {
            let moved = count(fleet.regroup()? as u32, "guardian");
            done(format!("Moved {moved}. The hosts guard each other in copysets."))
        }
        Command::Grow => {
            let made = count(fleet.grow()? as u32, "replica");
            done(format!("Made {made}. The log of every host has six."))
        }
        Command::Rotate { hosts, authority, days } => rotate(fleet, &hosts, authority, days)?,
        Command::Vouch { no_disk_was_restored, old_machines_are_off, on } => {
            vouch(fleet, Assurance { no_disk_was_restored, old_machines_are_off }, &on)?
        }
        Command::Reopen { hosts, no_disk_was_restored, machines_off } => {
            fleet.take_as_off(&machines_off)?;
            reopen(fleet, hosts, no_disk_was_restored)?
        }
        Command::Refound { host, from, accept_data_loss, machines_off } => {
            fleet.take_as_off(&machines_off)?;
            refound(fleet, host, from, accept_data_loss)?
        }
    })
}

fn vouch(fleet: &Fleet, word: Assurance, on: &[HostId]) -> Result<Effect> {
    let (told, missed) = fleet.vouch(word, on)?;
    let mut message = match told[..] {
        [] => "No replica was waiting for that word.".to_owned(),
        _ => format!("The replicas that waited on hosts {} have your word.", list(&told)),
    };
    if !missed.is_empty() {
        message += &format!(" It does not cover hosts {}, which do not answer.", list(&missed));
    }
    Ok(done(message))
}

/// A host whose group has lost replicas asks the other groups for its last commits.
fn stalled_advice(fleet: &Fleet) -> Option<String> {
    let stalled = fleet.stalled();
    (!stalled.is_empty()).then(|| {
        format!(
            "The logs of hosts {} still have no majority. Until they do, the stores of other hosts may \
             stay closed, since those logs may hold their last commits. See `amalgam fleet reopen`.",
            list(&stalled)
        )
    })
}

fn shut_out_advice(hosts: &[HostId]) -> Option<String> {
    (!hosts.is_empty()).then(|| {
        format!(
            "Shut out: {}. Keep those machines off until `amalgam fleet replace` has made each a new \
             directory, or take the hosts out with `amalgam fleet remove --dead`.",
            crate::text::hosts(hosts.iter().copied())
        )
    })
}

fn settling_advice(host: HostId) -> String {
    format!(
        "\nA service of host {host} may have left transactions prepared in a database. Finish any such as \
         `amalgam outcome` says, and then run `amalgam fleet settle {host}`. Until then their \
         outcomes are kept."
    )
}

fn done(message: String) -> Effect {
    Effect { done: true, message, host: None }
}

fn not_done(message: String) -> Effect {
    Effect { message, ..Effect::default() }
}

/// A machine that has hosts already keeps their domain, by whatever name it is called now.
fn domain_of(address: &Address, fleet: &Fleet) -> String {
    let ip_of = |address: &Address| Some(address.look_up().ok()?.first()?.ip());
    let (ip, hosts) = (ip_of(address), fleet.survey().hosts);
    let is_local = |ip: Option<IpAddr>| ip.is_some_and(|ip| ip.is_loopback());
    if is_local(ip) && hosts.iter().all(|host| is_local(host.address.ip())) {
        return address.to_string();
    }
    if let Some(neighbour) = hosts.iter().rfind(|host| host.address.shares_machine_with(address)) {
        return neighbour.failure_domain.clone();
    }
    // A host that was replaced on another machine has taken this one's name along.
    let mut names = (1..).map(|nth| match nth {
        1 => address.machine(),
        _ => format!("{}-{nth}", address.machine()),
    });
    names.find(|name| hosts.iter().all(|host| host.failure_domain != *name)).unwrap_or_default()
}

/// Who has yet to hear that a host's key is void.
fn unaware(fleet: &Fleet, host: HostId) -> String {
    not_told(&fleet.unaware_of(host))
}

fn not_told(hosts: &[HostId]) -> String {
    match hosts {
        [] => String::new(),
        hosts => format!(
            "\nNot told, for want of an answer: {}. They hear of it from their peers.",
            crate::text::hosts(hosts.iter().copied())
        ),
    }
}

fn remove(fleet: &mut Fleet, removal: Removal, is_sure: bool) -> Result<Effect> {
    fleet.check_removal(removal)?;
    let host = removal.host;
    let named = fleet.services_of(removal);
    let (servers, more) = fleet.servers_of(host);
    let lost = servers.iter().filter(|server| named.iter().all(|it| it.server != **server));
    let lost = lost.map(|server| crate::text::name(server).to_string());
    let services = Vec::from_iter(lost.chain((more > 0).then(|| format!("up to {more} more"))));
    let (moved, other) = match list(named.iter().map(|it| &it.name)) {
        names if names.is_empty() => (names, ""),
        names => (format!(" Other hosts run its named services ({names})."), " other"),
    };
    let names =
        if services.is_empty() { String::new() } else { format!(" ({})", services.join(", ")) };
    if !is_sure {
        return Ok(not_done(format!(
            "This would remove host {host} for ever.{moved} The data of its{other} services{names} is NOT moved to \
             another host, and no transaction can reach it afterwards.\nTo keep the data, give each a standby \
             with `amalgam service add`, or give the host a new machine with `amalgam fleet replace`.\n\
             Nothing was changed. To go ahead, say --yes."
        )));
    }
    fleet.remove(removal)?;
    let answers = match fleet.survey().groups.iter().any(|group| group.ward == host) {
        true => "Other hosts answer for the transactions that it began.",
        false => "The transactions that it began are forgotten.",
    };
    let unsettled = match fleet.survey().hosts[host as usize].unsettled {
        true => settling_advice(host),
        false => String::new(),
    };
    let message = format!(
        "Host {host} is removed and shut out, and the data of its{other} services{names} is out of reach.{moved} \
         {answers}{unsettled}{}",
        unaware(fleet, host)
    );
    Ok(done(message))
}

fn rotate(fleet: &mut Fleet, hosts: &[HostId], authority: bool, days: u32) -> Result<Effect> {
    let mut lines = Vec::new();
    if authority {
        fleet.renew_authority()?;
        lines.push("There is a new authority. Other operators need authority.key and cluster.changes from here.".into());
    }
    let renewed = fleet.renew(hosts, days)?;
    let survey = fleet.survey();
    let present = survey.hosts.iter().filter(|it| it.state != "removed").map(|it| it.host);
    let is_missed =
        |host: &HostId| (hosts.is_empty() || hosts.contains(host)) && !renewed.contains(host);
    let missed: Vec<_> = present.filter(is_missed).collect();
    let count = count(renewed.len() as u32, "host");
    lines.push(format!("Gave {count} a certificate for {days} days. The old ones are void."));
    if !missed.is_empty() {
        lines.push(format!(
            "Missed: {0}. Later, run `amalgam fleet rotate` for them.",
            list(&missed)
        ));
    }
    if fleet.is_old_key_good() {
        lines.push(
            "The old authority's key is STILL GOOD. Bring back or replace the hosts that are down, and \
             run `amalgam fleet rotate` again."
                .into(),
        );
    } else if survey.authorities.len() > 1 {
        lines.push(
            "The old authority's key is void. The hosts that were missed keep their certificates."
                .into(),
        );
    }
    Ok(Effect {
        done: missed.is_empty() && !fleet.is_old_key_good(),
        message: lines.join("\n"),
        host: None,
    })
}

fn reopen(fleet: &mut Fleet, mut wards: Vec<HostId>, no_disk_is_old: bool) -> Result<Effect> {
    if wards.is_empty() {
        wards = fleet.stalled();
    }
    let (mut open, mut lines) = (Vec::new(), Vec::new());
    for &ward in &wards {
        let Err(error) = fleet.reopen(ward, no_disk_is_old) else {
            open.push(ward);
            continue;
        };
        let advice = match error.downcast_ref() {
            Some(Refusal::MayBeOld(_) | Refusal::MayBeSetBack(_)) => {
                " If you know that none was, say --no-disk-was-restored."
            }
            Some(Refusal::Restarted(_)) => " If its disk is sound, run this command again.",
            Some(Refusal::TooFew { .. } | Refusal::Forked(..)) => {
                " Bring a host back with its disk. If none can be, see `amalgam fleet refound`."
            }
            _ => "",
        };
        lines.push(format!("The log of host {ward} is not reopened: {error:#}.{advice}"));
    }
    fleet.wait_for_majorities(&open)?;
    lines.extend(open.iter().map(|ward| format!("The log of host {ward} has a majority.")));
    lines.extend(stalled_advice(fleet).filter(|_| !open.is_empty()));
    lines.extend(wards.is_empty().then(|| "Every log has a majority.".into()));
    Ok(Effect { done: open == wards, message: lines.join("\n"), host: None })
}

fn refound(fleet: &mut Fleet, host: HostId, from: Option<HostId>, is_sure: bool) -> Result<Effect> {
    if !is_sure {
        let Refounding { survivor, members, gaps, silent } = fleet.plan_refounding(host, from)?;
        let gaps = gaps.map(|gaps| {
            format!("That replica {gaps}, which keep only those before their first gap.\n")
        });
        let ids = Vec::from_iter(silent.iter().map(HostId::to_string)).join(",");
        let word = if silent.is_empty() { String::new() } else { format!(" --machines-off {ids}") };
        let silent = (!silent.is_empty()).then(|| {
            format!(
                "Whatever is only on {} is given up. Those machines must be off, and stay off, or \
                 they may go on committing behind a cut. They would be shut out.\n",
                crate::text::hosts(silent)
            )
        });
        return Ok(not_done(format!(
            "This would declare the replica on host {survivor} to be the whole log of host {host}, with \
             the members {}.\n{}{}Whatever only the lost replicas held is lost. Transactions that \
             were told \"committed\" may vanish from host {host}, and stay on the other hosts that \
             took part.\nIf a lost host can come back, or `amalgam fleet replace` can rebuild it, \
             or `amalgam fleet reopen` is willing, do that instead.\nNothing was changed. To go ahead, say --accept-data-loss{word}.",
            list(&members),
            gaps.unwrap_or_default(),
            silent.unwrap_or_default(),
        )));
    }
    let (Refounding { survivor, members, .. }, lost) = fleet.refound(host, from)?;
    let members = list(&members);
    let advice = stalled_advice(fleet).map(|it| format!("\n{it}")).unwrap_or_default();
    Ok(done(format!(
        "The log of host {host} is on {members} again. Host {survivor} has logged this:\n{lost}{advice}{}",
        doubt_advice(fleet)
    )))
}

fn doubt_advice(fleet: &Fleet) -> String {
    let advice = |name| {
        format!(
            "\nThe newest copy of the service {name} may have been in a log that was founded anew. It neither \
             opens nor fails over until you run `amalgam service move {name} --to HOST --accept-data-loss`."
        )
    };
    fleet.services_in_doubt().into_iter().map(|it| advice(it.name)).collect()
}
