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
    http::{Request, Response, StatusCode},
    middleware::{Next, map_response},
    response::IntoResponse,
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

/// Books a debit, or is rejected with the error among its response's extensions.
async fn debit(Extension(txn): Extension<Access>, Path(how): Path<String>) -> Response<Body> {
    let work = async |mut txn: Access| match how.as_str() {
        "is-rejected" => Err(Error::rejected("too little")),
        _ => txn.put("debit", 1u64.to_le_bytes()).await,
    };
    joined(txn, work).await.map_err(|it| (StatusCode::CONFLICT, Extension(it))).into_response()
}

#[tokio::test]
async fn no_layer_can_change_how_a_call_has_ended() {
    let fleet = Fleet::start(&[]).await;
    let mut site = Site::new(&fleet, 1);
    site.run(async |socket, listener| {
        // Each sets the status that the request asks for, in the header of its own name.
        let setting = |name: &'static str| {
            axum::middleware::from_fn(move |request: Request<Body>, next: Next| async move {
                let asked = request.headers().get(name).filter(|_| request.method() == "POST");
                let asked = asked.map(|it| StatusCode::from_bytes(it.as_bytes()).unwrap());
                let mut response = next.run(request).await;
                *response.status_mut() = asked.unwrap_or(response.status());
                response
            })
        };
        let door = Door::<Access>::new();
        let app = Router::new().route("/{how}", routing::post(debit)).layer(setting("inner"));
        tokio::select! {
            _ = door.serve(socket, "accounts", Durability::Recoverable, web::balance) => {}
            _ = axum::serve(listener, app.layer(JoinLayer::new(&door)).layer(setting("outer"))) => {}
        }
    });
    fleet.wait_for_server(1, "accounts").await;
    for (how, layer, status, veto, debits) in [
        ("is-rejected", "inner", 200, Some("a block that had failed"), 0),
        ("is-rejected", "outer", 303, Some("had rejected the call"), 0),
        ("works", "outer", 409, Some("had done its work"), 0),
        ("works", "outer", 503, Some("had done its work"), 0),
        ("is-rejected", "outer", 422, None, 0),
        ("works", "outer", 303, None, 1),
    ] {
        let txn = fleet.hosts[0].begin().await.unwrap();
        let request = Request::post(site.at(how)).header(layer, status).body(Body::empty());
        _ = Carry::new(client(), txn.shared()).oneshot(request.unwrap()).await;
        match (txn.commit().await, veto) {
            (Ok(()), None) => {}
            (Err(error), Some(why)) if error.reason() == Some(Reason::Vetoed) => {
                assert!(error.to_string().contains(why), "{error}");
            }
            (ended, _) => panic!("{how}, with {status} from the {layer} layer: {ended:?}"),
        }
        assert_eq!(balance(&fleet, 1, "debit").await, debits);
    }
}
