//! The cell service's side.

use std::{convert::Infallible, path::Path, time::SystemTime};

use amalgam::{
    Error, Reason, Result,
    store::{self, Access as Store, Options},
};
use amalgam_wire::Abort;
use bytes::Bytes;
use futures::FutureExt;
use prost::Message;

use super::{Access, CELL_BYTES, REFUSAL, Request, Wish, decode_cell, encode_cell};
use crate::{
    history::{AttemptId, Cell},
    trace::Step,
};

/// A larger payload goes on under further keys, since the store limits the size of an entry.
const PIECE_BYTES: usize = store::ENTRY_BYTES_MAX / 2;

/// Runs the cell service with this index.
pub async fn serve(socket: &Path, index: u16, options: Options) -> Result<Infallible> {
    store::serve(socket, &super::service_name(index), options, answer).await
}

async fn answer(mut store: Store, request: Bytes) -> Result<Bytes> {
    let mut reply = Vec::new();
    match Request::decode(request).map_err(Error::veto)?.wish {
        Some(Wish::Access(access)) => {
            let attempt = AttemptId { id: access.id, try_index: access.try_index };
            let saw = match (access.delta, access.floor) {
                (Some(delta), Some(floor)) => {
                    if !store.add(&access.key, delta, floor..).await? {
                        if access.is_planned {
                            return Err(super::below_minimum());
                        }
                        encode_cell(REFUSAL, &mut reply);
                        return Ok(reply.into());
                    }
                    Cell::default()
                }
                (Some(delta), None) => add(&mut store, &access, attempt, delta).await?,
                (None, _) => cell(store.get(&access.key).await?)?,
            };
            encode_cell(saw, &mut reply);
            for saw in run_nested(&mut store, attempt, &access.then).await? {
                encode_cell(saw, &mut reply);
            }
        }
        Some(Wish::ReadMany(wanted)) => {
            for key in wanted.keys {
                encode_cell(cell(store.get(key).await?)?, &mut reply);
            }
        }
        Some(Wish::Time(())) => {
            let now = SystemTime::UNIX_EPOCH.elapsed().map_err(Error::veto)?;
            reply.extend((now.as_micros() as u64).to_le_bytes());
        }
        None => return Err(Error::veto("an empty request")),
    }
    Ok(reply.into())
}

async fn add(store: &mut Store, access: &Access, writer: AttemptId, delta: i64) -> Result<Cell> {
    let (key, payload_bytes) = (&access.key, access.payload_bytes as usize);
    let saw = loop {
        let saw = cell(store.get_for_update(key).await?)?;
        let bytes = CELL_BYTES + payload_bytes.min(PIECE_BYTES);
        let mut value = Vec::with_capacity(bytes);
        encode_cell(
            Cell { writer: Some(writer), value: saw.value.wrapping_add(delta) },
            &mut value,
        );
        value.resize(bytes, b'.');
        // After bulk writes a put waits for the log, and a parallel add of the same transaction could
        // slip in. Then do the waiting with a write that changes nothing, and read again.
        match store.put(key, value).now_or_never() {
            Some(written) => break written.map(|()| saw)?,
            None => store.delete(piece_key(key, 0)).await?,
        }
    };
    for start in (0..payload_bytes).step_by(PIECE_BYTES).skip(1) {
        let piece = vec![b'.'; PIECE_BYTES.min(payload_bytes - start)];
        store.put(piece_key(key, start), piece).await?;
    }
    Ok(saw)
}

/// No cell has such a key, since 0xff is not UTF-8.
fn piece_key(key: &[u8], start: usize) -> Vec<u8> {
    [key, &[0xff], &start.to_be_bytes()].concat()
}

async fn run_nested(store: &mut Store, attempt: AttemptId, then: &[u8]) -> Result<Vec<Cell>> {
    if then.is_empty() {
        return Ok(Vec::new());
    }
    let steps: Vec<Step> = serde_json::from_slice(then).map_err(Error::veto)?;
    let store = &*store;
    let perform = |op| async move {
        let seen = super::access(store, attempt, op).await?;
        super::refusal(op, &seen).map_or(Ok(seen), Err)
    };
    let seen = super::run_steps(&steps, &perform).await;
    seen.map_err(|error| match error {
        // Cell services turn nothing down, so the one that was called is not there.
        Error::Rejected(why) => Abort::new(Reason::Failure, why).into(),
        other => other,
    })
}

fn cell(stored: Option<Bytes>) -> Result<Cell> {
    // No cell is all digits, since a try's number has zero bytes.
    let counter =
        |text: &[u8]| Some(Cell { writer: None, value: str::from_utf8(text).ok()?.parse().ok()? });
    stored
        .map_or(Some(Cell::default()), |bytes| counter(&bytes).or_else(|| decode_cell(&bytes)))
        .ok_or_else(|| Error::veto("not a cell"))
}
