//! The service that holds a trace's cells, and how it is called. It is written on the public SDK alone.

mod service;

use std::time::Duration;

use amalgam::{Abort, Caller, Error, Plan, Reason, Result};
use bytes::{Buf, BufMut, Bytes};
use compact_str::{CompactString, format_compact};
use futures::future::{BoxFuture, try_join_all};
use prost::Message;
pub use service::serve;

use crate::{
    alarm,
    history::{AttemptId, Cell, Key},
    trace::{Op, Step},
};

const CELL_BYTES: usize = 20;

/// What a bump answers in place of a cell if it is turned down. Its nested steps are then not run.
const REFUSAL: Cell = Cell { writer: None, value: -1 };

/// The name of the service with this index. A trace's own names need be neither unique nor valid.
pub fn service_name(index: u16) -> CompactString {
    format_compact!("cells-{index}")
}

#[derive(Message)]
struct Request {
    #[prost(oneof = "Wish", tags = "1, 2, 3")]
    wish: Option<Wish>,
}

#[derive(prost::Oneof)]
enum Wish {
    /// Answered by the cell as it was, and then those of the nested operations, in written order.
    #[prost(message, tag = "1")]
    Access(Access),
    /// Answered by a cell for each key.
    #[prost(message, tag = "2")]
    ReadMany(Keys),
    /// Answered by the machine's time of day.
    #[prost(message, tag = "3")]
    Time(()),
}

#[derive(Message)]
struct Access {
    #[prost(uint64, tag = "1")]
    id: u64,
    #[prost(uint32, tag = "2")]
    try_index: u32,
    #[prost(bytes = "bytes", tag = "3")]
    key: Bytes,
    #[prost(sint64, optional, tag = "4")]
    delta: Option<i64>,
    #[prost(uint32, tag = "5")]
    payload_bytes: u32,
    /// Steps as a trace writes them, or nothing.
    #[prost(bytes = "bytes", tag = "6")]
    then: Bytes,
    /// Makes the delta a bump.
    #[prost(sint64, optional, tag = "7")]
    floor: Option<i64>,
    /// Its caller will not look at the reply in time, so a bump that is turned down aborts the transaction.
    #[prost(bool, tag = "8")]
    is_planned: bool,
}

#[derive(Message)]
struct Keys {
    #[prost(bytes = "bytes", repeated, tag = "1")]
    keys: Vec<Bytes>,
}

/// Has `op` run for `attempt`. Returns what it saw, and then what its nested operations saw.
pub(crate) async fn access(caller: &Caller, attempt: AttemptId, op: &Op) -> Result<Vec<Cell>> {
    ask(caller, op.host, op.service, wish_for(attempt, op, false)?).await.map(decode_cells)
}

/// A plan that has `ops` run for `attempt`. Each reply [decodes](decode_cells) to what [`access`] returns.
pub(crate) fn plan(attempt: AttemptId, ops: &[&Op]) -> Result<Plan> {
    let mut plan = Plan::new();
    for op in ops {
        let request = Request { wish: Some(wish_for(attempt, op, true)?) }.encode_to_vec();
        plan.call(op.host.into(), &service_name(op.service), request);
    }
    Ok(plan)
}

fn wish_for(attempt: AttemptId, op: &Op, is_planned: bool) -> Result<Wish> {
    let then = match op.then.is_empty() {
        true => Bytes::new(),
        false => serde_json::to_vec(&op.then).map_err(Error::veto)?.into(),
    };
    let AttemptId { id, try_index } = attempt;
    let key = Bytes::copy_from_slice(op.key.as_bytes());
    let floor = op.is_bump.then(|| op.min.unwrap_or(i64::MIN));
    let (delta, payload_bytes) = (op.delta, op.bytes);
    Ok(Wish::Access(Access { id, try_index, key, delta, payload_bytes, then, floor, is_planned }))
}

/// The abort that ends a transaction, if this answer says that its bump was turned down.
pub(crate) fn refusal(op: &Op, seen: &[Cell]) -> Option<Error> {
    (op.is_bump && seen.first() == Some(&REFUSAL)).then(below_minimum)
}

fn below_minimum() -> Error {
    Abort::new(Reason::Requested, "a counter would fall below its minimum").into()
}

/// Reads many cells of one service in one call, under shared locks.
pub(crate) async fn read_many(
    caller: &Caller,
    host: u16,
    service: u16,
    keys: &[Key],
) -> Result<Vec<Cell>> {
    let keys = keys.iter().map(|key| Bytes::copy_from_slice(key.as_bytes())).collect();
    ask(caller, host, service, Wish::ReadMany(Keys { keys })).await.map(decode_cells)
}

/// The time since 1970 on `host`'s machine.
pub(crate) async fn time_of_day(caller: &Caller, host: u16) -> Result<Duration> {
    let mut reply = ask(caller, host, 0, Wish::Time(())).await?;
    reply.try_get_u64_le().map(Duration::from_micros).map_err(Error::veto)
}

async fn ask(caller: &Caller, host: u16, service: u16, wish: Wish) -> Result<Bytes> {
    let request = Request { wish: Some(wish) }.encode_to_vec();
    caller.shared().call(host.into(), &service_name(service), request).await
}

/// Runs `steps`, for an owner or a service alike, with `perform` for each read and add. Returns what
/// those return, in written order.
pub(crate) fn run_steps<'a, F>(
    steps: &'a [Step],
    perform: &'a (impl Fn(&'a Op) -> F + Sync),
) -> BoxFuture<'a, Result<Vec<Cell>>>
where
    F: Future<Output = Result<Vec<Cell>>> + Send + 'a,
{
    Box::pin(async move {
        let mut seen = Vec::new();
        for step in steps {
            match step {
                Step::Op(op) => seen.extend(perform(op).await?),
                Step::Sleep { us } => alarm::sleep(Duration::from_micros(*us)).await,
                Step::All(steps) => {
                    let each = steps.chunks(1).map(|step| run_steps(step, perform));
                    seen.extend(try_join_all(each).await?.into_iter().flatten());
                }
            }
        }
        Ok(seen)
    })
}

/// The writer's try counts from 1 here, so that 0 can stand for no writer.
fn encode_cell(cell: Cell, buffer: &mut Vec<u8>) {
    buffer.put_u64_le(cell.writer.map_or(0, |writer| writer.id));
    buffer.put_u32_le(cell.writer.map_or(0, |writer| writer.try_index.saturating_add(1)));
    buffer.put_i64_le(cell.value);
}

fn decode_cell(mut bytes: &[u8]) -> Option<Cell> {
    let id = bytes.try_get_u64_le().ok()?;
    let try_index = bytes.try_get_u32_le().ok()?.checked_sub(1);
    let writer = try_index.map(|try_index| AttemptId { id, try_index });
    Some(Cell { writer, value: bytes.try_get_i64_le().ok()? })
}

pub(crate) fn decode_cells(reply: Bytes) -> Vec<Cell> {
    reply.chunks(CELL_BYTES).filter_map(decode_cell).collect()
}
