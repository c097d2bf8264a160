//! `amalgam sim-load`: the standard mix or a trace, on real hosts and stores in simulated time.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::File,
    io::BufReader,
    path::PathBuf,
    process::ExitCode,
    time::Duration,
};

use amalgam_daemon::setup::replicas_default;
use amalgam_lab::{
    conditions::Slices,
    history::FaultKind,
    report::COOL_DIVISOR,
    trace::{Trace, Transaction, ops},
    workload::{Part, Workload},
};
use amalgam_sim::load::{Conditions, Ending, Overheads, Ring, Story, play};
use amalgam_wire::Reason;

const REASONS: [Reason; 5] =
    [Reason::Conflict, Reason::Overload, Reason::Deadlock, Reason::Failure, Reason::Timeout];

#[derive(clap::Args)]
pub struct Args {
    /// A trace to play instead of the standard mix
    trace: Option<PathBuf>,
    #[command(flatten)]
    workload: Workload,
    /// Make the updates bumps of counters, as `bench --counters` does
    #[arg(long)]
    bumps: bool,
    /// How many replicas each log has [default: 6, or 4 with fewer hosts]
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    replicas: Option<u32>,
    /// Play it with `machines_are_never_rolled_back`
    #[arg(long)]
    never_rolled_back: bool,
    /// Between two hosts, without the tail
    #[arg(long, default_value_t = 1.5)]
    round_trip_ms: f64,
    /// One round trip in a hundred takes this much longer, and one in ten a tenth of it
    #[arg(long, default_value_t = 0.0)]
    tail_ms: f64,
    /// How many packets the whole network carries in a second. The excess waits
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    packets: Option<u32>,
    /// What an fsync takes
    #[arg(long, default_value_t = 0.5)]
    fsync_ms: f64,
    /// A daemon's processor time for each input, and for each packet that it sends
    #[arg(long, default_value_t = 0.0)]
    cpu_us: f64,
    /// The same on the last four hosts, which stand for one slow machine
    #[arg(long, default_value_t = 0.0)]
    slow_cpu_us: f64,
    /// These hosts together keep losing so much of their time, in slices with this median and p99
    /// in ms, such as 0-3:30/3,50. Give it once for each slow machine
    #[arg(long, value_name = "HOSTS:PERCENT/P50[,P99]")]
    steal: Vec<Slices>,
    /// All hosts share so many cores [default: each has its own]
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    cores: Option<u32>,
    /// Charge nothing for wake-ups, acknowledgements, handshakes and news
    #[arg(long, conflicts_with = "cores")]
    no_overheads: bool,
    /// Begin with links between all hosts, as daemons make them ahead
    #[arg(long, conflicts_with = "no_overheads")]
    linked: bool,
    /// How many seconds to go on at most, after the last transaction was due
    #[arg(long, default_value_t = 10)]
    drain: u64,
    /// Show what the hosts counted, for each transaction
    #[arg(long)]
    counters: bool,
}

/// The transactions that were due in some time, and the tries that ended in it.
#[derive(Default)]
struct Row {
    commits: usize,
    aborts: [usize; REASONS.len()],
    lost: usize,
    /// In microseconds, of those that committed; and of those among them that touch no failed host.
    latencies: Vec<u64>,
    bystanders: Vec<u64>,
}

pub fn run(mut args: Args) -> anyhow::Result<ExitCode> {
    args.workload.counters = args.bumps;
    let mut trace = match &args.trace {
        Some(path) => Trace::read(BufReader::new(File::open(path)?))?,
        None => args.workload.trace().collect(),
    };
    let seconds = trace.transactions.last().map_or(0.0, |it| it.at_us as f64 / 1e6);
    for slices in &args.steal {
        let unknown = slices.hosts().iter().find(|&&host| host >= trace.header.hosts.into());
        anyhow::ensure!(unknown.is_none(), "--steal names a host that the trace does not have");
        trace.faults.extend(slices.pauses(seconds).map(Into::into));
    }
    let ms = |ms: f64| Duration::try_from_secs_f64(ms / 1000.0);
    let overheads = Overheads::measured(args.cores).with_news();
    let overheads = if args.linked { overheads.linked() } else { overheads };
    let conditions = Conditions {
        replicas: args.replicas.unwrap_or(replicas_default(trace.header.hosts.into())),
        never_rolled_back: args.never_rolled_back,
        round_trip: ms(args.round_trip_ms)?,
        tail: ms(args.tail_ms)?,
        packets_per_second: args.packets,
        fsync: ms(args.fsync_ms)?,
        cpu: ms(args.cpu_us / 1000.0)?,
        slow_cpu: ms(args.slow_cpu_us / 1000.0)?,
        overheads: (!args.no_overheads).then_some(overheads),
        drain: Duration::from_secs(args.drain),
    };
    let (stories, counters) = play(&trace, conditions, args.workload.seed);
    println!(
        "        tries that ended in it:                                due in it, ms until the commit:"
    );
    println!(
        "second  commits conflict overload deadlock  failure  timeout    never     p50     p99  bystanders"
    );
    for (second, row) in rows(&trace, &stories, 1_000_000).into_iter().enumerate() {
        row.print(&second.to_string());
    }
    rows(&trace, &stories, u64::MAX).into_iter().for_each(|row| row.print("all"));
    let slowest = stories.iter().map(|story| story.slowest_decision).max().unwrap_or_default();
    println!("the slowest decision took {} ms", slowest.as_millis());
    print_contention(&trace, &stories);
    print_waits_and_cycles(&trace, &stories);
    for (name, count) in counters.into_iter().filter(|&(_, count)| args.counters && count > 0) {
        println!("{name:<32} {:>9.3}", count as f64 / stories.len() as f64);
    }
    Ok(ExitCode::SUCCESS)
}

/// What the busy keys cost those who do not want them, and how long a refusal takes.
fn print_contention(trace: &Trace, stories: &[Story]) {
    let mut uses = BTreeMap::<_, usize>::new();
    for op in trace.transactions.iter().flat_map(|it| ops(&it.steps)) {
        *uses.entry((op.host, op.service, &op.key)).or_default() += 1;
    }
    let cool_max = uses.values().max().map_or(0, |most| most / COOL_DIVISOR);
    let mut latencies = Vec::new();
    for (it, story) in trace.transactions.iter().zip(stories) {
        if let Some((at_us, Ending::Done)) = story.end
            && ops(&it.steps).all(|op| uses[&(op.host, op.service, &op.key)] <= cool_max)
        {
            latencies.push(at_us - it.at_us);
        }
    }
    let (count, p99) = (latencies.len(), percentile(&mut latencies, 99));
    println!("{count} commits used only cool keys: p99 {p99} ms");
    let refusals = stories.iter().flat_map(|it| &it.refusals);
    let mut took = Vec::from_iter(refusals.map(|it| it.as_micros() as u64));
    let [p50, p99] = [50, 99].map(|percent| percentile(&mut took, percent));
    println!("a refusal took {p50} ms, or {p99} at p99");
}

/// Those of `--waits` and `--cycles`, which the table leaves out.
fn print_waits_and_cycles(trace: &Trace, stories: &[Story]) {
    let (mut waiters, mut aborted, mut cycles) = (0, 0, BTreeMap::<u64, Vec<_>>::new());
    for (transaction, story) in trace.transactions.iter().zip(stories) {
        match Part::of(transaction.id) {
            Part::Mix => {}
            Part::Convoy => (waiters, aborted) = (waiters + 1, aborted + story.aborts.len()),
            Part::Cycle(cycle) => cycles.entry(cycle).or_default().push(story),
        }
    }
    if waiters > 0 {
        println!("{aborted} of {waiters} waiters were aborted");
    }
    if !cycles.is_empty() {
        let (mut took, mut closed) = (Vec::new(), 0);
        for members in cycles.values() {
            let ring = Ring::of(members.iter().copied());
            closed += usize::from(ring != Ring::NeverClosed);
            if let Ring::BrokenAfter(us) = ring {
                took.push(us);
            }
        }
        let [p50, p99] = [50, 99].map(|percent| percentile(&mut took, percent));
        let (broken, all) = (took.len(), cycles.len());
        println!("{closed} of {all} cycles closed, and {broken} of those got a victim");
        println!("that took {p50} ms, or {p99} at p99");
    }
}

fn rows(trace: &Trace, stories: &[Story], length_us: u64) -> Vec<Row> {
    let faults = trace.faults.iter().map(|line| &line.fault);
    let faults = faults.filter(|fault| !matches!(fault.kind, FaultKind::SlowDisk { .. }));
    let failed: BTreeSet<u16> = faults.flat_map(|fault| fault.hosts.clone()).collect();
    let is_bystander = |it: &Transaction| {
        !ops(&it.steps).map(|op| op.host).chain([it.from]).any(|host| failed.contains(&host))
    };
    let mut rows = Vec::new();
    for (transaction, story) in
        trace.transactions.iter().zip(stories).filter(|(it, _)| Part::of(it.id) == Part::Mix)
    {
        for &(at_us, reason) in &story.aborts {
            if let Some(column) = REASONS.iter().position(|&it| it == reason) {
                row(&mut rows, at_us / length_us).aborts[column] += 1;
            }
        }
        let due = row(&mut rows, transaction.at_us / length_us);
        match story.end {
            Some((at_us, Ending::Done)) => {
                let latency = at_us - transaction.at_us;
                due.latencies.push(latency);
                due.bystanders.extend(is_bystander(transaction).then_some(latency));
                row(&mut rows, at_us / length_us).commits += 1;
            }
            Some((_, Ending::Unknown)) => {}
            _ => due.lost += 1,
        }
    }
    rows
}

fn row(rows: &mut Vec<Row>, index: u64) -> &mut Row {
    rows.resize_with(rows.len().max(index as usize + 1), Row::default);
    &mut rows[index as usize]
}

impl Row {
    fn print(mut self, name: &str) {
        let Self {
            commits, aborts: [conflict, overload, deadlock, failure, timeout], lost, ..
        } = self;
        let [p50, p99] = [50, 99].map(|percent| percentile(&mut self.latencies, percent));
        let bystanders = percentile(&mut self.bystanders, 99);
        println!(
            "{name:>6} {commits:>8} {conflict:>8} {overload:>8} {deadlock:>8} {failure:>8} \
             {timeout:>8} {lost:>8} {p50:>7} {p99:>7} {bystanders:>11}"
        );
    }
}

fn percentile(latencies: &mut [u64], percent: usize) -> String {
    latencies.sort_unstable();
    let us = latencies.get(latencies.len() * percent / 100);
    us.map_or("-".into(), |&us| format!("{:.1}", us as f64 / 1000.0))
}
