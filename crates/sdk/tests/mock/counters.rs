//! A handler's view of counters.

use amalgam::{
    Bytes, Result,
    store::{self, Access, Durability},
};
use amalgam_wire::Answer;

use crate::daemon::{Daemon, hears, id};

async fn handle(mut store: Access, request: Bytes) -> Result<Bytes> {
    let answer = match &request[..] {
        b"below 3" => store.add("c", 2, ..3).await?.to_string(),
        b"below 4" => store.add("c", 2, ..4).await?.to_string(),
        b"up to 4" => store.add("c", 2, ..=4).await?.to_string(),
        b"empty" => store.add("c", 2, 4..4).await?.to_string(),
        b"overflow" => store.add("c", i64::MAX, ..).await?.to_string(),
        b"name" => store.put("name", "tea").await.map(|()| String::new())?,
        b"add to name" => store.add("name", 1, ..).await?.to_string(),
        b"count name" => store.count("name").await?.to_string(),
        _ => store.count("c").await?.to_string(),
    };
    Ok(answer.into())
}

#[tokio::test]
async fn adds_keep_to_their_range_and_misuse_is_a_rejection_that_names_the_key() {
    let serve = |path| store::serve(path, "store", Durability::Recoverable, handle);
    let mut daemon = Daemon::start(serve).await;
    daemon.attach().await;
    let no_counter = "name: its value is not a whole number of 64 bits, in decimal";
    let reply = |text: &'static str| Answer::Reply(text.into());
    for (call, (request, answer)) in (1..).zip([
        ("below 3", reply("true")),
        ("below 4", reply("false")),
        ("up to 4", reply("true")),
        ("empty", Answer::Rejected("the bounds of an add leave no number between them".into())),
        (
            "overflow",
            Answer::Rejected("cannot add to c: the result would not fit in 64 bits".into()),
        ),
        ("name", reply("")),
        ("add to name", Answer::Rejected(format!("cannot add to {no_counter}"))),
        ("count name", Answer::Rejected(format!("cannot count {no_counter}"))),
        ("count", reply("4")),
    ]) {
        daemon.invoke(call, id(1), request).await;
        assert_eq!(hears!(daemon, Reply).result.answer, Some(answer), "{request}");
    }
}
