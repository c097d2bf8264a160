//! A running `amalgam gateway`.

use std::{ffi::OsStr, fs};

use amalgam::HostId;
use tokio::{
    io::{AsyncBufReadExt, BufReader},
    process::{Child, Command},
};

use crate::fleet::{Fleet, amalgam};

pub const PASSWORD: &str = "open sesame";

/// It is killed when it is dropped.
pub struct GatewayProcess {
    pub address: String,
    pub child: Child,
}

impl GatewayProcess {
    /// On a free port.
    pub async fn start(fleet: &Fleet, host: HostId, args: &[&str]) -> Self {
        Self::start_at("127.0.0.1:0", fleet, host, args).await
    }

    pub async fn start_at(address: &str, fleet: &Fleet, host: HostId, args: &[&str]) -> Self {
        // As an editor on Windows would save it.
        fs::write(fleet.path("password"), format!("\u{feff}{PASSWORD}\r\n")).unwrap();
        let mut command = amalgam(&["gateway", "--listen", address, "--password-file"]);
        command.arg(fleet.path("password")).args(args);
        command.env("AMALGAM_SOCKET", fleet.cluster.socket(host)).env("AMALGAM_LOG", "info");
        let mut process = command.spawn().unwrap();
        let mut lines = BufReader::new(process.stderr.take().unwrap()).lines();
        let first = lines.next_line().await.unwrap().unwrap();
        let address = first.split_once("listening on ").expect(&first).1.to_owned();
        tokio::spawn(async move {
            while let Ok(Some(line)) = lines.next_line().await {
                eprintln!("gateway {host}: {line}");
            }
        });
        Self { address, child: process }
    }

    /// A program that finds this gateway in its environment, as the examples do.
    pub fn client(&self, program: impl AsRef<OsStr>) -> Command {
        let mut command = Command::new(program);
        command.env("AMALGAM_GATEWAY", format!("http://{}", self.address));
        command.env("AMALGAM_GATEWAY_PASSWORD", PASSWORD).kill_on_drop(true);
        command
    }
}
