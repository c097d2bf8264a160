//! The FastAPI processes, and how a customer talks to one.

use std::{
    fs::{self, File},
    io,
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
    sync::Mutex,
    time::Duration,
};

use amalgam::HostId;
use amalgam_lab::cluster::{LocalCluster, Reaper};
use anyhow::{Context, Result, ensure};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::UnixStream,
    time::{Instant, sleep},
};

const HERE: &str = env!("CARGO_MANIFEST_DIR");
const START_PATIENCE: Duration = Duration::from_secs(60);

#[derive(serde::Serialize)]
pub struct Order {
    pub id: u64,
    pub customer: String,
    pub sku: &'static str,
    pub crates: u64,
    pub warehouse: HostId,
    pub bank: HostId,
    /// Orders that take their locks in opposite order deadlock, which is part of the drill.
    pub pay_first: bool,
}

/// What a customer learns.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Answer {
    Confirmed,
    Refused,
    Unknown,
}

/// One for each host.
pub struct Shops {
    shops: Vec<Shop>,
    _reaper: Reaper,
}

struct Shop {
    socket: PathBuf,
    output: PathBuf,
    process: Mutex<(Command, Option<Child>)>,
}

impl Shops {
    pub async fn start(python: &Path, cluster: &LocalCluster) -> Result<Self> {
        let reaper = Reaper::start()?;
        let describe = |host| {
            let socket = cluster.socket(host).with_file_name("shop.sock");
            let output = cluster.layout().host(host).join("shop.out");
            let mut command = Command::new(python);
            command.args(["-B", "-m", "uvicorn", "shop:app", "--no-access-log", "--app-dir", HERE]);
            command.arg("--uds").arg(&socket).env("AMALGAM_SOCKET", cluster.socket(host));
            command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(File::create(&output)?);
            reaper.adopt(&mut command);
            Ok(Shop { socket, output, process: Mutex::new((command, None)) })
        };
        let shops = cluster.hosts().into_iter().map(describe).collect::<Result<_>>()?;
        let started = Self { shops, _reaper: reaper };
        cluster.hosts().into_iter().try_for_each(|host| started.revive(host))?;
        let deadline = Instant::now() + START_PATIENCE;
        for shop in &started.shops {
            while UnixStream::connect(&shop.socket).await.is_err() {
                let output = || fs::read_to_string(&shop.output);
                ensure!(Instant::now() < deadline, "a shop did not open:\n{}", output()?);
                sleep(Duration::from_millis(20)).await;
            }
        }
        Ok(started)
    }

    pub fn kill(&self, host: HostId) -> Result<()> {
        let mut process = self.shops[host as usize].process.lock().expect("nobody panics");
        if let Some(mut child) = process.1.take() {
            child.kill()?;
            child.wait()?;
        }
        Ok(())
    }

    pub fn revive(&self, host: HostId) -> Result<()> {
        let (command, child) =
            &mut *self.shops[host as usize].process.lock().expect("nobody panics");
        *child = Some(command.spawn().context("cannot start a shop")?);
        Ok(())
    }

    /// `None` if the shop is closed.
    pub async fn place(&self, host: HostId, order: &Order) -> Option<Answer> {
        let stream = UnixStream::connect(&self.shops[host as usize].socket).await.ok()?;
        Some(match post(stream, order).await.unwrap_or_default().split(' ').nth(1) {
            Some("200") => Answer::Confirmed,
            Some("409") => Answer::Refused,
            _ => Answer::Unknown,
        })
    }
}

async fn post(mut stream: UnixStream, order: &Order) -> io::Result<String> {
    let body = serde_json::to_string(order)?;
    let head = "POST /orders HTTP/1.0\r\nContent-Type: application/json\r\nContent-Length";
    stream.write_all(format!("{head}: {}\r\n\r\n{body}", body.len()).as_bytes()).await?;
    let mut response = String::new();
    stream.read_to_string(&mut response).await?;
    Ok(response)
}

/// Installs what the shop needs in an environment of its own, and returns that one's Python.
pub fn install() -> Result<PathBuf> {
    let (here, root) = (Path::new(HERE), Path::new(HERE).join("../.."));
    let environment = root.join("target/orders-venv");
    let python = environment.join("bin/python");
    if !environment.join("bin/pip").exists() {
        run(Command::new("python3").args(["-m", "venv"]).arg(&environment))?;
    }
    let mut pip = Command::new(&python);
    pip.args(["-m", "pip", "install", "-r"]).arg(here.join("requirements.txt"));
    run(pip.arg(root.join("clients/python")))?;
    Ok(python)
}

fn run(command: &mut Command) -> Result<()> {
    let output = command.output().with_context(|| format!("cannot run {command:?}"))?;
    let said = [output.stdout, output.stderr].concat();
    ensure!(output.status.success(), "{command:?}:\n{}", String::from_utf8_lossy(&said));
    Ok(())
}
