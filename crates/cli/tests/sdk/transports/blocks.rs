//! A request succeeds only by the end of its `joined` block.

use amalgam::{
    Door, Error, Reason, Result,
    store::{Access, Durability},
};
use amalgam_tower::{Carry, JoinLayer, joined};
use axum::{
    Extension, Router,
    body::Body,
    extract::Path,
    http::{Request, Response},
    middleware::map_response,
    routing,
};
use tower::ServiceExt;

use super::{
    Site, balance,
    web::{self, client},
};
use crate::fleet::Fleet;

async fn transfer(Extension(txn): Extension<Access>, Path(how): Path<String>) {
    let book = async |mut txn: Access, side: &'static str| txn.put(side, 1u64.to_le_bytes()).await;
    let both = async |txn: Access| book(txn.clone(), "debit").await.and(book(txn, "credit").await);
    let debit = |txn| joined(txn, |txn| book(txn, "debit"));
    let _: Result<()> = match how.as_str() {
        "fails" => {
            joined(txn, async |txn| book(txn, "debit").await.and(Err(Error::veto("")))).await
        }
        "is-dropped" => {
            let (tell, told) = tokio::sync::oneshot::channel();
            let work = joined(txn, async |txn| {
                _ = tell.send(book(txn, "debit").await);
                std::future::pending().await
            });
            tokio::select! { result = work => result, result = told => result.unwrap() }
        }
        "has-no-block" => both(txn).await,
        "does-nothing" => Ok(()),
        "goes-on" => debit(txn.clone()).await.and(book(txn, "credit").await),
        "has-two" => debit(txn.clone()).await.and(joined(txn, |it| book(it, "credit")).await),
        _ => joined(txn, both).await,
    };
}

#[tokio::test]
async fn a_layer_inside_join_cannot_turn_half_of_the_work_into_a_success() {
    let fleet = Fleet::start(&[]).await;
    let mut site = Site::new(&fleet, 1);
    site.run(async |socket, listener| {
        let door = Door::<Access>::new();
        let all_is_well = map_response(async |_: Response<Body>| [("grpc-status", "0")]);
        let app = Router::new().route("/{how}", routing::post(transfer)).layer(all_is_well);
        tokio::select! {
            _ = door.serve(socket, "accounts", Durability::Recoverable, web::balance) => {}
            _ = axum::serve(listener, app.layer(JoinLayer::new(&door))) => {}
        }
    });
    fleet.wait_for_server(1, "accounts").await;
    let ask = async |how| {
        let txn = fleet.hosts[0].begin().await.unwrap();
        let request = Request::post(site.at(how)).body(Body::empty()).unwrap();
        _ = Carry::new(client(), txn.shared()).oneshot(request).await;
        let ended = txn.commit().await;
        (ended, [balance(&fleet, 1, "debit").await, balance(&fleet, 1, "credit").await])
    };
    for (how, why) in [
        ("fails", "had failed"),
        ("is-dropped", "before its block had ended"),
        ("has-no-block", "outside its block"),
        ("does-nothing", "without a block"),
        ("goes-on", "outside its block"),
        ("has-two", "a second block"),
    ] {
        let (ended, books) = ask(how).await;
        let error = ended.expect_err(how);
        assert_eq!((error.reason(), books), (Some(Reason::Vetoed), [0, 0]), "{how}");
        assert!([why, "`joined("].iter().all(|it| error.to_string().contains(it)), "{error}");
    }
    assert_eq!(ask("finishes").await, (Ok(()), [1, 1]));
}
