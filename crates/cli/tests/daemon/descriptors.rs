//! A process passes the daemon a socket whose close would take an hour, by every way that leads to that close.

use std::{
    io::{IoSlice, Write},
    net::{TcpListener, TcpStream},
    os::{fd::AsRawFd, unix::net::UnixStream},
    thread,
};

use amalgam_daemon::SocketPath;
use amalgam_lab::faults::Fault;
use nix::{
    errno::Errno,
    libc,
    sys::socket::{ControlMessage, MsgFlags, sendmsg, setsockopt, sockopt},
};

use crate::fixture::*;

const SO_PASSRIGHTS: u32 = 83;
/// More than the daemon has threads to close them, or lets wait for those.
const CONNECTIONS: usize = 200;

/// For this thread and the processes that it starts, the kernel is one that does not know the option.
fn forget_the_option() {
    let step = |code: u32, k, jf| libc::sock_filter { code: code as u16, jt: 0, jf, k };
    let load = |offset| step(libc::BPF_LD | libc::BPF_W | libc::BPF_ABS, offset, 0);
    let skip_unless = |value, steps| step(libc::BPF_JMP | libc::BPF_JEQ, value, steps);
    let mut steps = [
        load(0),
        skip_unless(libc::SYS_setsockopt as u32, 3),
        load(32),
        skip_unless(SO_PASSRIGHTS, 1),
        step(libc::BPF_RET, libc::SECCOMP_RET_ERRNO | libc::ENOPROTOOPT as u32, 0),
        step(libc::BPF_RET, libc::SECCOMP_RET_ALLOW, 0),
    ];
    let program = libc::sock_fprog { len: steps.len() as u16, filter: steps.as_mut_ptr() };
    nix::sys::prctl::set_no_new_privs().unwrap();
    // SAFETY: the kernel copies the program, which lives until then.
    #[allow(unsafe_code)]
    let result = unsafe { libc::prctl(libc::PR_SET_SECCOMP, libc::SECCOMP_MODE_FILTER, &program) };
    Errno::result(result).unwrap();
}

struct Sender<'a> {
    cluster: &'a Fixture,
    /// Its connections are never read, so what is sent to them stays unsent.
    sink: TcpListener,
    sinks: Vec<TcpStream>,
    lines: Vec<UnixStream>,
}

impl Sender<'_> {
    /// Sends `before`, and then one byte with the socket. False if the kernel refuses.
    fn pass(&mut self, before: &[u8], flags: MsgFlags) -> bool {
        let mut stuck = TcpStream::connect(self.sink.local_addr().unwrap()).unwrap();
        self.sinks.push(self.sink.accept().unwrap().0);
        setsockopt(&stuck, sockopt::SndBuf, &4096).unwrap();
        stuck.set_nonblocking(true).unwrap();
        while stuck.write(&[0; 4096]).is_ok() {}
        let linger = |l_onoff| libc::linger { l_onoff, l_linger: 3600 };
        setsockopt(&stuck, sockopt::Linger, &linger(1)).unwrap();

        let path = SocketPath::new(&self.cluster.socket(0)).unwrap();
        let mut line = UnixStream::connect(path.as_path()).unwrap();
        line.write_all(before).unwrap();
        let (byte, passed) = ([IoSlice::new(b"x")], [stuck.as_raw_fd()]);
        let rights = [ControlMessage::ScmRights(&passed)];
        let is_passed = sendmsg::<()>(line.as_raw_fd(), &byte, &rights, flags, None).is_ok();
        if !is_passed {
            setsockopt(&stuck, sockopt::Linger, &linger(0)).unwrap();
        }
        // A read goes past an urgent byte only on its way to a later one.
        let _ = line.write_all(b"y");
        self.lines.push(line);
        is_passed
    }
}

/// Says whether any descriptor was passed.
fn besiege() -> bool {
    let cluster = Fixture::plain(1);
    let sink = TcpListener::bind("127.0.0.1:0").unwrap();
    setsockopt(&sink, sockopt::RcvBuf, &1024).unwrap();
    let mut sender = Sender { cluster: &cluster, sink, sinks: Vec::new(), lines: Vec::new() };
    let (plain, urgent) = (MsgFlags::empty(), MsgFlags::MSG_OOB);
    let mut is_any_passed = false;
    for (policy, before, flags, count) in [
        ("", &[][..], plain, CONNECTIONS),
        ("", &[], urgent, 1),
        ("", &[9, 0], urgent, 1),
        // It is expelled for these bytes.
        ("", &[255; 4], plain, 1),
        // All but the first few are turned away, and never read from.
        ("[limits]\nconnections_per_process = 4", &[], plain, 40),
    ] {
        cluster.set_policy(policy);
        let mut watcher = cluster.probe(0);
        // The daemon must be the last to hold each, so it runs only once this process has let go.
        let paused = cluster.apply(Fault::Pause, &[0]).unwrap();
        (0..count).for_each(|_| is_any_passed |= sender.pass(before, flags));
        cluster.heal(paused).unwrap();
        (0..20).for_each(|_| _ = watcher.status().unwrap());
        sender.lines.clear();
        cluster.set_policy("");
        cluster.deposit(0, &[0]);
    }
    is_any_passed
}

#[test]
fn a_passed_socket_holds_nobody_up() {
    besiege();
}

#[test]
fn nor_on_a_kernel_that_cannot_refuse_it() {
    let on_its_own_thread = thread::spawn(|| {
        forget_the_option();
        assert!(besiege());
    });
    on_its_own_thread.join().unwrap();
}
