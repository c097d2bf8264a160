//! The replica groups alone, on a network and disks in memory.

mod backfill;
mod counting;
mod damage;
mod fuzz;
mod gate;
mod markers;
mod restart;
mod scripted;
mod sounding;
mod stories;
mod stuck_disks;
mod thin_links;
mod waits;
mod ward;
mod world;
