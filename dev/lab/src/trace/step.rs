//! The steps of a transaction.

use std::borrow::Cow;

use serde::{Deserialize, Serialize, Serializer};

use super::{check_host, check_service};
use crate::history::{Header, Key, OpKind};

const KEY_BYTES_MAX: usize = 64 << 10;
const PAYLOAD_BYTES_MAX: u32 = 64 << 20;

/// One thing that an owner, or a service on its behalf, does.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(try_from = "Fields")]
pub enum Step {
    /// A read, an add or a bump.
    Op(Op),
    /// These steps at once.
    All(Vec<Step>),
    /// Think time, with locks held.
    Sleep {
        /// For how long.
        us: u64,
    },
}

/// A read of one cell, or an add to it, or a bump.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Op {
    /// The cell's host.
    pub host: u16,
    /// The cell's service.
    pub service: u16,
    /// The cell's key.
    pub key: Key,
    /// What to add, under an exclusive lock. Without it this is a read, under a shared one.
    pub delta: Option<i64>,
    /// The delta goes to a counter, beside those of others, and nothing is returned.
    pub is_bump: bool,
    /// A bump is turned down if the counter would end up below this.
    pub min: Option<i64>,
    /// The payload that an add stores too.
    pub bytes: u32,
    /// What the service runs for the transaction before it replies.
    pub then: Vec<Step>,
}

impl Op {
    /// What a history calls it.
    pub fn kind(&self) -> OpKind {
        match self.delta {
            None => OpKind::Read,
            Some(_) if self.is_bump => OpKind::Bump,
            Some(_) => OpKind::Add,
        }
    }

    pub(super) fn check(&self, header: &Header) -> Result<(), String> {
        if self.key.len() > KEY_BYTES_MAX {
            return Err(format!("a key may have {KEY_BYTES_MAX} bytes at most"));
        }
        if self.bytes > PAYLOAD_BYTES_MAX {
            return Err(format!("a payload may have {PAYLOAD_BYTES_MAX} bytes at most"));
        }
        check_host(header, self.host).and(check_service(header, self.service))?;
        match header.candidates(self.host, self.service).start {
            first if first == self.host => Ok(()),
            first => {
                Err(format!("host {} is a standby of this service; name host {first}", self.host))
            }
        }
    }
}

/// The sum of all sleeps in `steps`, nested ones too.
pub fn sleep_us(steps: &[Step]) -> u64 {
    let of_step = |step: &Step| match step {
        Step::Op(op) => sleep_us(&op.then),
        Step::All(steps) => sleep_us(steps),
        Step::Sleep { us } => *us,
    };
    steps.iter().map(of_step).fold(0, u64::saturating_add)
}

/// Every read and add in `steps`, nested ones too, in the order in which they are written.
pub fn ops(steps: &[Step]) -> impl Iterator<Item = &Op> {
    let (mut current, mut suspended) = (steps.iter(), Vec::new());
    std::iter::from_fn(move || {
        loop {
            let (op, inner) = match current.next() {
                Some(Step::Op(op)) => (Some(op), &op.then),
                Some(Step::All(steps)) => (None, steps),
                Some(Step::Sleep { .. }) => continue,
                None => {
                    current = suspended.pop()?;
                    continue;
                }
            };
            if !inner.is_empty() {
                suspended.push(std::mem::replace(&mut current, inner.iter()));
            }
            if op.is_some() {
                return op;
            }
        }
    })
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Verb {
    #[default]
    Read,
    Add,
    Bump,
    All,
    Sleep,
}

/// A step as JSON has it. Serde's own tagged enums would first copy each step into a tree of values.
#[derive(Default, Serialize, Deserialize)]
struct Fields<'a> {
    op: Verb,
    #[serde(skip_serializing_if = "Option::is_none")]
    host: Option<u16>,
    #[serde(skip_serializing_if = "Option::is_none")]
    service: Option<u16>,
    #[serde(skip_serializing_if = "Option::is_none")]
    key: Option<Key>,
    #[serde(skip_serializing_if = "Option::is_none")]
    delta: Option<i64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    bytes: Option<u32>,
    #[serde(skip_serializing_if = "Option::is_none")]
    min: Option<i64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    then: Option<Cow<'a, [Step]>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    steps: Option<Cow<'a, [Step]>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    us: Option<u64>,
}

impl TryFrom<Fields<'_>> for Step {
    type Error = &'static str;

    fn try_from(fields: Fields<'_>) -> Result<Self, Self::Error> {
        let (delta, bytes) = match fields.op {
            Verb::All => return Ok(Self::All(fields.steps.ok_or("`all` needs `steps`")?.into())),
            Verb::Sleep => return Ok(Self::Sleep { us: fields.us.ok_or("`sleep` needs `us`")? }),
            Verb::Read => (None, 0),
            Verb::Bump => (Some(fields.delta.ok_or("`bump` needs `delta`")?), 0),
            Verb::Add => {
                (Some(fields.delta.ok_or("`add` needs `delta`")?), fields.bytes.unwrap_or(0))
            }
        };
        let is_bump = matches!(fields.op, Verb::Bump);
        let (Some(host), Some(service), Some(key)) = (fields.host, fields.service, fields.key)
        else {
            return Err(match is_bump {
                true => "`bump` needs `host`, `service` and `key`",
                false => "`read` and `add` need `host`, `service` and `key`",
            });
        };
        let min = fields.min.filter(|_| is_bump);
        let then = fields.then.unwrap_or_default().into();
        Ok(Self::Op(Op { host, service, key, delta, is_bump, min, bytes, then }))
    }
}

impl Serialize for Step {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let none = Fields::default();
        let fields = match self {
            Self::All(steps) => Fields { op: Verb::All, steps: Some(steps.into()), ..none },
            Self::Sleep { us } => Fields { op: Verb::Sleep, us: Some(*us), ..none },
            Self::Op(op) => Fields {
                op: match op.kind() {
                    OpKind::Read => Verb::Read,
                    OpKind::Add => Verb::Add,
                    OpKind::Bump => Verb::Bump,
                },
                min: op.min,
                host: Some(op.host),
                service: Some(op.service),
                key: Some(op.key.clone()),
                delta: op.delta,
                bytes: (op.bytes > 0).then_some(op.bytes),
                then: (!op.then.is_empty()).then(|| (&op.then).into()),
                ..none
            },
        };
        fields.serialize(serializer)
    }
}
