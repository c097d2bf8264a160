//! Both ends of a call that goes by token, over a transport that is no better than HTTP.

use std::{
    collections::BTreeMap,
    hash::{BuildHasher, BuildHasherDefault, DefaultHasher},
};

use amalgam_wire::{
    Abort, Answer, HostId, Reason, TxnId,
    local::{Invoke, Issue, Issued, Recall, Redeem, Reply, Returned},
};
use bytes::Bytes;

use super::{
    Context, Deed, ROAMING, Service,
    script::{JobId, encode},
};
use crate::{dice::ms, truth::require, world::ProcessId};

/// Added to a call's tag, it is the tag of the Issue, and the timer that gives the request up.
pub const BY_TOKEN: u64 = 1 << 62;

/// The detail of an abort that an issuer has decided on, and of which its daemon does not know yet.
pub const OTHER_RUN: &str = "a response was from a run that was rolled back";

/// What travels between processes.
#[derive(Clone, Debug)]
pub enum Post {
    Request(Order),
    /// The body is there if the response has a receipt.
    Response {
        token: String,
        body: Option<Bytes>,
    },
}

#[derive(Clone, Debug)]
pub struct Order {
    pub token: String,
    pub job: JobId,
    pub sender: ProcessId,
    pub is_forged: bool,
}

#[derive(Clone, Copy, Debug)]
pub enum Address {
    Server(HostId, Service),
    Process(ProcessId),
}

/// Makes a process's calls, in whichever way each job says.
#[derive(Default)]
pub struct Courier {
    /// By the tag of the call.
    parcels: BTreeMap<u64, Parcel>,
}

struct Parcel {
    txn: TxnId,
    job: JobId,
    token: Option<String>,
    /// Until it is sent.
    recall: Option<Recall>,
    body: Bytes,
}

impl Courier {
    pub fn call(
        &mut self,
        job: JobId,
        tag: u64,
        txn: TxnId,
        within: Option<u64>,
        cx: &mut Context,
    ) {
        match cx.jobs[job].service {
            Service::Roaming => cx.truth.call_roaming(txn, cx.workload.roaming_hosts),
            _ => cx.truth.call(txn, cx.jobs[job].host),
        }
        if !cx.jobs[job].by_token {
            let mut call = cx.jobs.call(job, tag, txn, within);
            let has_name = call.service == ROAMING && cx.workload.roaming_from.is_none();
            call.host.take_if(|_| has_name && !job.is_multiple_of(4));
            return cx.send(call);
        }
        let secret = cx.draw_secret();
        let recall = Some(Recall { txn, secret: secret.clone(), has_receipt: false });
        self.parcels.insert(tag, Parcel { txn, job, token: None, recall, body: Bytes::new() });
        cx.send(Issue {
            tag: tag + BY_TOKEN,
            returned_tag: tag,
            txn,
            secret,
            within,
            tasks: vec![],
        });
    }

    pub fn handle_issued(&mut self, Issued { tag, token }: Issued, cx: &mut Context) {
        let Some(parcel) = self.parcels.get_mut(&(tag - BY_TOKEN)) else { return };
        parcel.token = Some(token.clone());
        let to = Address::Server(cx.jobs[parcel.job].host, cx.jobs[parcel.job].service);
        let order = Order { token, job: parcel.job, sender: cx.process, is_forged: false };
        cx.deeds.push(Deed::Post(to, Post::Request(order)));
        if cx.truth.may_lose_tokens() {
            let patience = cx.dice.span(ms(4), ms(2000));
            cx.after(patience, tag);
        }
    }

    pub fn handle_response(&mut self, token: String, body: Option<Bytes>, cx: &mut Context) {
        let is_it = |parcel: &&mut Parcel| parcel.token.as_ref() == Some(&token);
        if let Some(parcel) = self.parcels.values_mut().find(is_it) {
            parcel.recall(body, cx);
        }
    }

    pub fn give_up(&mut self, timer: u64, cx: &mut Context) {
        if let Some(parcel) = self.parcels.get_mut(&(timer - BY_TOKEN)) {
            parcel.recall.iter().for_each(|recall| cx.truth.mishandle_token(recall.txn));
            parcel.recall(None, cx);
        }
    }

    /// Puts the response in the place where a call's reply would be, unless it is from another run of the handler.
    pub fn complete(&mut self, mut returned: Returned, cx: &mut Context) -> Returned {
        if let Some(parcel) = self.parcels.remove(&returned.tag)
            && let Some(Answer::Reply(reply)) = &mut returned.result.answer
        {
            if reply.is_empty() || *reply == digest(&parcel.body) {
                *reply = parcel.body;
            } else {
                cx.count("sim_responses_of_other_runs");
                cx.truth.mishandle_token(parcel.txn);
                returned.result = Abort::new(Reason::Failure, OTHER_RUN).into();
            }
        }
        returned
    }
}

impl Parcel {
    fn recall(&mut self, body: Option<Bytes>, cx: &mut Context) {
        if let Some(recall) = self.recall.take() {
            cx.send(Recall { has_receipt: body.is_some(), ..recall });
            self.body = body.unwrap_or_default();
        }
    }
}

/// Takes requests for a server.
#[derive(Default)]
pub struct Porter {
    /// By the tag of the Redeem.
    waiting: BTreeMap<u64, Order>,
    /// By the number of the call.
    admitted: BTreeMap<u64, Order>,
}

impl Porter {
    pub fn receive(&mut self, order: Order, tag: u64, cx: &mut Context) {
        cx.send(Redeem { tag, token: order.token.clone() });
        self.waiting.insert(tag, order);
    }

    /// Puts the request in the place where a call's payload would be.
    pub fn admit(&mut self, invoke: &mut Invoke, cx: &mut Context) {
        let Some(tag) = invoke.tag else { return };
        let order = self.waiting.remove(&tag).expect("one answer for each Redeem");
        require!(cx.truth, !order.is_forged, Conduct, "{order:?} was let in");
        cx.truth.redeem(&order.token, cx.host);
        invoke.payload = encode(&[order.job]);
        self.admitted.insert(invoke.call, order);
    }

    /// False if the tag is no Redeem's.
    pub fn turn_away(&mut self, tag: u64, cx: &mut Context) -> bool {
        self.waiting.remove(&tag).map(|order| order.respond(None, cx)).is_some()
    }

    /// Replies to the daemon. If the call came with a token, `body` is the response to its issuer,
    /// and the daemon gets only a digest.
    pub fn reply(&mut self, mut reply: Reply, body: Bytes, cx: &mut Context) {
        let Some(order) = self.admitted.remove(&reply.call) else { return cx.send(reply) };
        if let Some(Answer::Reply(payload)) = &mut reply.result.answer {
            *payload = digest(&body);
        }
        cx.send(reply);
        order.respond(Some(body), cx);
    }

    pub fn is_idle(&self) -> bool {
        self.waiting.is_empty()
    }
}

impl Order {
    fn respond(self, body: Option<Bytes>, cx: &mut Context) {
        let response = Post::Response { token: self.token, body };
        cx.deeds.push(Deed::Post(Address::Process(self.sender), response));
    }
}

fn digest(body: &Bytes) -> Bytes {
    BuildHasherDefault::<DefaultHasher>::default().hash_one(body).to_le_bytes().to_vec().into()
}
