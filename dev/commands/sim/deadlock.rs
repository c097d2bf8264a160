//! `amalgam sim-deadlock`: every promise of the deadlock detector, tried in simulation.

use std::{
    process::ExitCode,
    sync::{
        Mutex,
        atomic::{AtomicU64, Ordering},
    },
    thread,
    time::Duration,
};

use amalgam_sim::deadlock::{
    Closing, LINGERING_SECONDS, Races, Trouble,
    cases::{self, Measured},
    flow, gridlock, jam, lingering, race, troubled_gridlock,
};
use clap::ValueEnum;

const BROKEN_WITHIN: Duration = Duration::from_secs(3);
const CYCLE_P99_MAX: Duration = Duration::from_millis(250);
const WAITS: usize = 20_000;

#[derive(clap::Args)]
pub struct Args {
    /// Which cases to run; all, if none is named
    cases: Vec<Case>,
    /// The same seed gives the same run, apart from CPU times
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Race with one seed after another until there have been this many victims
    #[arg(long, default_value_t = 1_000_000)]
    victims: u64,
    /// How many races run at once
    #[arg(long, default_value_t = 4)]
    threads: usize,
}

#[derive(Clone, Copy, ValueEnum)]
enum Case {
    /// Cycles of 2 to 8 hosts: amid 20,000 waits, with lost messages and a silent host, and beside cut links
    Cycles,
    /// The same while chains and queues form, and among hosts that are slow to answer
    Stress,
    /// Hot keys in a steady flow on 100 hosts, which should cost next to no messages
    Flow,
    /// What sweeps cost 400 and 1,000 busy hosts, among which some wait is always old
    Lingering,
    /// Overlapping cycles that one abort would break
    Flowers,
    /// Up to 20,000 waits and no cycle, for a minute
    Convoys,
    /// One cycle of 1,000 on 400 hosts
    Ring,
    /// The same among hosts whose clocks differ
    Clocks,
    /// 20,000 random waits on 400 hosts
    Knot,
    /// A burst on hot keys, in which every victim tries again
    Jam,
    /// A load far beyond what its keys can bear, in which nobody yields or is turned away
    Gridlock,
    /// The same with lost messages, a cut link, sweepers that die, and slow hosts
    TroubledGridlock,
    /// Commits, aborts, restarts and a bad network race the detector
    Races,
    /// The same with forged confirmations, which must give false victims
    Forged,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let chosen = if args.cases.is_empty() { Case::value_variants() } else { &args.cases };
    let failures = chosen.iter().filter(|&&case| !passes(case, &args)).count();
    Ok(if failures == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn passes(case: Case, args: &Args) -> bool {
    let seed = args.seed;
    match case {
        Case::Cycles => {
            let amid = cases::cycles_amid_convoys(seed, 1000, WAITS);
            let quick = amid.broken_within(0.99) <= CYCLE_P99_MAX;
            let stormy = cases::cycles_in_bad_weather(seed, 1000);
            let cut = cases::cycles_beside_cuts(seed, 100);
            show("1,000 cycles amid 20,000 waits", &amid, quick && amid.victims == 1000)
                & show("1,000 cycles in bad weather", &stormy, stormy.victims == 1000)
                & show("100 cycles with no links but their calls'", &cut, cut.victims == 100)
        }
        Case::Stress => {
            let amid = cases::cycles_amid_arrivals(seed, 100);
            let buried = cases::buried_cycles(seed, 120);
            show("100 cycles amid arrivals", &amid, amid.broken_within(0.99) <= CYCLE_P99_MAX)
                & show("120 buried cycles", &buried, buried.broken_within(0.99) <= CYCLE_P99_MAX)
                & all([10, 25, 50].map(Duration::from_millis), |one_way| {
                    let slow = cases::cycles_among_slow_hosts(seed, 300, WAITS, one_way);
                    show(&format!("300 cycles, messages take up to {one_way:?}"), &slow, true)
                })
        }
        Case::Flow => all([250, 1000], |one_way_us| {
            let flow = flow(seed, 100, one_way_us);
            let name = format!("flow, {one_way_us} µs or more each way");
            verdict(&name, flow.worst <= BROKEN_WITHIN, format!("{flow:.2?}"))
        }),
        Case::Lingering => all([400, 1000], |hosts| {
            all([1000, 100, 30], |one_in| {
                let cost = lingering(seed, hosts, one_in);
                let is_cheap = cost.letters < u64::from(150 * hosts * LINGERING_SECONDS);
                let name =
                    format!("{hosts} hosts for {LINGERING_SECONDS} s, one in {one_in} lingers");
                verdict(&name, is_cheap, format!("{cost:.1?}"))
            })
        }),
        Case::Flowers => {
            all([Closing::OneRequest, Closing::ParallelRequests, Closing::Petals], |by| {
                let flowers = cases::flowers(seed, 1000, by);
                show(&format!("1,000 flowers, {by:?}"), &flowers, flowers.victims_each() <= 1.1)
            })
        }
        Case::Convoys => all([(500, 4), (100, 10), (1, 1000)], |(queue, chain)| {
            let minute = Duration::from_secs(60);
            let [few, many] =
                [WAITS / 4, WAITS].map(|n| cases::convoys(seed, n, queue, chain, minute));
            let name = |waits| format!("{waits} waits, queues of {queue} in chains of {chain}");
            let linear = many.cost.letters <= few.cost.letters * 5;
            show(&name(WAITS / 4), &few, few.victims == 0)
                & show(&name(WAITS), &many, many.victims == 0 && linear)
        }),
        Case::Ring => {
            all([(0, 0.0), (3000, 0.0), (3000, 0.01), (3000, 0.05)], |(spread_ms, mishap)| {
                let ring = cases::ring(seed, 1000, Duration::from_millis(spread_ms), mishap);
                let name =
                    format!("ring of 1,000, formed in {spread_ms} ms, {mishap} of messages lost");
                show(&name, &ring, ring.victims == 1)
            })
        }
        Case::Clocks => all([1, 3600].map(Duration::from_secs), |skew| {
            let ring = cases::ring_with_wrong_clocks(seed, 1000, skew);
            show(&format!("ring of 1,000, clocks {skew:?} apart"), &ring, ring.victims == 1)
        }),
        Case::Knot => all([2, 4, 20], |degree| {
            let knot = cases::knot(seed, WAITS, degree);
            show(&format!("knot of 20,000 waits, {degree} for each member"), &knot, true)
        }),
        Case::Jam => all([300, 1000, 2000], |burst| {
            let jam = jam(seed, burst);
            verdict(&format!("jam of {burst}"), jam.cleared_after.is_some(), format!("{jam:.1?}"))
        }),
        Case::Gridlock => {
            let cases = [(8, 2400, 30, 25), (16, 9600, 15, 7), (64, 38_400, 15, 4)];
            all(cases, |(hosts, rate, one_way_ms, seconds)| {
                let one_way = Duration::from_millis(one_way_ms);
                let it = gridlock(seed, hosts, rate, one_way, seconds);
                let name = format!("gridlock of {hosts} hosts, messages take up to {one_way:?}");
                verdict(&name, it.longest_deadlock < BROKEN_WITHIN, format!("{it:.1?}"))
            })
        }
        Case::TroubledGridlock => {
            let slow = Trouble::SlowHosts(Duration::from_millis(100));
            all([Trouble::Loss, Trouble::CutLink, Trouble::DyingSweepers, slow], |trouble| {
                let it = troubled_gridlock(seed, 8, 2400, Duration::from_millis(50), 20, trouble);
                let name = format!("gridlock of 8 hosts, {trouble:?}");
                verdict(&name, it.longest_deadlock < BROKEN_WITHIN, format!("{it:.1?}"))
            })
        }
        Case::Races => {
            let races = races(args, args.victims, false);
            let sound = races.false_victims == 0 && races.stranded == 0;
            verdict("races", sound && races.longest_deadlock < BROKEN_WITHIN, format!("{races:?}"))
        }
        Case::Forged => {
            let races = races(args, args.victims / 10, true);
            verdict("races, forged", races.false_victims > 0, format!("{races:?}"))
        }
    }
}

/// Unlike [`Iterator::all`], goes on after a failure.
fn all<T>(variants: impl IntoIterator<Item = T>, passes: impl Fn(T) -> bool) -> bool {
    variants.into_iter().map(passes).filter(|passed| !passed).count() == 0
}

fn races(args: &Args, victims: u64, forged: bool) -> Races {
    let (next_seed, total) = (AtomicU64::new(args.seed), Mutex::new(Races::default()));
    let total = || total.lock().expect("no race panics while it holds the total");
    let work = || {
        while total().victims < victims {
            let seed = next_seed.fetch_add(1, Ordering::Relaxed);
            let one = race(seed, forged);
            let late = one.stranded > 0 || one.longest_deadlock >= BROKEN_WITHIN;
            if !forged && (one.false_victims > 0 || late) {
                println!("seed {seed}: {one:?}");
            }
            let mut total = total();
            *total = total.and(one);
        }
    };
    thread::scope(|scope| (0..args.threads.max(1)).for_each(|_| _ = scope.spawn(work)));
    *total()
}

fn show(name: &str, measured: &Measured, as_wanted: bool) -> bool {
    let Measured { unbroken, victims, false_victims, cost, .. } = measured;
    let [median, p99, worst] = [0.5, 0.99, 1.0].map(|share| measured.broken_within(share));
    let details = format!(
        "{victims} victims ({false_victims} false), {unbroken} unbroken; broken in {median:.1?} \
         (median), {p99:.1?} (p99), {worst:.1?} (worst)\n       {cost:.1?}"
    );
    verdict(name, as_wanted && unbroken + false_victims == 0 && worst <= BROKEN_WITHIN, details)
}

fn verdict(name: &str, passed: bool, details: String) -> bool {
    println!("{} {name}\n       {details}", if passed { "ok    " } else { "FAILED" });
    passed
}
