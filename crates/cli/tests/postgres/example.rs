//! `amalgam orders`, which also runs the code of the guide.

use std::process::Command;

use tokio::sync::Mutex;

use crate::fleet::BINARY;

/// Held by a test that installs the example's Python packages, for as long as it uses them.
pub static PYTHON: Mutex<()> = Mutex::const_new(());

#[test]
fn the_books_balance_under_random_kills() {
    run_orders(&[]);
}

#[test]
fn the_books_balance_under_random_kills_with_billing_in_rust() {
    run_orders(&["--billing-in-rust"]);
}

fn run_orders(options: &[&str]) {
    let _python = PYTHON.blocking_lock();
    let output =
        Command::new(BINARY).args(["orders", "--seconds", "10"]).args(options).output().unwrap();
    let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    assert!(output.status.success() && said.contains("The books balance"), "{said}");
}

#[test]
fn the_guide_shows_the_code_that_runs() {
    let billing = include_str!("../../../../examples/orders/src/billing.rs");
    let blocks = include_str!("../../../../docs/postgres.md").split("```rust\n").skip(1);
    let shown: Vec<_> = blocks.filter_map(|block| block.split("```").next()).collect();
    assert!(!shown.is_empty());
    shown.iter().for_each(|code| assert!(billing.contains(code), "billing.rs lacks:\n{code}"));
}
