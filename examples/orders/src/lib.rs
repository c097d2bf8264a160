//! One order, three kinds of service. `amalgam orders` runs it.
//!
//! `shop.py` takes an order over HTTP. In one transaction it takes crates from a warehouse, which
//! is the inventory of `examples/freight`, and has `billing.py` charge for them in PostgreSQL, through
//! `amalgam postgres`. [`billing`] is the same service in Rust, on the adapter itself.
//! Those files are the application. The rest is the [`drill`], which starts it on several
//! hosts, kills its processes at random while customers order, and checks the books.

pub mod billing;
mod books;
pub mod drill;
mod shops;

pub use shops::install;
