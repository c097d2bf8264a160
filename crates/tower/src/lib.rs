//! Middleware that carries a transaction over HTTP or gRPC, for axum, tonic, hyper and whatever else
//! is made of [`tower`] services.
//!
//! A client wrapped in [`Carry`] sends a token with each request. A server behind a [`JoinLayer`]
//! redeems it, and its handler finds the transaction among the request's extensions. It does its
//! work in a [`joined`] block.
//! `docs/transports.md` has examples, and says what each kind of failure leads to.

mod body;
mod carry;
mod hello;
mod join;
mod whole;

pub use amalgam::joined;

pub use self::{
    body::CarriedBody,
    carry::{Carry, cause},
    join::{Join, JoinLayer},
    whole::{RequestBody, STREAM_BYTES_MAX, WholeBody},
};
