//! PostgreSQL as a participant: real servers, on a real cluster.

mod bounds;
mod catalog;
mod costs;
mod crashes;
mod dumps;
mod effects;
mod example;
mod failover;
mod fleet;
mod hot_row;
mod http;
mod isolation;
mod keys;
mod known_issues;
mod lost_locks;
mod mixed_trees;
mod moves;
mod outsiders;
mod overlaps;
mod pairs;
#[path = "../shared/policy.rs"]
mod policy;
mod promotions;
mod proxy;
mod queues;
mod races;
mod restore_points;
mod restored_log;
mod rivals;
mod roles;
mod sets;
mod snapshots;
mod stamps;
mod statements;
mod suspects;
#[allow(dead_code)]
#[path = "../sdk/tripwire.rs"]
mod tripwire;
mod waits;
