//! A file server. Recoverable: a file of any size appears whole or not at all.
//!
//! A file is a count under its name, and that many pieces. The store lets a large transaction into
//! the log a piece at a time, so an upload slows itself down and nobody else.

use std::{convert::Infallible, path::Path};

use amalgam::{
    Bytes, Caller, Error, HostId, Result,
    store::{self, Access, Durability},
};

use crate::text::{number, stored, word, words};

const PIECE_BYTES: usize = 64 << 10;

const USAGE: &str = "try: append NAME DATA, pieces NAME, read NAME PIECE, remove NAME";

/// Serves `append NAME DATA`, `pieces NAME`, `read NAME PIECE` and `remove NAME`.
pub async fn serve(socket: &Path) -> Result<Infallible> {
    store::serve(socket, "files", Durability::Recoverable, handle).await
}

async fn handle(mut txn: Access, request: Bytes) -> Result<Bytes> {
    let mut parts = request.splitn(3, |&byte| byte == b' ');
    let [verb, name, rest] = [(); 3].map(|()| parts.next().unwrap_or_default());
    if name.is_empty() {
        return Err(Error::rejected(USAGE));
    }
    let name = word(str::from_utf8(name).map_err(Error::rejected)?)?;
    match verb {
        b"pieces" if words(rest)?.is_empty() => {
            Ok(stored(txn.get(name).await?)?.to_string().into())
        }
        b"read" => {
            let piece = txn.get(piece_key(name, number(rest.trim_ascii())?)).await?;
            piece.ok_or_else(|| Error::rejected(format!("{name} has no such piece")))
        }
        b"append" => {
            let pieces = stored(txn.get_for_update(name).await?)?;
            txn.put(piece_key(name, pieces), rest).await?;
            txn.put(name, (pieces + 1).to_string()).await.map(|()| Bytes::new())
        }
        b"remove" if words(rest)?.is_empty() => {
            for piece in 0..stored(txn.get_for_update(name).await?)? {
                txn.delete(piece_key(name, piece)).await?;
            }
            txn.delete(name).await.map(|()| Bytes::new())
        }
        _ => Err(Error::rejected(USAGE)),
    }
}

fn piece_key(name: &str, piece: u64) -> String {
    format!("{name} {piece}")
}

/// Creates or replaces a file, whose name is one word.
pub async fn upload(txn: &mut Caller, host: HostId, name: &str, content: &[u8]) -> Result<()> {
    let name = word(name)?;
    txn.call(host, "files", format!("remove {name}")).await?;
    let append = format!("append {name} ");
    for piece in content.chunks(PIECE_BYTES) {
        txn.call(host, "files", [append.as_bytes(), piece].concat()).await?;
    }
    Ok(())
}

/// Reads a file; one that does not exist is empty.
pub async fn download(txn: &mut Caller, host: HostId, name: &str) -> Result<Vec<u8>> {
    let (name, mut content) = (word(name)?, Vec::new());
    for piece in 0..number(txn.call(host, "files", format!("pieces {name}")).await?)? {
        content.extend_from_slice(&txn.call(host, "files", format!("read {name} {piece}")).await?);
    }
    Ok(content)
}
