//! The one fact that a virtual machine can have from outside its own image: a count that its hypervisor
//! changes whenever it resumes a snapshot or a clone. Linux shows it in the page of the VMClock device.

use std::{
    fs::File,
    io::ErrorKind,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};

const DEVICE: &str = "/dev/vmclock0";

/// The layout is that of `struct vmclock_abi` in Linux.
const MAGIC: &[u8] = b"VCLK";
const FLAGS_AT: usize = 24;
const HAS_COUNT: u64 = 1 << 8;
const COUNT_AT: usize = 104;

pub(crate) struct Generation {
    device: File,
    /// As it was when the daemon started.
    pub count: u64,
}

impl Generation {
    /// None if the machine shows none. That is an error only if the config names the device.
    pub fn read(named: Option<&PathBuf>) -> Result<Option<Self>> {
        let path = named.map_or(Path::new(DEVICE), PathBuf::as_path);
        let found = match File::open(path) {
            Err(error) if error.kind() == ErrorKind::NotFound && named.is_none() => {
                return Ok(None);
            }
            device => device.map_err(Into::into).and_then(Self::of),
        };
        match found.with_context(|| format!("{} shows no generation", path.display())) {
            Err(error) if named.is_none() => {
                tracing::warn!(
                    "only its guardians can tell if this machine is set back: {error:#}"
                );
                Ok(None)
            }
            found => found.map(Some),
        }
    }

    fn of(device: File) -> Result<Self> {
        Ok(Self { count: count_in(&device)?, device })
    }

    /// A snapshot that is taken after this check can repeat one turn's outputs, but no more.
    pub fn check(&self) -> Result<()> {
        let is_same = count_in(&self.device)? == self.count;
        ensure!(
            is_same,
            "this machine has been set back or cloned, so the daemon must start again"
        );
        Ok(())
    }
}

/// The driver makes each read consistent.
fn count_in(device: &File) -> Result<u64> {
    let mut page = [0; COUNT_AT + 8];
    device.read_exact_at(&mut page, 0)?;
    let number = |at: usize| u64::from_le_bytes(std::array::from_fn(|byte| page[at + byte]));
    ensure!(page.starts_with(MAGIC) && number(FLAGS_AT) & HAS_COUNT != 0, "it has no such count");
    Ok(number(COUNT_AT))
}
