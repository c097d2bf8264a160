//! How `amalgam` hands commands to `amalgam-lab`.

use std::{
    fs,
    path::{Path, PathBuf},
    process::{Command, Output},
};

const AMALGAM: &str = env!("CARGO_BIN_EXE_amalgam");
const LAB: &str = env!("CARGO_BIN_EXE_amalgam-lab");

/// `cp` writes the copy, since a file that this process has open for writing cannot be run.
fn install(binary: &str, path: PathBuf) -> PathBuf {
    assert!(Command::new("cp").arg(binary).arg(&path).status().unwrap().success());
    path
}

fn run(binary: &Path, args: &[&str]) -> Output {
    Command::new(binary).args(args).current_dir(binary.parent().unwrap()).output().unwrap()
}

/// The programs of the processes that have `directory` in their arguments, after `daemon`.
fn daemons_in(directory: &Path) -> Vec<PathBuf> {
    let mark = format!("\0daemon\0{}", directory.display());
    let is_daemon = |process: &PathBuf| {
        fs::read_to_string(process.join("cmdline")).is_ok_and(|line| line.contains(&mark))
    };
    let processes = fs::read_dir("/proc").unwrap().flatten().map(|entry| entry.path());
    processes.filter(is_daemon).map(|it| fs::read_link(it.join("exe")).unwrap()).collect()
}

#[test]
fn the_lab_runs_the_daemon_of_the_binary_that_started_it() {
    let directory = tempfile::tempdir().unwrap();
    let folder = directory.path().canonicalize().unwrap();
    let lab = install(LAB, folder.join("amalgam-lab"));
    let [plain, renamed] = ["amalgam", "amalgam-new"].map(|it| install(AMALGAM, folder.join(it)));
    for (started, daemon) in [(&renamed, &renamed), (&lab, &plain)] {
        let up = run(started, &["up", "--hosts", "1"]);
        let daemons = daemons_in(&folder);
        assert!(run(started, &["down"]).status.success());
        assert_eq!(daemons, [daemon.as_path()], "{up:?}");
    }
}

#[test]
fn without_the_lab_its_commands_name_the_missing_file_and_the_others_work() {
    let directory = tempfile::tempdir().unwrap();
    let amalgam = install(AMALGAM, directory.path().join("amalgam"));
    let bench = run(&amalgam, &["bench"]);
    assert_eq!(bench.status.code(), Some(1));
    assert!(String::from_utf8(bench.stderr).unwrap().contains("amalgam-lab, which is missing"));
    assert!(run(&amalgam, &["init", "--hosts", "4"]).status.success());
}

#[test]
fn help_on_a_command_of_the_lab_shows_its_summary_and_options() {
    for args in [["help", "bench"], ["bench", "--help"]] {
        let help = String::from_utf8(run(AMALGAM.as_ref(), &args).stdout).unwrap();
        assert!(help.starts_with("Measure the standard mix"), "{help}");
        assert!(help.contains("Usage: amalgam bench") && help.contains("--hosts"), "{help}");
    }
}

#[test]
fn commands_do_their_work_and_keep_their_exit_codes_when_nobody_reads_their_output() {
    let directory = tempfile::tempdir().unwrap();
    let exit_code = |command: &str| {
        let (_, pipe) = std::io::pipe().unwrap();
        let mut amalgam = Command::new(AMALGAM);
        amalgam.args(command.split(' ')).current_dir(&directory);
        amalgam.stdout(pipe.try_clone().unwrap()).stderr(pipe).status().unwrap().code()
    };
    let expected = [
        ("--help", Some(0)),
        ("completions bash", Some(0)),
        (
            "init --dir fleet --hosts 1 --replicas 1 --set machines_are_never_rolled_back=true",
            Some(0),
        ),
        ("sim --runs 1", Some(0)),
        ("up --hosts 1", Some(0)),
        ("up", Some(1)),
        ("status", Some(0)),
        ("reload", Some(0)),
        ("fleet show", Some(0)),
        ("fleet --json show", Some(0)),
        ("down", Some(0)),
        ("status", Some(2)),
        ("shell", Some(1)),
    ];
    assert_eq!(expected.map(|(command, _)| (command, exit_code(command))), expected);
}
