//! What an operator chooses for a new cluster, with `--set KEY=VALUE`.

use std::{path::PathBuf, str::FromStr};

use anyhow::{Context, Error, Result, anyhow, bail};
use toml::{Table, Value};

use crate::{HostConfig, NEVER_ROLLED_BACK, Settings};

const VMCLOCK: &str = "vmclock";

/// The settings of a new cluster.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Choices {
    /// For the `[settings]` of each host's config.
    pub settings: Settings,
    /// The device of each machine that shows its VM generation. No daemon starts without that.
    pub vmclock: Option<PathBuf>,
    /// See [`amalgam_core::Placement::machines_are_never_rolled_back`]. None if the operator has not said.
    pub machines_are_never_rolled_back: Option<bool>,
}

/// One `KEY=VALUE`, whose key is known and whose value fits.
#[derive(Clone, Debug)]
pub struct Assignment {
    key: String,
    value: Value,
}

impl Choices {
    /// What a host has now.
    pub fn of(config: &HostConfig) -> Self {
        Self {
            settings: config.settings.clone(),
            vmclock: config.vmclock.clone(),
            machines_are_never_rolled_back: Some(config.cluster.machines_are_never_rolled_back()),
        }
    }

    /// The same, with these values. Of two for one key, the later counts.
    pub fn with(mut self, assignments: &[Assignment]) -> Result<Self> {
        for Assignment { key, value } in assignments {
            match (key.as_str(), value) {
                (NEVER_ROLLED_BACK, &Value::Boolean(it)) => {
                    self.machines_are_never_rolled_back = Some(it);
                }
                (NEVER_ROLLED_BACK, _) => bail!("{key} is true or false"),
                (VMCLOCK, Value::String(path)) if path.starts_with('/') => {
                    self.vmclock = Some(path.into());
                }
                (VMCLOCK, _) => bail!("{key} is a device's full path, such as /dev/vmclock0"),
                _ => {
                    let mut table = Table::try_from(&self.settings)?;
                    table.insert(key.clone(), value.clone());
                    self.settings = table.try_into().map_err(|it| explain(key, &it))?;
                }
            }
        }
        Ok(self)
    }
}

fn explain(key: &str, error: &toml::de::Error) -> Error {
    let why = error.message();
    match why.split_once("expected one of ").filter(|_| why.starts_with("unknown field")) {
        Some((_, keys)) => {
            anyhow!(
                "no setting is named {key:?}; there are `{NEVER_ROLLED_BACK}`, `{VMCLOCK}`, {keys}"
            )
        }
        None => anyhow!("{key}: {why}"),
    }
}

impl Assignment {
    /// Its value, if it is about the one setting that belongs to the whole fleet.
    pub fn word_on_rollbacks(&self) -> Result<bool> {
        let key = &self.key;
        self.value.as_bool().filter(|_| key == NEVER_ROLLED_BACK).with_context(|| {
            format!("only {NEVER_ROLLED_BACK} belongs to the whole fleet; put {key} into each host's amalgam.toml")
        })
    }
}

impl FromStr for Assignment {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let (key, value) = text.split_once('=').context("it must have the form KEY=VALUE")?;
        let (key, value) = (key.trim(), value.trim());
        let key = key.strip_prefix("settings.").unwrap_or(key).into();
        // A shell has taken the quotes of a string away.
        let assignment = Self { key, value: value.parse().unwrap_or_else(|_| value.into()) };
        Choices::default().with(std::slice::from_ref(&assignment)).map(|_| assignment)
    }
}
