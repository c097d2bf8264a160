//! The commit protocol, one story at a time: whole hosts joined in memory, with scripted owners and
//! servers, and a network that the story can stop at any message.

mod backfill;
mod backups;
mod commit;
mod comparison;
mod contention;
mod cut_links;
mod decisions;
mod gaps;
mod handlers;
mod implicit_votes;
mod impostors;
mod log_limits;
mod lost_calls;
mod offers;
mod old_copies;
mod old_epochs;
mod old_formats;
mod outages;
mod overload;
mod proofs;
mod quitters;
mod regroup;
mod reopening;
mod restarts;
mod scene;
mod seals;
mod set_back;
mod stage;
mod stalls;
mod succession;
mod survival;
mod two_histories;
mod unproved_replies;
mod views;
mod witnesses;
