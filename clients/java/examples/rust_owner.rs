//! What `tests/Bench.java` compares the Java owner with: `rust_owner SOCKET PREFIX OWNERS SECONDS`.
//! It prints how many transactions it committed.

use std::time::{Duration, Instant};

use amalgam::Host;
use futures::future::try_join_all;

const KEYS: f64 = 1000.0;

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments: Vec<_> = std::env::args().collect();
    let [_, socket, prefix, owners, seconds] = &arguments[..] else {
        return Err("usage: rust_owner SOCKET PREFIX OWNERS SECONDS".into());
    };
    let host = Host::connect(socket).await?;
    let end = Instant::now() + Duration::from_secs(seconds.parse()?);
    let own = async |_| {
        let mut commits = 0;
        while Instant::now() < end {
            let draw = f64::from(getrandom::u32().unwrap_or(0)) / 2f64.powi(32);
            let request = &format!("add {prefix}{} 1", (draw * draw * KEYS) as u32);
            host.transact(|mut txn| async move {
                txn.call(1, "inventory", request.clone()).await?;
                txn.call(2, "inventory", request.clone()).await
            })
            .await?;
            commits += 1;
        }
        amalgam::Result::<u64>::Ok(commits)
    };
    let commits = try_join_all((0..owners.parse::<u32>()?).map(own)).await?;
    println!("{}", commits.iter().sum::<u64>());
    Ok(())
}
