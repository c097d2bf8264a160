//! Sales over HTTP and gRPC, through a load balancer that cannot be trusted, while daemons and
//! services are killed.

use std::{
    cell::Cell,
    sync::{Arc, Mutex},
    time::Duration,
};

use amalgam::Caller;
use amalgam_lab::faults::Fault;
use axum::http::StatusCode;
use futures::future::join_all;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use tonic::transport::Channel;

use super::{
    Site, balance, grpc,
    http::{bad_gateway, send, through},
    web::{self, client, failure, post},
};
use crate::fleet::{ALL, Fleet, eventually};

const STOCK: u64 = 1_000_000;
const FAULTS: u32 = 12;

#[tokio::test]
async fn the_books_balance_whatever_becomes_of_requests_services_and_daemons() {
    let fleet = &Fleet::start(&["inventory"]).await;
    fleet.call(3, "inventory", &format!("add tea {STOCK}")).await;
    let (mut one, mut other) = (Site::accounts(fleet, 1).await, Site::accounts(fleet, 2).await);
    let (mut shop, mut tills) = (Site::shop(fleet, 1).await, Site::new(fleet, 3));
    tills.run(grpc::serve_tills);
    let channel = &Channel::from_shared(tills.url.clone()).unwrap().connect_lazy();
    let (sell, acme) = (&shop.at("sell/tea"), &other.at("acme"));

    let (backends, dice) = ([one.at("fees"), other.at("fees")], SmallRng::seed_from_u64(1));
    let dice = Arc::new(Mutex::new(dice));
    let balancer = move |token: String| {
        let (backends, roll) = (backends.clone(), dice.lock().unwrap().random_range(0..16));
        async move {
            let (first, second) = (&backends[roll % 2], &backends[1 - roll % 2]);
            match roll / 2 {
                0 => send(first, &token).await.and(bad_gateway()),
                1 => send(first, &token).await.and(send(second, &token).await),
                2 => tokio::join!(send(first, &token), send(second, &token)).0,
                3 => {
                    let first = first.clone();
                    tokio::spawn(async move { send(&first, &token).await.is_ok() });
                    bad_gateway()
                }
                _ => send(first, &token).await,
            }
        }
    };
    let (client, balancer) = (&client(), &balancer);
    let sale = |mut txn: Caller| async move {
        // A second try within the transaction is safe whenever the first has not aborted it.
        let mut status = through(&txn, balancer.clone()).await?;
        if status != StatusCode::OK {
            status = through(&txn, balancer.clone()).await?;
        }
        if status != StatusCode::OK {
            return Err(failure(status.to_string()));
        }
        let mut beside = txn.clone();
        tokio::try_join!(post(client, &mut txn, sell, acme), grpc::pay(channel, &mut beside, 1))
    };

    let (sold, is_over) = (&Cell::new(0), &Cell::new(false));
    let owner = |birth: u32| async move {
        while !is_over.get() {
            fleet.hosts[birth as usize].transact(sale).await.unwrap();
            sold.set(sold.get() + 1);
        }
    };
    let nemesis = async {
        for fault in 0..FAULTS {
            let before = sold.get();
            eventually(async || sold.get() >= before + 5).await;
            tokio::time::sleep(Duration::from_micros(u64::from(fault) * 300)).await;
            match fault % 8 {
                1 => one.run(web::serve_accounts),
                3 => shop.run(web::serve_shop),
                5 => other.run(web::serve_accounts),
                7 => tills.run(grpc::serve_tills),
                _ => fleet.bounce(Fault::KillManager, &[fault / 2 % 4]),
            }
        }
        is_over.set(true);
    };
    tokio::join!(join_all(ALL.map(owner)), nemesis);

    let fees = balance(fleet, 1, "fees").await + balance(fleet, 2, "fees").await;
    let books = [fees, balance(fleet, 2, "acme").await, balance(fleet, 3, "till").await];
    assert_eq!(books, [sold.get(); 3]);
    assert_eq!(fleet.call(3, "inventory", "count tea").await, (STOCK - sold.get()).to_string());
    fleet.settle().await;
}
