//! A small cluster with a billing service on each host, and a client that hides nothing.

#[path = "../shared/size.rs"]
mod size;

use std::{
    ffi::OsStr,
    ops::Deref,
    path::Path,
    process::Command,
    thread,
    time::{Duration, Instant},
};

use amalgam_daemon::Probe;
use amalgam_lab::{
    cluster::{Exit, LocalCluster, Spec},
    faults::Fault,
};
use amalgam_wire::{
    Abort, Answer, HostId, Outcome, TxnId,
    local::{Begin, Call, Cancel, Commit, Notice},
};
use anyhow::{Result, bail, ensure};
use tempfile::TempDir;

pub const BINARY: &str = env!("CARGO_BIN_EXE_amalgam");

/// Only a test that is failing waits this long.
pub const LIMIT: Duration = Duration::from_secs(30);

/// What a hypervisor shows of a machine in this generation.
pub fn vmclock_page(count: u64) -> [u8; 112] {
    let mut page = [0; 112];
    page[..4].copy_from_slice(b"VCLK");
    page[24..32].copy_from_slice(&(1u64 << 8).to_le_bytes());
    page[104..].copy_from_slice(&count.to_le_bytes());
    page
}

/// With the word on rollbacks, two replicas of four can vouch for a third.
pub fn with_the_word(mut spec: Spec) -> Spec {
    spec.assignments.push("machines_are_never_rolled_back=true".parse().unwrap());
    spec
}

pub struct Fixture {
    cluster: LocalCluster,
    _directory: Option<TempDir>,
}

impl Deref for Fixture {
    type Target = LocalCluster;

    fn deref(&self) -> &LocalCluster {
        &self.cluster
    }
}

impl Fixture {
    pub fn plain(hosts: u32) -> Self {
        Self::start(hosts, |spec| spec)
    }

    /// No host ever counts as idle, so each needs its replicas' memory or a fence after a crash.
    pub fn busy(hosts: u32) -> Self {
        Self::start(hosts, |mut spec| {
            spec.settings.trust_idle_s = Some(900);
            spec
        })
    }

    pub fn rigged(hosts: u32) -> Self {
        Self::start(hosts, |spec| Spec { rigged: true, ..spec })
    }

    pub fn start(hosts: u32, adjust: impl FnOnce(Spec) -> Spec) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let hosts = size::hosts(hosts);
        let spec = Spec { hosts, ..Spec::new(BINARY, directory.path(), 0) };
        let cluster = LocalCluster::start(adjust(spec.service("billing", ["freight", "billing"])));
        Self { cluster: cluster.unwrap(), _directory: Some(directory) }
    }

    /// For a cluster in a directory that somebody else keeps.
    pub fn around(cluster: LocalCluster) -> Self {
        Self { cluster, _directory: None }
    }

    pub fn probe(&self, host: HostId) -> Probe {
        Probe::connect(&self.socket(host), LIMIT).unwrap()
    }

    pub fn begin(&self, birth: HostId) -> Result<Txn> {
        Txn::begin(&self.socket(birth))
    }

    /// Tries once to put a dollar into the account on each of `hosts`.
    pub fn try_deposit(&self, birth: HostId, hosts: &[HostId]) -> Result<TxnId> {
        let mut txn = self.begin(birth)?;
        for &host in hosts {
            txn.call(host, "billing", "deposit acme 1")?;
        }
        txn.commit()
    }

    /// Tries again after an abort, and only then, so that it deposits exactly once.
    pub fn deposit(&self, birth: HostId, hosts: &[HostId]) -> TxnId {
        eventually(|| {
            let deposited = self.try_deposit(birth, hosts);
            deposited.inspect_err(|error| assert!(error.is::<Abort>(), "{error:?}"))
        })
    }

    pub fn balance(&self, host: HostId) -> u64 {
        eventually(|| {
            let mut txn = self.begin(host)?;
            let balance = txn.call(host, "billing", "balance acme")?.parse()?;
            txn.commit().map(|_| balance)
        })
    }

    /// Applies a fault, does something meanwhile, heals it and waits for the cluster.
    pub fn during<T>(&self, fault: Fault, hosts: &[HostId], meanwhile: impl FnOnce() -> T) -> T {
        let applied = self.apply(fault, hosts).unwrap();
        let result = meanwhile();
        self.heal(applied).unwrap();
        self.wait_ready(LIMIT).unwrap();
        result
    }

    pub fn wait_for_exit(&self) -> Exit {
        eventually(|| self.exits().pop().ok_or_else(|| anyhow::anyhow!("everything runs")))
    }
}

pub struct Txn {
    pub probe: Probe,
    pub id: TxnId,
}

impl Txn {
    pub fn begin(socket: &Path) -> Result<Self> {
        let mut probe = Probe::connect(socket, LIMIT)?;
        match probe.ask(Begin {
            tag: 1,
            timeout_ms: LIMIT.as_millis() as u32,
            ..Default::default()
        })? {
            Notice::Begun(begun) => Ok(Self { probe, id: begun.txn }),
            Notice::Finished(finished) => Err(finished.abort.unwrap().into()),
            other => panic!("{other:?}"),
        }
    }

    pub fn call(&mut self, host: HostId, service: &str, request: &str) -> Result<String> {
        let (service, payload) = (service.to_owned(), request.to_owned().into());
        let call = Call {
            tag: 2,
            txn: self.id,
            host: Some(host),
            service,
            payload,
            within: None,
            tasks: vec![],
        };
        let Notice::Returned(returned) = self.probe.ask(call)? else { panic!("no answer") };
        match returned.result.answer.unwrap() {
            Answer::Reply(reply) => Ok(String::from_utf8(reply.to_vec())?),
            Answer::Rejected(why) => bail!("rejected: {why}"),
            Answer::Aborted(abort) => {
                self.probe.send(Cancel { txn: self.id })?;
                Err(abort.into())
            }
        }
    }

    pub fn commit(mut self) -> Result<TxnId> {
        let notice = self.probe.ask(Commit { tag: 3, txn: self.id })?;
        let Notice::Finished(finished) = notice else { panic!("{notice:?}") };
        let outcome = match finished.outcome() {
            Outcome::Undecided => eventually(|| decided(self.probe.outcome(self.id)?)),
            outcome => outcome,
        };
        match outcome {
            Outcome::Committed => Ok(self.id),
            _ => Err(finished.abort.unwrap_or_default().into()),
        }
    }
}

pub fn decided(outcome: Outcome) -> Result<Outcome> {
    ensure!(outcome != Outcome::Undecided, "it is undecided");
    Ok(outcome)
}

#[track_caller]
pub fn eventually<T>(mut attempt: impl FnMut() -> Result<T>) -> T {
    let deadline = Instant::now() + LIMIT;
    loop {
        match attempt() {
            Ok(value) => return value,
            Err(error) => assert!(Instant::now() < deadline, "still: {error:#}"),
        }
        thread::sleep(Duration::from_millis(10));
    }
}

/// Runs a command to its end: whether it succeeded, and all that it said.
pub fn amalgam(directory: &Path, args: &[impl AsRef<OsStr>]) -> (bool, String) {
    let output = Command::new(BINARY).current_dir(directory).args(args).output().unwrap();
    (output.status.success(), String::from_utf8([output.stdout, output.stderr].concat()).unwrap())
}

#[track_caller]
pub fn assert_says(text: impl ToString, part: &str) {
    let text = text.to_string();
    assert!(text.contains(part), "{part:?} is not in:\n{text}");
}
