//! `amalgam demo` and `amalgam shell`.

use std::{fs, io::Write, path::Path, process::Output};

use nix::{
    sys::signal::{Signal, kill},
    unistd::Pid,
};
use tokio::io::{AsyncBufReadExt, BufReader};

use crate::fleet::{Fleet, amalgam, eventually};

fn text(output: &Output) -> String {
    String::from_utf8_lossy(&[&output.stdout[..], &output.stderr].concat()).into()
}

/// The processes that have inherited this as their TMPDIR.
fn processes_under(directory: &Path) -> usize {
    let mark = format!("TMPDIR={}\0", directory.display());
    let environment = |process: fs::DirEntry| fs::read(process.path().join("environ")).ok();
    let environments = fs::read_dir("/proc").unwrap().flatten().filter_map(environment);
    environments.filter(|environment| String::from_utf8_lossy(environment).contains(&mark)).count()
}

async fn expect_nothing_left(directory: &Path) {
    eventually(async || processes_under(directory) == 0).await;
    assert_eq!(fs::read_dir(directory).unwrap().count(), 0);
}

#[tokio::test]
async fn the_demo_balances_its_books_and_breaks_its_deadlock() {
    let directory = tempfile::tempdir().unwrap();
    let output = amalgam(&["demo"]).env("TMPDIR", directory.path()).output().await.unwrap();
    let said = text(&output);
    assert!(output.status.success(), "{said}");
    let count = |word| said.matches(word).count();
    assert_eq!(["SIGKILL", "✓", "waits for \"tea\""].map(count), [2, 6, 5], "{said}");
    expect_nothing_left(directory.path()).await;
}

#[tokio::test]
async fn an_interrupted_demo_leaves_nothing_behind() {
    let directory = tempfile::tempdir().unwrap();
    let mut demo = amalgam(&["demo"]).env("TMPDIR", directory.path()).spawn().unwrap();
    let mut lines = BufReader::new(demo.stdout.take().unwrap()).lines();
    while !lines.next_line().await.unwrap().unwrap().contains("shipped") {}
    assert!(processes_under(directory.path()) > 30);
    kill(Pid::from_raw(demo.id().unwrap() as i32), Signal::SIGINT).unwrap();
    assert_eq!(demo.wait().await.unwrap().code(), Some(130));
    expect_nothing_left(directory.path()).await;
}

#[tokio::test]
async fn the_shell_runs_a_script_up_to_its_first_failure() {
    let fleet = Fleet::start(&["inventory"]).await;
    let run = async |script: &str| {
        fs::write(fleet.path("script"), script).unwrap();
        let mut shell = amalgam(&["shell", "--host", "3", "--dir"]);
        shell.arg(fleet.cluster.directory()).arg(fleet.path("script")).output().await.unwrap()
    };
    let output = run("# Stock up, and move some.
        call 1 inventory add tea 10
        begin
        call 1 inventory take tea 3
        call 2 inventory add tea 3
        commit")
    .await;
    let said = text(&output);
    let ["10", begun, "7", "3", "committed"] = said.lines().collect::<Vec<_>>()[..] else {
        panic!("{said}")
    };
    assert!(output.status.success());
    let id = begun.strip_prefix("begun 3.").unwrap();
    assert_eq!(text(&run(&format!("outcome 3.{id}\nservices")).await), "took_effect\ninventory\n");

    let output =
        run("begin\ncall 2 inventory add tea 8\ncall 1 inventory take tea 8\ncommit").await;
    let said = text(&output);
    assert!(
        !output.status.success() && said.contains("line 3") && said.contains("7 of tea"),
        "{said}"
    );
    assert!(!run("begin\ncall 2 inventory add tea 8").await.status.success());
    assert_eq!(fleet.call(2, "inventory", "count tea").await, "3");
}

async fn run_script(fleet: &Fleet, script: impl AsRef<[u8]>) -> Output {
    fs::write(fleet.path("script"), script).unwrap();
    let mut shell = amalgam(&["shell", "--socket"]);
    shell.arg(fleet.cluster.socket(0)).arg(fleet.path("script")).output().await.unwrap()
}

#[tokio::test]
async fn the_shell_takes_a_host_beside_a_socket_only_if_it_is_that_sockets() {
    let fleet = Fleet::start(&[]).await;
    for (host, is_taken) in [("1", true), ("0", false)] {
        let mut shell = amalgam(&["shell", "/dev/null", "--host", host, "--socket"]);
        let output = shell.arg(fleet.cluster.socket(1)).output().await.unwrap();
        assert_eq!(output.status.success(), is_taken, "{output:?}");
    }
}

#[tokio::test]
async fn the_shell_passes_requests_and_replies_as_written() {
    let fleet = Fleet::start(&["files"]).await;
    let data = " {\"to\": \"a  b\tc\u{a0}d\u{3000}e\"} # f ";
    for (name, start, end) in [("lf", "", "\n"), ("crlf", "", "\r\n"), ("bom", "\u{feff}", "")] {
        let script = format!("{start} call  1\tfiles  append {name} {data}{end}");
        assert_eq!(text(&run_script(&fleet, script).await), "ok\n");
        assert_eq!(fleet.call(1, "files", &format!("read {name} 0")).await, data);
    }

    let append = |mut txn: amalgam::Caller| async move {
        txn.call(1, "files", &b"append binary \xff\xfe"[..]).await
    };
    fleet.hosts[0].transact(append).await.unwrap();
    assert_eq!(run_script(&fleet, "call 1 files read binary 0").await.stdout, b"\xff\xfe\n");
}

#[tokio::test]
async fn the_shell_names_a_line_that_it_cannot_read_and_runs_none_of_it() {
    let fleet = Fleet::start(&["files"]).await;
    let call = "call 1 files append note a";
    let utf16: Vec<u8> = call.encode_utf16().flat_map(u16::to_le_bytes).collect();
    for (script, problem) in [
        (format!("{call}\r{call}\r").into_bytes(), "line 1: it has a lone CR"),
        (format!("\n# A comment.\r{call}\r").into_bytes(), "line 2: it has a lone CR"),
        ([b"\n", call.as_bytes(), b"\xe9\n"].concat(), "line 2: this is not UTF-8"),
        (format!("# A comment.\u{2028}{call}").into_bytes(), "line 1: it has the line break"),
        (utf16, "line 1: this is not UTF-8"),
    ] {
        let output = run_script(&fleet, script).await;
        assert!(!output.status.success() && text(&output).contains(problem), "{output:?}");
    }
    assert_eq!(fleet.call(1, "files", "pieces note").await, "0");
}

#[tokio::test]
async fn lines_that_were_pasted_for_a_transaction_do_not_commit_without_one_that_failed() {
    let fleet = Fleet::start(&["inventory"]).await;
    fleet.add_store(1, "cells", amalgam::store::Durability::Recoverable).await;
    for first in [
        "begin\ncall 1 cells put a 1 reject",
        "begin\ncall 1 inventory take tea 1",
        "take-over nothing",
        "BEGIN",
        "begin;",
        "begin work",
        "begin\u{2028}",
    ] {
        let terminal = nix::pty::openpty(None, None).unwrap();
        let mut keyboard = fs::File::from(terminal.master);
        writeln!(keyboard, "{first}\ncall 2 inventory add tea 1\ncommit\nquit").unwrap();
        let mut shell = amalgam(&["shell", "--socket"]);
        let output =
            shell.arg(fleet.cluster.socket(0)).stdin(terminal.slave).output().await.unwrap();
        assert_eq!(fleet.call(2, "inventory", "count tea").await, "0", "{}", text(&output));
        assert!(text(&output).contains("not run"), "{}", text(&output));
    }
}

#[tokio::test]
async fn the_rest_of_a_paste_does_not_commit_if_it_comes_only_after_the_error() {
    use tokio::io::{AsyncBufReadExt, AsyncReadExt, BufReader};

    let fleet = Fleet::start(&["inventory"]).await;
    fleet.add_store(1, "cells", amalgam::store::Durability::Recoverable).await;
    for (first, error) in [("BEGIN", "not a command"), ("begin\ncall 1 cells reject", "rejected")] {
        let terminal = nix::pty::openpty(None, None).unwrap();
        let mut keyboard = fs::File::from(terminal.master);
        let mut shell = amalgam(&["shell", "--socket"]);
        shell.arg(fleet.cluster.socket(0)).stdin(terminal.slave);
        let mut shell = shell.stdout(std::process::Stdio::piped()).spawn().unwrap();
        let (mut screen, mut shown) = (BufReader::new(shell.stdout.take().unwrap()), String::new());
        writeln!(keyboard, "{first}").unwrap();
        while !shown.contains(error) {
            assert!(screen.read_line(&mut shown).await.unwrap() > 0, "{shown}");
        }
        // The next prompt follows all that the shell does about the error.
        screen.read_until(b'>', &mut Vec::new()).await.unwrap();
        writeln!(keyboard, "call 2 inventory add tea 1\ncommit\nquit").unwrap();
        screen.read_to_string(&mut shown).await.unwrap();
        assert_eq!(fleet.call(2, "inventory", "count tea").await, "0", "{shown}");
    }
}

#[tokio::test]
async fn a_line_that_the_terminal_has_cut_off_is_not_run() {
    let fleet = Fleet::start(&["inventory"]).await;
    let terminal = nix::pty::openpty(None, None).unwrap();
    let mut keyboard = fs::File::from(terminal.master);
    let mut shell = amalgam(&["shell", "--socket"]);
    shell.arg(fleet.cluster.socket(0)).stdin(terminal.slave);
    let shell = shell.stdout(std::process::Stdio::piped()).spawn().unwrap();
    // What is left of it would add 12.
    let line = format!("{:>4098}", "call 2 inventory add tea 12345");
    writeln!(keyboard, "begin\n{line}\ncommit\nquit").unwrap();
    let output = shell.wait_with_output().await.unwrap();
    assert!(text(&output).contains("a terminal cuts a line off"), "{}", text(&output));
    assert_eq!(fleet.call(2, "inventory", "count tea").await, "0");
}
