//! The bare pattern sends what it says, and waits for what it says.

use super::{
    packet::{Kind, Packet},
    *,
};
use crate::{
    report::NEVER,
    trace::{Op, Step, Transaction},
};

#[test]
fn every_transaction_of_the_mix_is_played_to_its_end() {
    let workload = Workload::new(4, 3, 200.0, 0.5, 1);
    let directory = tempfile::tempdir().unwrap();
    let data = directory.path().to_owned();
    let options = Options {
        data,
        round_trip_ms: None,
        machines: Vec::new(),
        machine: 0,
        port: 0,
        start_at: None,
    };
    let played = play(&workload, &options).unwrap();
    assert_eq!(played.len(), workload.transactions().count());
    assert!(played.iter().all(|it| it.latency_us != NEVER));
}

/// Host 0 calls host 1 twice at once, then itself, and then host 1 again. Host 1 is also its
/// guardian, and answers so many packets. Returns what host 1 got, and whether it all ended.
fn with_answers(answers: usize) -> (Vec<Kind>, bool) {
    let sockets = [(); 2].map(|()| UdpSocket::bind("127.0.0.1:0").unwrap());
    let addresses = sockets.each_ref().map(|socket| socket.local_addr().unwrap());
    let call = |host| Step::Op(Op { host, ..Op::default() });
    let steps = vec![Step::All(vec![call(1), call(1)]), call(0), call(1)];
    let plan = Plan::of(&Transaction::new(0, 0, 0, steps), &addresses);
    let (disk, forces) = Disk::new(&std::env::temp_dir()).unwrap();
    let host = Host::new(&sockets[0], [addresses[1]].into(), forces, vec![plan]);
    sockets[1].set_read_timeout(Some(DRAIN)).unwrap();
    thread::scope(|scope| {
        scope.spawn(|| disk.run(&sockets[0]).unwrap());
        let host = scope.spawn(|| host.run(Instant::now(), Instant::now() + DRAIN).unwrap());
        let mut got = Vec::new();
        while let Ok(Some((packet, from))) = Packet::receive(&sockets[1]) {
            got.push(packet.kind);
            if got.len() <= answers {
                Packet { kind: Kind::Answer, ..packet }.send(&sockets[1], from).unwrap();
            }
        }
        (got, host.join().unwrap()[0].latency_us != NEVER)
    })
}

#[test]
fn a_stage_sends_one_packet_to_a_host_and_each_step_waits_for_the_last() {
    use Kind::*;
    assert_eq!(with_answers(0), (vec![Call], false));
    assert_eq!(with_answers(2), (vec![Call, Call, Store], false));
    assert_eq!(with_answers(3), (vec![Call, Call, Store, Outcome], true));
}
