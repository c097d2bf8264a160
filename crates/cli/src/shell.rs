//! `amalgam shell`: transactions by hand, or from a script.

use std::{
    io::{IsTerminal, Write, stdin, stdout},
    path::PathBuf,
    process::ExitCode,
    time::Duration,
};

use amalgam::{Bytes, Caller, Error, Host, HostId, Transaction};
use amalgam_daemon::{Probe, SocketPath};
use anyhow::{Context, Result, anyhow, bail, ensure};
use tokio::io::{AsyncBufReadExt, AsyncRead, BufReader};

use crate::inspect::{Daemons, outcome::CONNECT_PATIENCE};

const HELP: &str = "\
begin                      begin a transaction
call HOST SERVICE REQUEST  call a service; outside a transaction, in one of its own
call NAME REQUEST          the same, by a name from `amalgam service add`
commit, abort              end the transaction
continue                   go on with it, although a line has failed
checkpoint                 commit the work so far, and go on with its locks
hand-over                  give the transaction up, for a token
take-over TOKEN            own a transaction that was handed over on this host
outcome ID                 ask what became of any transaction
services                   list this host's services
quit                       leave, and abort what is open

REQUEST is the rest of the line, exactly as written. A line that begins with # is a comment.
After a line that fails in a transaction, or is no command, no call runs until continue or abort.
For example: call 0 inventory add tea 100. A service that is called with `help` says what it takes.";

/// Linux drops the rest of a longer line from a terminal, and tells nobody.
const TERMINAL_LINE_BYTES: usize = 4095;

#[derive(clap::Args)]
pub struct Args {
    /// Commands in UTF-8, one to a line; it stops at the first that fails [default: standard input]
    script: Option<PathBuf>,
    /// The host on which transactions are born [default: the first that answers]
    #[arg(long)]
    host: Option<HostId>,
    #[command(flatten)]
    daemons: Daemons,
    /// How long a transaction may last
    #[arg(long, default_value_t = 600)]
    timeout_s: u64,
}

struct Shell {
    host: Host,
    open: Option<Transaction>,
    /// Why the transaction that was to be open is not, or lacks a line. The later lines must not run without that.
    lost: Option<Error>,
}

#[derive(Debug)]
struct NotACommand;

impl std::fmt::Display for NotACommand {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("that is not a command; try help")
    }
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args) -> Result<ExitCode> {
    let socket = SocketPath::new(&args.find_socket()?)?;
    let host = Host::connect(socket.as_path()).await?;
    ensure!(args.host.is_none_or(|it| it == host.id()), "that socket is host {}'s", host.id());
    let host = host.with_timeout(Duration::from_secs(args.timeout_s));
    let mut shell = Shell { host, open: None, lost: None };
    match args.script {
        Some(path) => {
            let script = std::fs::read(&path).with_context(|| path.display().to_string())?;
            shell.read(&script[..], false).await?;
        }
        None => shell.read(tokio::io::stdin(), stdin().is_terminal()).await?,
    }
    Ok(ExitCode::SUCCESS)
}

impl Args {
    fn find_socket(&self) -> Result<PathBuf> {
        let mut sockets = self.daemons.sockets()?;
        sockets
            .retain(|(host, _)| self.host.zip(*host).is_none_or(|(wanted, host)| wanted == host));
        // With only one to choose from, or none that answers, connecting to the first gives the error.
        let answers = |socket: &PathBuf| {
            sockets.len() == 1 || Probe::connect(socket, CONNECT_PATIENCE).is_ok()
        };
        let found = sockets.iter().find(|(_, socket)| answers(socket)).or(sockets.first());
        Ok(found.context("that host is not on this machine")?.1.clone())
    }
}

impl Shell {
    async fn read(&mut self, input: impl AsyncRead + Unpin, by_hand: bool) -> Result<()> {
        if by_hand {
            println!("On host {} of {}. Type help for help.", self.host.id(), self.host.hosts());
        }
        let mut lines = BufReader::new(input).split(b'\n');
        for number in 1.. {
            if by_hand {
                let txn = self.open.as_ref().map(|txn| txn.id().to_string());
                print!(
                    "{}> ",
                    txn.or(self.lost.as_ref().map(|_| "failed".into())).unwrap_or_default()
                );
                stdout().flush()?;
            }
            let Some(bytes) = lines.next_segment().await? else { break };
            let result = match decode(&bytes) {
                _ if by_hand && bytes.len() == TERMINAL_LINE_BYTES => Err(anyhow!(
                    "not run, since a terminal cuts a line off at {TERMINAL_LINE_BYTES} bytes; put it in a script"
                )),
                Ok(line) if line.trim() == "quit" => break,
                Ok(line) if by_hand => self.execute(line).await,
                Ok(line) => self.execute(line).await.with_context(|| format!("{line:?}")),
                Err(error) => Err(error),
            };
            match result {
                Err(error) if by_hand => {
                    writeln!(stdout(), "{error:#}")?;
                    let may_mean_begin = decode(&bytes).is_err() || error.is::<NotACommand>();
                    // The next lines may be the rest of a paste, however late they come.
                    if self.open.is_some() || may_mean_begin {
                        self.lost = Some(Error::veto("one of its lines has failed"));
                    }
                }
                result => result.with_context(|| format!("line {number}"))?,
            }
        }
        ensure!(by_hand || self.open.is_none(), "the last transaction was left open, and aborted");
        Ok(())
    }

    async fn execute(&mut self, line: &str) -> Result<()> {
        let answer = match line.split_whitespace().collect::<Vec<_>>()[..] {
            [] => return Ok(()),
            [first, ..] if first.starts_with('#') => return Ok(()),
            ["begin"] => {
                self.ensure_none_open()?;
                let begun = self.host.begin().await;
                format!("begun {}", self.own(begun).await?)
            }
            ["call", first, ref rest @ ..] => {
                let reply = match (first.starts_with(char::is_alphabetic), rest) {
                    (true, _) => self.call(None, first, after_words(2, line)).await?,
                    (false, [service, ..]) => {
                        let host = first.parse().context("a host is a number")?;
                        self.call(Some(host), service, after_words(3, line)).await?
                    }
                    (false, []) => bail!(NotACommand),
                };
                let shown = if reply.is_empty() { b"ok" } else { &reply[..] };
                return Ok(stdout().write_all(&[shown, b"\n"].concat())?);
            }
            ["commit"] => self.take_open()?.commit().await.map(|()| "committed".to_owned())?,
            ["continue"] => {
                ensure!(self.open.is_some(), "no transaction is open; type abort or begin");
                self.lost = None;
                "going on".into()
            }
            ["abort"] if self.lost.take().is_some() => {
                self.open = None;
                "aborted".into()
            }
            ["abort"] => self.take_open().map(|_| "aborted".to_owned())?,
            ["checkpoint"] => {
                self.ensure_none_lost()?;
                let heir = self.take_open()?.checkpoint().await;
                format!("committed, and going on as {}", self.own(heir).await?)
            }
            ["hand-over"] => self.take_open()?.hand_over().await?,
            ["take-over", token] => {
                self.ensure_none_open()?;
                let taken = self.host.take_over(token).await;
                format!("took over {}", self.own(taken).await?)
            }
            ["outcome", txn] => self.host.outcome_of_receipt(txn.parse()?).await?.word().into(),
            ["services"] => self.host.status().await?.servers.join(" "),
            ["help"] => HELP.into(),
            _ => bail!(NotACommand),
        };
        Ok(writeln!(stdout(), "{answer}")?)
    }

    async fn call(&mut self, host: Option<HostId>, service: &str, request: &str) -> Result<Bytes> {
        self.ensure_none_lost()?;
        let call = |mut txn: Caller| async move {
            match host {
                Some(host) => txn.call(host, service, request.to_owned()).await,
                None => txn.call_service(service, request.to_owned()).await,
            }
        };
        let result = match &self.open {
            Some(txn) => call(txn.shared()).await,
            None => self.host.with_patience(Duration::from_secs(5)).transact(call).await,
        };
        if let Err(Error::Aborted(abort)) = &result {
            self.lost = self.open.take().map(|_| abort.clone().into());
            for wait in &abort.cycle {
                let key = String::from_utf8_lossy(&wait.key);
                println!(
                    "{} waited for {key:?} in {} on host {}",
                    wait.waiter, wait.server, wait.host
                );
            }
        }
        Ok(result?)
    }

    async fn own(&mut self, txn: amalgam::Result<Transaction>) -> Result<amalgam::TxnId> {
        let txn = match txn {
            Ok(txn) => txn.proved_id().await.map(|_| txn),
            failed => failed,
        };
        self.lost = txn.as_ref().err().cloned();
        Ok(self.open.insert(txn?).id())
    }

    fn ensure_none_open(&self) -> Result<()> {
        ensure!(self.open.is_none(), "commit or abort first");
        Ok(())
    }

    fn ensure_none_lost(&self) -> Result<()> {
        ensure!(
            self.lost.is_none(),
            "not run, since {}",
            match self.open {
                Some(_) => "an earlier line has failed; type continue or abort",
                None => "its transaction has failed; type abort or begin",
            }
        );
        Ok(())
    }

    fn take_open(&mut self) -> Result<Transaction> {
        let open = self.open.take();
        self.lost.take().map_or(Ok(()), Err)?;
        open.context("no transaction is open")
    }
}

/// The text of a line, without a byte order mark and without the CR of a CRLF.
///
/// Any other line break could be a line end or a part of a request, and a wrong guess would commit
/// something that nobody wrote. So the line is refused.
fn decode(line: &[u8]) -> Result<&str> {
    let text = str::from_utf8(line).ok().filter(|text| !text.contains('\0'));
    let text = text.context("this is not UTF-8 text; save the script as UTF-8")?;
    let text = text.strip_suffix('\r').unwrap_or(text);
    ensure!(!text.contains('\r'), "it has a lone CR; save the script with LF or CRLF line ends");
    if let Some(other) = text.matches(['\u{b}', '\u{c}', '\u{85}', '\u{2028}', '\u{2029}']).next() {
        bail!(
            "it has the line break {}; save the script with LF or CRLF line ends",
            other.escape_unicode()
        );
    }
    Ok(text.trim_start_matches('\u{feff}'))
}

/// What follows the first `count` words of a line and the white space after them.
fn after_words(count: usize, line: &str) -> &str {
    (0..count).fold(line.trim_start(), |rest, _| {
        rest.trim_start_matches(|it: char| !it.is_whitespace()).trim_start()
    })
}
