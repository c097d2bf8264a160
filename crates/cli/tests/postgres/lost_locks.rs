//! PostgreSQL's locks die with it, and whoever held them must not go on as if they stood.

use std::{
    future::pending,
    path::{Path, PathBuf},
    time::Duration,
};

use amalgam::{Reason, Transaction};
use amalgam_postgres::Database;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, copy, copy_bidirectional},
    net::{UnixListener, UnixStream},
    sync::watch,
    time::{sleep, timeout},
};

use crate::fleet::{BANKS, Fleet, LIMIT, bump, eventually, get, index, sql};

const SOCKET: &str = ".s.PGSQL.1";

async fn reader_whose_database_died(fleet: &Fleet) -> Transaction {
    let reader = fleet.begin().await;
    assert_eq!(sql(&reader, 1, &format!("{} FOR SHARE", get(0))).await.unwrap(), "0");
    reader.confirm().await.unwrap();
    fleet.databases.kill(index(1));
    reader
}

/// As across a network when a machine has lost power: only a client that speaks finds out.
async fn relay_without_closing(listener: UnixListener, target: PathBuf) {
    while let Ok((mut client, _)) = listener.accept().await {
        let Ok(mut server) = UnixStream::connect(&target).await else { continue };
        tokio::spawn(async move {
            let ((mut asks, mut hears), (mut says, mut takes)) = (client.split(), server.split());
            tokio::select! {
                _ = copy(&mut asks, &mut takes) => {}
                _ = copy(&mut says, &mut hears) => drop(asks.read_u8().await),
            }
        });
    }
}

#[tokio::test]
async fn an_idle_reader_is_aborted_when_its_connection_ends() {
    let fleet = Fleet::start(2).await;
    let reader = reader_whose_database_died(&fleet).await;
    eventually(async || reader.confirm().await.is_err()).await;
    assert_eq!(reader.commit().await.unwrap_err().reason(), Some(Reason::Failure));
}

#[tokio::test]
async fn one_whose_connection_stays_silent_is_aborted_before_a_writer_gets_in() {
    let (mut fleet, relay) = (Fleet::start(2).await, tempfile::tempdir().unwrap());
    let address = fleet.databases.address(index(1));
    let target = Path::new(address.split('\'').nth(1).unwrap()).join(SOCKET);
    let listener = UnixListener::bind(relay.path().join(SOCKET)).unwrap();
    tokio::spawn(relay_without_closing(listener, target));
    fleet.stop_service(1).await;
    let address = format!("host='{}' port=1 user=clerk dbname=postgres", relay.path().display());
    let _service = fleet.serve(1, Database::new(&address).unwrap());
    assert_eq!(fleet.read(1, 0).await, 0);

    let reader = reader_whose_database_died(&fleet).await;
    fleet.databases.revive(index(1)).unwrap();
    let write_both = fleet.hosts[0].transact(|txn| async move {
        for bank in BANKS {
            sql(&txn, bank, &bump(0)).await?;
        }
        Ok(())
    });
    write_both.await.unwrap();
    assert_eq!(
        sql(&reader, 2, &get(0)).await.map_err(|it| it.reason()),
        Err(Some(Reason::Failure))
    );
}

/// An error with these words does not get through, and other connections work as usual.
async fn relay_without(words: &'static [u8], listener: UnixListener, target: PathBuf) {
    while let Ok((mut client, _)) = listener.accept().await {
        let mut server = UnixStream::connect(&target).await.unwrap();
        tokio::spawn(async move {
            let ((mut asks, mut hears), (mut says, mut takes)) = (client.split(), server.split());
            let pass_back = async {
                let mut said = Vec::new();
                while says.read_buf(&mut said).await.is_ok_and(|bytes| bytes > 0)
                    && !said.windows(words.len()).any(|it| it == words)
                {
                    _ = hears.write_all(&std::mem::take(&mut said)).await;
                }
                pending::<()>().await;
            };
            tokio::select! { _ = copy(&mut asks, &mut takes) => {}, () = pass_back => {} }
        });
    }
}

/// PostgreSQL ends the reader's session alone, and the writer has a connection already.
#[tokio::test]
async fn so_is_one_whose_session_was_ended_without_its_hearing() {
    let (mut fleet, relay) = (Fleet::start(2).await, tempfile::tempdir().unwrap());
    let address = fleet.databases.address(index(1));
    let target = Path::new(address.split('\'').nth(1).unwrap()).join(SOCKET);
    let listener = UnixListener::bind(relay.path().join(SOCKET)).unwrap();
    tokio::spawn(relay_without(b"FATAL", listener, target));
    fleet.stop_service(1).await;
    let address = format!("host='{}' port=1 user=clerk dbname=postgres", relay.path().display());
    let _service = fleet.serve(1, Database::new(&address).unwrap());
    assert_eq!(fleet.read(1, 0).await, 0);

    let (reader, writer) = (fleet.begin().await, fleet.begin().await);
    sql(&writer, 1, "SELECT 1").await.unwrap();
    let pid = sql(&reader, 1, &format!("{}\nSELECT pg_backend_pid()::text", get(0))).await.unwrap();
    let end = format!("SELECT pg_terminate_backend({pid}, 60000)");
    fleet.bypass(1).await.batch_execute(&end).await.unwrap();
    for bank in BANKS {
        sql(&writer, bank, &bump(0)).await.unwrap();
    }
    writer.commit().await.unwrap();
    assert_eq!(
        sql(&reader, 2, &get(0)).await.map_err(|it| it.reason()),
        Err(Some(Reason::Failure))
    );
}

/// An error in a savepoint would free the locks that were taken in it, and leave the transaction running.
#[tokio::test]
async fn so_is_one_whose_statement_failed_after_a_savepoint_of_its_own() {
    let (mut fleet, relay) = (Fleet::start(2).await, tempfile::tempdir().unwrap());
    let address = fleet.databases.address(index(1));
    let target = Path::new(address.split('\'').nth(1).unwrap()).join(SOCKET);
    let listener = UnixListener::bind(relay.path().join(SOCKET)).unwrap();
    tokio::spawn(relay_without(b"division by zero", listener, target));
    fleet.stop_service(1).await;
    let address = format!("host='{}' port=1 user=clerk dbname=postgres", relay.path().display());
    let _service = fleet.serve(1, Database::new(&address).unwrap());
    assert_eq!(fleet.read(1, 0).await, 0);

    for (first, commits) in [("", "0"), ("unlocked ", "1")] {
        let (reader, writer) = (fleet.begin().await, fleet.begin().await);
        sql(&writer, 1, "SELECT 1").await.unwrap();
        let read = format!("{first}SAVEPOINT a\nSAVEPOINT b\n{}\n{first}RELEASE b", get(0));
        assert_eq!(sql(&reader, 1, &read).await.unwrap(), commits);
        let read_on = async {
            for bank in BANKS {
                sql(&writer, bank, &bump(0)).await.unwrap();
            }
            writer.commit().await.unwrap();
            sql(&reader, 2, &get(0)).await
        };
        let (_, read) =
            tokio::join!(timeout(LIMIT, sql(&reader, 1, "unlocked SELECT 1 / 0")), read_on);
        assert_eq!(read.map_err(|it| it.reason()), Err(Some(Reason::Failure)));
    }
}

/// While it is cut, nothing passes. A connection that its client gave up meanwhile stays open at the
/// server, as it does when a cut outlasts the client's tries to send its FIN.
async fn relay(listener: UnixListener, target: PathBuf, is_cut: watch::Receiver<bool>) {
    while let Ok((mut client, _)) = listener.accept().await {
        let (target, mut is_cut) = (target.clone(), is_cut.clone());
        tokio::spawn(async move {
            if !*is_cut.borrow() {
                let mut server = UnixStream::connect(target).await.unwrap();
                tokio::select! {
                    _ = copy_bidirectional(&mut client, &mut server) => return,
                    _ = is_cut.wait_for(|&it| it) => {}
                }
                pending::<()>().await;
            }
        });
    }
}

#[tokio::test]
async fn the_rows_of_an_abort_are_freed_when_a_cut_is_mended() {
    let (mut fleet, directory) = (Fleet::start(2).await, tempfile::tempdir().unwrap());
    let address = fleet.databases.address(index(1));
    let target = Path::new(address.split('\'').nth(1).unwrap()).join(SOCKET);
    let (cut, is_cut) = watch::channel(false);
    tokio::spawn(relay(UnixListener::bind(directory.path().join(SOCKET)).unwrap(), target, is_cut));
    fleet.stop_service(1).await;
    let address =
        format!("host='{}' port=1 user=clerk dbname=postgres", directory.path().display());
    let _service = fleet.serve(1, Database::new(&address).unwrap());
    assert_eq!(fleet.read(1, 0).await, 0);

    let txn = fleet.begin().await;
    sql(&txn, 1, &bump(0)).await.unwrap();
    cut.send_replace(true);
    txn.abort();
    // The adapter gives a statement of its own 5 s.
    sleep(Duration::from_secs(12)).await;
    cut.send_replace(false);
    assert_eq!(fleet.read(1, 1).await, 0, "the service works again");
    assert_eq!(sql(&*fleet.begin_briefly().await, 1, &bump(0)).await.map(drop), Ok(()));
}
