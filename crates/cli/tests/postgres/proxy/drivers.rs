//! The same cases for each driver. Its program, in `drivers/`, answers each line of its input with one:
//!
//! - `TOKEN CELL AMOUNT`: it joins, adds to the cell and commits. The answer is the sum, or `error` and the SQLSTATE.
//! - `check`: it tries what is special about that driver, and answers `checked`. Its joining connections must be refused
//!   a table outside a join.

use std::{
    cell::Cell,
    path::{Path, PathBuf},
    process::Stdio,
};

use amalgam::{Abort, Caller, Reason, Result};
use amalgam_lab::faults::Fault;
use futures::future::join_all;
use tokio::{
    io::{AsyncBufReadExt, AsyncWriteExt, BufReader, Lines},
    process::{Child, ChildStdout, Command},
    sync::Mutex,
};

use super::{PASSWORD, Proxy, ask, count_tea, joined};
use crate::{
    example::PYTHON,
    fleet::{Fleet, eventually, get, tea},
};

const PROGRAMS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/postgres/proxy/drivers");
const JDBC: &str = "/usr/share/java/postgresql.jar";
const NODE_PG: &str = "pg@8.23.1";

struct Service {
    process: Child,
    answers: Lines<BufReader<ChildStdout>>,
    /// An abort gives a request up, and its answer comes all the same.
    unanswered: usize,
}

impl Service {
    fn start(command: &mut Command) -> Mutex<Self> {
        let command = command.current_dir(PROGRAMS).stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut process = command.kill_on_drop(true).spawn().expect("scripts/test installs it");
        let answers = BufReader::new(process.stdout.take().unwrap()).lines();
        Self { process, answers, unanswered: 0 }.into()
    }

    async fn ask(&mut self, line: &str) -> String {
        self.process
            .stdin
            .as_mut()
            .unwrap()
            .write_all(format!("{line}\n").as_bytes())
            .await
            .unwrap();
        self.unanswered += 1;
        loop {
            let answer = self.answers.next_line().await.unwrap().expect("the program has ended");
            self.unanswered -= 1;
            if self.unanswered == 0 {
                return answer;
            }
        }
    }
}

async fn add(txn: &Caller, service: &Mutex<Service>, cell: u64, amount: i64) -> Result<u64> {
    let send =
        |token| async move { service.lock().await.ask(&format!("{token} {cell} {amount}")).await };
    number(txn.shared().carry(send, |answer, _| !answer.starts_with("error")).await?)
}

fn number(answer: String) -> Result<u64> {
    answer.parse().map_err(|_| Abort::new(Reason::Failure, answer).into())
}

async fn conforms(command: impl FnOnce(u16) -> Command) {
    let (fleet, proxy) = Proxy::start().await;
    let mut command = command(proxy.port);
    let services = [(); 2].map(|()| Service::start(&mut command));
    let ([service, other], reader) = (&services, proxy.connect().await);
    assert_eq!(other.lock().await.ask("forged 0 1").await, "error 22023");

    // A transaction sees its own writes on any connection, and another row stays free.
    let (kept, dropped) = (fleet.begin().await, fleet.begin().await);
    assert_eq!(add(&kept, service, 5, 1).await, Ok(1));
    assert_eq!(add(&dropped, service, 6, 1).await, Ok(1));
    assert_eq!(add(&kept, other, 5, 1).await, Ok(2));
    assert_eq!(fleet.peek(1, &get(5)).await, ["0"], "the driver's COMMIT has committed");
    kept.commit().await.unwrap();
    dropped.abort();
    assert_eq!([ask(&reader, &get(5)).await, ask(&reader, &get(6)).await], ["2", "0"]);
    assert!(!proxy.log().contains("locks whole tables"), "{}", proxy.log());

    // The owner hears of a broken constraint as a veto, and the driver by its code.
    let mut txn = fleet.begin().await;
    let (give, given) = tokio::sync::oneshot::channel();
    let carried = txn.carry(
        |token| async {
            give.send(token).unwrap();
            std::future::pending::<()>().await
        },
        |_, _| true,
    );
    let asked = async { service.lock().await.ask(&format!("{} 5 -3", given.await.unwrap())).await };
    let (carried, answer) = tokio::join!(carried, asked);
    assert_eq!((carried.unwrap_err().reason(), &*answer), (Some(Reason::Vetoed), "error 23514"));

    assert_eq!(service.lock().await.ask("check").await, "checked");
    survives_kills(&fleet, proxy, &services).await;
}

/// Each transaction adds one to a cell and one to the tea. So the two counts are always equal, and no
/// less than the commits that were acknowledged.
async fn survives_kills(fleet: &Fleet, mut proxy: Proxy, services: &[Mutex<Service>]) {
    let (commits, is_over) = (&Cell::new(0), &Cell::new(false));
    let work = async |service| {
        while !is_over.get() {
            let both = |txn| async move {
                add(&txn, service, commits.get() % 3, 1).await.and(tea(&txn).await)
            };
            fleet.hosts[0].transact(both).await.unwrap();
            commits.set(commits.get() + 1);
        }
    };
    let audit = async |proxy: &Proxy| {
        let least = commits.get();
        let read = |txn| async move {
            let sum = "SELECT sum(n) FROM cells WHERE id IN (0, 1, 2); COMMIT";
            Ok((
                number(joined(&txn, &proxy.connect().await, sum).await?)?,
                number(count_tea(&txn).await?)?,
            ))
        };
        let (sum, tea) = fleet.hosts[0].transact(read).await.unwrap();
        assert!(sum == tea && sum >= least, "{sum} in the cells, {tea} tea, {least} commits");
        sum
    };
    let sabotage = async {
        let progress = async || {
            let goal = commits.get() + 10;
            eventually(async || commits.get() >= goal).await;
        };
        for target in ["proxy", "daemon", "postgres"].repeat(2) {
            progress().await;
            match target {
                "proxy" => {
                    proxy.process.kill().await.unwrap();
                    fleet.wait_for_servers(1, 1).await;
                    proxy = Proxy::on_port(fleet, proxy.port).await;
                }
                "daemon" => fleet
                    .cluster
                    .heal(fleet.cluster.apply(Fault::KillManager, &[1]).unwrap())
                    .unwrap(),
                _ => {
                    fleet.databases.kill(0);
                    fleet.databases.revive(0).unwrap();
                }
            }
            progress().await;
            audit(&proxy).await;
        }
        is_over.set(true);
    };
    tokio::join!(join_all(services.iter().map(work)), sabotage);
    assert_eq!(audit(&proxy).await, commits.get());
    eventually(async || fleet.prepared(1).await.is_empty()).await;
}

fn url(port: u16) -> String {
    format!("postgresql://clerk:{PASSWORD}@127.0.0.1:{port}/postgres")
}

async fn install(command: &mut Command) {
    let output = command.current_dir(PROGRAMS).output().await.expect("scripts/test installs it");
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}

async fn python_with_drivers() -> PathBuf {
    let python = orders::install().unwrap();
    install(Command::new(&python).args(["-m", "pip", "install", "-r", "requirements.txt"])).await;
    python
}

#[tokio::test]
async fn python_drivers_get_the_answers_that_postgres_gives() {
    let _python = PYTHON.lock().await;
    let mut compare = Command::new(python_with_drivers().await);
    let (fleet, proxy, _) = super::compared::start().await;
    let direct = format!("postgresql:///?{}", fleet.address(2).replace('\'', "").replace(' ', "&"));
    install(compare.args(["-B", "compare.py", &url(proxy.port), &direct])).await;
}

async fn conforms_in_python(driver: &str) {
    let _python = PYTHON.lock().await;
    let python = python_with_drivers().await;
    conforms(|port| {
        let mut command = Command::new(python);
        command.args(["-B", "service.py", driver, &url(port)]);
        command
    })
    .await;
}

#[tokio::test]
async fn python_psycopg_commits_and_aborts_with_its_transaction_through_kills() {
    conforms_in_python("psycopg").await;
}

#[tokio::test]
async fn python_sqlalchemy_commits_and_aborts_with_its_transaction_through_kills() {
    conforms_in_python("sqlalchemy").await;
}

#[tokio::test]
async fn python_sqlalchemy_may_commit_twice_and_read_again_on_a_joined_connection() {
    conforms_in_python("bound").await;
}

#[tokio::test]
async fn python_asyncpg_commits_and_aborts_with_its_transaction_through_kills() {
    conforms_in_python("asyncpg").await;
}

#[tokio::test]
async fn jdbc_commits_and_aborts_with_its_transaction_through_kills() {
    conforms(|port| {
        let url =
            format!("jdbc:postgresql://127.0.0.1:{port}/postgres?user=clerk&password={PASSWORD}");
        let mut command = Command::new("java");
        command.args(["-ea", "-cp", JDBC, "Service.java", &url]);
        command
    })
    .await;
}

#[tokio::test]
async fn node_commits_and_aborts_with_its_transaction_through_kills() {
    let packages = Path::new(env!("CARGO_TARGET_TMPDIR")).join("node");
    install(
        Command::new("npm")
            .args(["install", "--no-audit", "--ignore-scripts", NODE_PG, "--prefix"])
            .arg(&packages),
    )
    .await;
    conforms(|port| {
        let mut command = Command::new("node");
        command.args(["service.js", &url(port)]).env("NODE_PATH", packages.join("node_modules"));
        command
    })
    .await;
}
