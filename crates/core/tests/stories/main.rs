//! The commit protocol, one story at a time: whole hosts joined in memory, with scripted owners and
//! servers, and a network that the story can stop at any message.

mod backfill;
mod commit;
mod cut_links;
mod early;
mod impostors;
mod leases;
mod lost_calls;
mod offers;
mod overload;
mod pressed;
mod regroup;
mod stage;
mod stalls;
mod survival;
mod views;
mod witnesses;
