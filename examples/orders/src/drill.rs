//! Starts everything, kills at random while customers order, and checks the books.

use std::{
    path::PathBuf,
    thread,
    time::{Duration, Instant},
};

use amalgam::{Host, HostId};
use amalgam_lab::{
    cluster::{LocalCluster, Spec},
    faults::Fault,
    postgres::{Instances, Setup},
};
use anyhow::{Result, ensure};
use futures::future::try_join_all;
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::SliceRandom};
use tokio::{runtime::Builder, time::sleep};

use crate::{
    books::{self, ACCOUNTS, SKUS, Totals},
    shops::{self, Answer, Order, Shops},
};

/// Only ends a run that has gone wrong.
const LIMIT: Duration = Duration::from_secs(30);
/// For the reads that check on the books while processes die.
const CHECK_PATIENCE: Duration = Duration::from_millis(300);

/// What to run.
pub struct Drill {
    /// The `amalgam` binary.
    pub binary: PathBuf,
    /// One that has the packages of the shop and of billing. Without it they are installed.
    pub python: Option<PathBuf>,
    /// Runs [`crate::billing`] in place of `billing.py` and `amalgam postgres`.
    pub billing_in_rust: bool,
    /// How many hosts.
    pub hosts: u32,
    /// How long orders and kills go on.
    pub span: Duration,
    /// How many orders are under way at once.
    pub customers: u64,
    /// Chooses the orders and the kills.
    pub seed: u64,
}

#[derive(Clone, Copy, Debug)]
enum Target {
    Daemon,
    Inventory,
    Billing,
    Proxy,
    Shop,
    Postgres,
    Everything,
}

/// All that runs.
struct Company {
    shops: Shops,
    cluster: LocalCluster,
    databases: Instances,
    owners: Vec<Host>,
}

impl Drill {
    /// Tells the story on standard output. Fails if any check does.
    pub fn run(&self) -> Result<()> {
        let runtime = Builder::new_current_thread().enable_all().build()?;
        let directory = tempfile::tempdir()?;
        println!("Starting {} hosts, each with a shop, an inventory and billing.", self.hosts);
        let company = &runtime.block_on(self.start(directory.path().join("cluster")))?;
        let end = Instant::now() + self.span;
        let (answers, audits) = thread::scope(|scope| {
            let saboteur = scope.spawn(|| self.sabotage(company, end));
            let customers = try_join_all((0..self.customers).map(|it| self.buy(company, it, end)));
            let done = runtime.block_on(async { tokio::try_join!(customers, audit(company, end)) });
            saboteur.join().expect("it does not panic").and(done)
        })?;
        runtime.block_on(close_books(company, &answers.concat(), audits))
    }

    async fn start(&self, directory: PathBuf) -> Result<Company> {
        let python = self.python.clone().map_or_else(shops::install, Ok)?;
        let databases = Instances::start(Setup::new(self.hosts as usize))?;
        try_join_all(databases.configs()?.iter().map(books::open_accounts)).await?;
        let addresses = (0..self.hosts as usize).map(|host| databases.address(host));
        let spec = Spec::new(&self.binary, directory, self.hosts)
            .service("inventory", ["freight", "inventory"]);
        let billing = |program: &str| {
            let options =
                [format!("--program={program}"), format!("--python={}", python.display())];
            ["orders-billing".to_owned()].into_iter().chain(options).chain(addresses.clone())
        };
        let spec = match self.billing_in_rust {
            true => spec.service("billing", billing("rust")),
            false => spec.service("billing", billing("python")).service("books", billing("proxy")),
        };
        let cluster = LocalCluster::start(spec)?;
        let connect = |host| Host::connect(cluster.socket(host));
        let owners = try_join_all((0..self.hosts).map(connect)).await?;
        books::stock_warehouses(&owners[0]).await?;
        Ok(Company { shops: Shops::start(&python, &cluster).await?, cluster, databases, owners })
    }

    /// One customer, who looks for the invoice the moment that an order is confirmed.
    async fn buy(&self, company: &Company, who: u64, end: Instant) -> Result<Vec<(u64, Answer)>> {
        let mut random = SmallRng::seed_from_u64(self.seed ^ ((who + 1) << 32));
        let mut answers = Vec::new();
        while Instant::now() < end {
            let [shop, warehouse, bank] = [(); 3].map(|()| random.random_range(0..self.hosts));
            let is_broke = random.random_ratio(1, 20);
            let account = if is_broke { ACCOUNTS } else { random.random_range(0..ACCOUNTS) };
            let order = Order {
                id: answers.len() as u64 * self.customers + who,
                customer: format!("c{account}"),
                sku: SKUS[random.random_range(0..SKUS.len())],
                crates: random.random_range(1..=5),
                warehouse,
                bank,
                pay_first: random.random(),
            };
            let Some(answer) = company.shops.place(shop, &order).await else {
                sleep(Duration::from_millis(10)).await;
                continue;
            };
            let reader = company.owners[bank as usize].with_patience(CHECK_PATIENCE);
            if answer == Answer::Confirmed
                && let Ok(count) = books::invoices(&reader, &order).await
            {
                ensure!(count == 1, "order {} was confirmed, and has {count} invoices", order.id);
            }
            answers.push((order.id, answer));
        }
        Ok(answers)
    }

    /// Deals out the targets like cards, so that even a short run has every kind.
    fn sabotage(&self, company: &Company, end: Instant) -> Result<()> {
        use Target::*;
        let mut random = SmallRng::seed_from_u64(self.seed);
        let mut deck = vec![Daemon, Inventory, Billing, Shop, Postgres, Everything];
        deck.extend((!self.billing_in_rust).then_some(Proxy));
        while Instant::now() < end {
            deck.shuffle(&mut random);
            for &target in &deck {
                thread::sleep(Duration::from_millis(random.random_range(100..600)));
                let host = random.random_range(0..self.hosts);
                let outage = Duration::from_millis(random.random_range(0..400));
                println!("  kill -9 on host {host}: {target:?}, for {outage:?}");
                company.strike(target, host, outage)?;
            }
        }
        Ok(())
    }
}

impl Company {
    fn strike(&self, target: Target, host: HostId, outage: Duration) -> Result<()> {
        let (fault, shop, database) = match target {
            Target::Daemon => (Some(Fault::KillManager), false, false),
            Target::Inventory => (Some(Fault::KillService(0)), false, false),
            Target::Billing => (Some(Fault::KillService(1)), false, false),
            Target::Proxy => (Some(Fault::KillService(2)), false, false),
            Target::Shop => (None, true, false),
            Target::Postgres => (None, false, true),
            Target::Everything => (Some(Fault::Kill), true, true),
        };
        let applied = fault.map(|fault| self.cluster.apply(fault, &[host])).transpose()?;
        if database {
            self.databases.kill(host as usize);
        }
        shop.then(|| self.shops.kill(host)).transpose()?;
        thread::sleep(outage);
        applied.map(|applied| self.cluster.heal(applied)).transpose()?;
        shop.then(|| self.shops.revive(host)).transpose()?;
        self.databases.revive(host as usize)
    }
}

/// Checks the totals again and again, and says how often they could be read.
async fn audit(company: &Company, end: Instant) -> Result<u32> {
    let mut audits = 0;
    for owner in company.owners.iter().cycle().take_while(|_| Instant::now() < end) {
        sleep(CHECK_PATIENCE).await;
        if let Ok(totals) = Totals::read(&owner.with_patience(CHECK_PATIENCE)).await {
            totals.check()?;
            audits += 1;
        }
    }
    Ok(audits)
}

async fn close_books(company: &Company, answers: &[(u64, Answer)], audits: u32) -> Result<()> {
    let Company { cluster, databases, owners, .. } = company;
    cluster.wait_ready(LIMIT)?;
    let totals = Totals::read(&owners[0]).await?;
    totals.check()?;
    let (banks, deadline) = (databases.configs()?, Instant::now() + LIMIT);
    books::check_invoices(&banks, answers).await?;
    while let left @ 1.. = books::count_prepared(&banks).await? {
        ensure!(Instant::now() < deadline, "{left} transactions are still prepared");
        sleep(Duration::from_millis(50)).await;
    }
    cluster.check()?;

    let count = |wanted| answers.iter().filter(|(_, answer)| *answer == wanted).count();
    let [confirmed, refused, unknown] =
        [Answer::Confirmed, Answer::Refused, Answer::Unknown].map(count);
    ensure!(confirmed > 0, "no order went through");
    println!("{confirmed} orders were confirmed, and each is billed once.");
    println!("{refused} were refused, and none of them is billed.");
    println!("{unknown} got no answer, and none of them is billed twice.");
    println!("The books balance: {} crates shipped, invoiced and paid for.", totals.shipped);
    println!("They did in all {audits} audits during the kills, too.");
    println!("No prepared transaction is left.");
    Ok(())
}
