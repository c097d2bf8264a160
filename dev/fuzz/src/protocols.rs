//! The local and the peer protocol: as bytes, and as well-formed nonsense in a running host.

use std::{collections::BTreeMap, fmt::Debug};

use amalgam_core::Input;
use amalgam_wire::{
    Abort, CYCLE_WAITS_MAX, PAYLOAD_BYTES_MAX, Reason, Token, TxnId, Wait,
    deadlock::{Report, ToDetector},
    fleet::{Action, Answer, Order, Refound},
    frame::{FRAME_BYTES_MAX, Framed},
    inspect::{Inspect, Question},
    local::{Notice, Quit, Reply, Request, Write},
    peer::Message,
    replica::{Body, GroupMessage},
};
use bytes::BytesMut;
use prost::encoding::decode_varint;
use rand::{
    Rng,
    rngs::SmallRng,
    seq::{IndexedRandom, IteratorRandom},
};

use crate::{cluster::Cluster, cost::Allowance, fuzz, mutate};

fn frame(message: &impl Framed) -> Vec<u8> {
    let mut buffer = BytesMut::new();
    message.write(&mut buffer).unwrap();
    buffer.into()
}

/// Whatever is accepted must mean the same when it is written and read again.
fn read_all<T: Framed + PartialEq + Debug>(bytes: &[u8]) {
    let mut buffer = BytesMut::from(bytes);
    let allowance = Allowance { steps: 8 + bytes.len(), bytes: 4096 + 512 * bytes.len() };
    while let Ok(Some(message)) = allowance.spend(|| T::read(&mut buffer)) {
        assert_eq!(T::read(&mut frame(&message)[..].into()).unwrap(), Some(message));
    }
}

#[test]
fn frames() {
    fuzz(|rng| {
        let action =
            Some(Action::Refound(Refound { group: 1, members: vec![1, 2], with_gaps: None }));
        let answer = Answer { replicas: vec![Default::default()], ..Answer::default() };
        let mut samples = vec![frame(&Order { action, ..Order::default() }), frame(&answer)];
        Cluster::new(rng.random()).work(20, &mut |input| {
            match input {
                Input::Request(_, request) => samples.push(frame(request)),
                Input::Message(_, message) => samples.push(frame(message)),
                _ => {}
            }
            None
        });
        for _ in 0..10_000 {
            let [sample, next, donor] = [(); 3].map(|()| &samples.choose(rng).unwrap()[..]);
            let stream = mutate::bytes(rng, &[sample, next].concat(), donor);
            read_all::<Request>(&stream);
            read_all::<Notice>(&stream);
            read_all::<Message>(&stream);
            read_all::<Order>(&stream);
            read_all::<Answer>(&stream);
        }
        10_000
    });
}

/// Anybody who may connect has its requests read, so the longest list of the smallest things must cost little.
#[test]
fn long_lists() {
    fuzz(|rng| {
        let abort = Abort { cycle: vec![Wait::default()], ..Abort::default() };
        let report = Report { table: 0, changes: vec![Default::default()] };
        let question = Question { about: vec![TxnId::default()], ..Question::default() };
        let samples: [Request; 4] = [
            ToDetector { kind: Some(report.into()) }.into(),
            Inspect { question, ..Inspect::default() }.into(),
            Reply { result: abort.clone().into(), ..Reply::default() }.into(),
            Quit { abort, ..Quit::default() }.into(),
        ];
        let sample = frame(samples.choose(rng).unwrap()).split_off(4);
        let body = mutate::multiply(rng, &sample, FRAME_BYTES_MAX - 1024);
        let mut buffer = BytesMut::from(&(body.len() as u32).to_le_bytes()[..]);
        buffer.extend_from_slice(&body);
        _ = Allowance { steps: 1 << 18, bytes: 48 << 20 }.spend(|| Request::read(&mut buffer));
        // One takes as long as some hundreds of the usual inputs.
        400
    });
}

/// They arrive in the headers of anybody's requests.
#[test]
fn tokens() {
    fuzz(|rng| {
        let txn = TxnId { birth: rng.random(), term: rng.random(), sequence: 7 };
        let sample = Token { txn, issuer: 3, secret: rng.random() }.to_string().into_bytes();
        for _ in 0..10_000 {
            let bytes = mutate::bytes(rng, &sample, &sample);
            if let Some(text) =
                Token::parse(&String::from_utf8_lossy(&bytes)).map(|it| it.to_string())
            {
                assert_eq!(Token::parse(&text).unwrap().to_string(), text);
            }
        }
        10_000
    });
}

/// Makes nonsense of the messages that pass, or of earlier ones.
struct Forger {
    /// The latest of each kind, so that rare kinds get their share.
    latest: BTreeMap<(u64, u8), Vec<u8>>,
    rate: f64,
    forged: u64,
}

impl Forger {
    fn new(rng: &mut SmallRng) -> Self {
        Self {
            latest: BTreeMap::new(),
            rate: *[0.02, 0.1, 0.5, 1.0].choose(rng).unwrap(),
            forged: 0,
        }
    }

    fn forge<T: Framed>(&mut self, rng: &mut SmallRng, passing: &T, kind: u8) -> Option<T> {
        let passing = frame(passing).split_off(4);
        self.latest.insert((decode_varint(&mut &passing[..]).unwrap(), kind), passing.clone());
        if !rng.random_bool(self.rate) {
            return None;
        }
        let earlier = self.latest.values().choose(rng)?;
        let (sample, donor) = if rng.random() { (&passing, earlier) } else { (earlier, &passing) };
        let body = mutate::message(rng, sample, donor);
        let bytes = [&(body.len() as u32).to_le_bytes(), &body[..]].concat();
        let forged = T::read(&mut bytes[..].into()).ok()??;
        self.forged += 1;
        Some(forged)
    }
}

/// No local process can stop a host, or leave anything behind when it goes.
#[test]
fn local_requests() {
    fuzz(|rng| {
        let (mut cluster, mut forger) = (Cluster::new(rng.random()), Forger::new(rng));
        cluster.work(100, &mut |input| {
            let Input::Request(session, request) = input else { return None };
            let kind = match request {
                Request::Deadlock(it) => it.kind.as_ref().map_or(0, variant),
                _ => 0,
            };
            Some(Input::Request(*session, forger.forge(rng, request, kind)?))
        });
        assert!(cluster.calm_down(), "the hosts do not come to rest");
        assert!(cluster.stops.is_empty(), "{:?}", cluster.stops);
        forger.forged
    });
}

/// However long a local process makes a field, no host sends a frame that would be refused. The
/// cluster checks that of every output.
#[test]
fn long_fields() {
    fuzz(round_of_long_fields);
}

#[test]
fn the_seeds_of_long_fields_that_once_failed_pass() {
    for seed in [3000, 3535, 4192] {
        round_of_long_fields(&mut rand::SeedableRng::seed_from_u64(seed));
    }
}

/// Each host of the transaction copies an abort many times, in turns whose own inputs are small.
#[test]
fn no_turn_after_a_long_field_takes_memory_out_of_proportion() {
    let cycle = vec![Wait::default(); CYCLE_WAITS_MAX];
    let abort = Abort { cycle, ..Abort::new(Reason::Vetoed, "no") };
    let mut cluster = Cluster::new(0);
    let mut tried = 0;
    cluster.work(20, &mut |input| {
        let &Input::Request(session, ref request) = input else { return None };
        let forged = match request {
            Request::Reply(it) => Reply { result: abort.clone().into(), ..it.clone() }.into(),
            &Request::Write(Write { txn: Some(txn), .. }) => {
                Quit { txn, abort: abort.clone() }.into()
            }
            _ => return None,
        };
        tried += 1;
        Some(Input::Request(session, forged))
    });
    assert!(tried > 20 && cluster.calm_down());
}

fn round_of_long_fields(rng: &mut SmallRng) -> u64 {
    let (mut cluster, mut tried) = (Cluster::new(rng.random()), 0);
    cluster.work(100, &mut |input| {
        let Input::Request(session, request) = input else { return None };
        let sample = frame(&with_reasons(rng, request)).split_off(4);
        // The disks of this cluster have no room for the longest records that are allowed.
        let bytes = match rng.random_range(0..40) {
            0 => rng.random_range(PAYLOAD_BYTES_MAX + 1..FRAME_BYTES_MAX),
            1..10 => rng.random_range(100..5000),
            _ => return None,
        };
        let body = mutate::inflate(rng, &sample, bytes);
        tried += 1;
        let bytes = [&(body.len() as u32).to_le_bytes(), &body[..]].concat();
        Some(Input::Request(*session, Request::read(&mut bytes[..].into()).ok()??))
    });
    assert!(cluster.calm_down(), "the hosts do not come to rest");
    assert!(cluster.stops.is_empty(), "{:?}", cluster.stops);
    tried
}

/// The cluster's stores never explain themselves, so some of their requests are made to.
fn with_reasons(rng: &mut SmallRng, request: &Request) -> Request {
    let abort = Abort { cycle: vec![Wait::default()], ..Abort::new(Reason::Vetoed, "no") };
    match (request, rng.random_range(0..3)) {
        (Request::Reply(it), 0) => Reply { result: abort.into(), ..it.clone() }.into(),
        (Request::Reply(it), 1) => {
            Reply { result: amalgam_wire::Answer::Rejected("no".into()).into(), ..it.clone() }
                .into()
        }
        (&Request::Write(Write { txn: Some(txn), .. }), 0) => Quit { txn, abort }.into(),
        _ => request.clone(),
    }
}

/// Peers are trusted, so their lies may cause wrong answers or stop a host, but only with an error.
#[test]
fn peer_messages() {
    fuzz(|rng| {
        let (mut cluster, mut forger) = (Cluster::new(rng.random()), Forger::new(rng));
        cluster.hears_of_strangers = true;
        // Lies about the log soon end all other traffic, so a round starts them late, and may
        // keep them to one kind of message.
        let (mut spared, only) = (rng.random_range(0..5000), rng.random_range(0..32));
        cluster.work(100, &mut |input| {
            let Input::Message(from, message) = input else { return None };
            let kind = match message {
                Message::Replica(_) if spared > 0 => {
                    spared -= 1;
                    return None;
                }
                Message::Replica(it) => it.body.as_ref().map_or(0, variant),
                _ => 0,
            };
            if only < 16 && kind % 16 != only {
                return None;
            }
            let mut forged = forger.forge(rng, message, kind)?;
            if let Message::Replica(GroupMessage { body: Some(Body::Pulled(pulled)), .. }) =
                &mut forged
            {
                mutate::vouch_for(&mut pulled.part);
            }
            Some(Input::Message(*from, forged))
        });
        forger.forged
    });
}

fn variant<T>(value: &T) -> u8 {
    use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
    BuildHasherDefault::<DefaultHasher>::default().hash_one(std::mem::discriminant(value)) as u8
}
