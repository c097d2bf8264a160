//! What becomes of one request. Whether it fits the transaction that it names is for the core to say.

use amalgam_core::shares::call_bytes;
use amalgam_wire::{
    Abort, NEVER_BEGUN, Outcome, Reason, TxnId,
    local::{Begin, Call, Finished, Issue, Notice, Refused, Request},
};

use super::{
    Client, Guard, Role,
    account::{Debt, Load},
    built_in::is_for_admins,
};
use crate::config::Resource;

const PLAIN: Debt = Debt::Request { call_bytes: 0, txn: None };

#[derive(Debug)]
pub enum Ruling {
    /// This notice answers it in the core's place, and the connection goes on. If it says that a checkpoint has
    /// aborted, the core must be told so.
    Refuse(Box<Notice>),
    /// A server is at a limit for the sake of its callers, so the one that needs this call is aborted.
    PushBack(Box<Call>, Abort),
    /// An Issue has two answers. Its return aborts the transaction if the issuer is a server, as above.
    Withhold { issue: Box<Issue>, why: String, aborts: bool },
    /// It has no answer, so the only way to refuse it is to close the connection.
    Expel(String),
}

impl Guard {
    /// May amend the request. The core tells whether a transaction `is_active`, and the `log_bytes` of the client's server.
    pub fn judge(
        &mut self,
        client: &mut Client,
        request: &mut Request,
        is_active: impl Fn(TxnId) -> bool,
        log_bytes: impl FnOnce() -> u64,
    ) -> Result<(), Ruling> {
        let tag = self.charge(client, request)?;
        let permitted = self.permit(client, request);
        let is_permitted = permitted.is_ok();
        let verdict = permitted.and_then(|()| match request {
            Request::Write(write) => {
                // Redo that does not fit is emptied by the core, which aborts its transaction. What is
                // left of such records may go a little over, so that a full store can still be read.
                let limit = self.limits.log_bytes();
                let fits = match write.txn {
                    Some(_) => log_bytes() <= limit.saturating_add(limit / 16),
                    None => log_bytes() + write.data.len() as u64 <= limit,
                };
                fits.then_some(()).ok_or_else(|| {
                    format!("a server may keep {limit} bytes in the log (limits.log_mib)")
                })
            }
            Request::Begin(Begin { plan: Some(plan), .. }) => (self.check_plan(client, plan))
                .and_then(|()| self.check(client, Resource::Requests))
                .and_then(|()| self.check(client, Resource::CallBytes)),
            Request::Call(call) => {
                (self.check_store_request(client, (call.host, &call.service), &mut call.payload))
                    .and_then(|()| self.check(client, Resource::Requests))
                    .and_then(|()| self.check(client, Resource::CallBytes))
            }
            Request::Issue(_) | Request::Confirm(_) | Request::AskOutcome(_) => {
                self.check(client, Resource::Requests)
            }
            Request::Redeem(_) => self.check_token(client),
            Request::AskRights(ask) => {
                ask.user = ask.user.as_ref().map(|it| self.name_user(it.uid));
                Ok(())
            }
            Request::TakeOver(_) => self.check_transactions(client, &is_active),
            // Forces too, since a server's callers can use up its requests. The core bounds them.
            _ => Ok(()),
        });
        match (verdict, &*request, tag) {
            (Ok(()), Request::Checkpoint(it), _) if !client.account.awaits_heir(it.tag) => Ok(()),
            (Ok(()), Request::Begin(Begin { plan: Some(_), .. }), Some(tag)) => (self
                .check_transactions(client, &is_active))
            .and_then(|()| self.check_half(client, Resource::Requests))
            .and_then(|()| self.check_half(client, Resource::CallBytes))
            .map_err(|why| overload(tag, why)),
            (Ok(()), Request::Begin(_) | Request::Checkpoint(_), Some(tag)) => {
                self.check_transactions(client, &is_active).map_err(|why| overload(tag, why))
            }
            (Ok(()), ..) => Ok(()),
            (Err(why), Request::Call(call), _)
                if client.is_server() || is_permitted && call.within.is_some() =>
            {
                Err(Ruling::PushBack(call.clone().into(), Abort::new(Reason::Overload, why)))
            }
            (Err(why), Request::Issue(issue), _) => {
                let aborts = is_permitted && (client.is_server() || issue.within.is_some());
                Err(Ruling::Withhold { issue: issue.clone().into(), why, aborts })
            }
            // A refusal would say that the token is no good.
            (Err(why), Request::Redeem(it), _) if is_permitted => Err(overload(it.tag, why)),
            (Err(why), _, Some(tag)) => Err(Ruling::Refuse(Box::new(Refused { tag, why }.into()))),
            (Err(why), _, None) => Err(Ruling::Expel(why)),
        }
    }

    fn permit(&self, client: &mut Client, request: &Request) -> Result<(), String> {
        let Client { identity, rights, role, .. } = client;
        let uid = identity.uid;
        let need = |has: bool, list| {
            has.then_some(()).ok_or_else(|| format!("user {uid} is not among access.{list}"))
        };
        match (request, &*role) {
            (Request::Hello(_) | Request::AskOutcome(_), _) => Ok(()),
            (Request::MoveTail(_) | Request::Force(_), Role::Seizer) => Ok(()),
            (_, Role::Seizer) => Err("a seized name's records can only be dropped".into()),
            (Request::Attach(again), Role::Holder(name)) if again.name == *name => Ok(()),
            (Request::Attach(_) | Request::Seize(_), Role::Holder(name)) => {
                Err(format!("this connection has asked to be the server {name:.128}"))
            }
            (Request::Attach(attach), _) => {
                let name = &attach.name;
                if !self.access.may_hold(identity, name) {
                    return Err(format!("access.services does not give {name:.128} to user {uid}"));
                }
                *role = Role::Holder(name.clone());
                Ok(())
            }
            (Request::Seize(_), _) => {
                need(rights.administer, "admins").map(|()| *role = Role::Seizer)
            }
            (Request::Follow(_), Role::Plain) => Err("only a server can follow another".into()),
            (Request::Follow(_), _) => need(rights.follow, "successors"),
            (Request::Reload(_) | Request::Terminate(_), _) => need(rights.administer, "admins"),
            (Request::AskStatus(_) | Request::Inspect(_), _) => need(rights.inspect, "inspectors"),
            _ => need(rights.transact || rights.administer && is_for_admins(request), "clients"),
        }
    }

    /// Every request with a tag is charged, also one that will be refused, and its answer settles it.
    fn charge(
        &mut self,
        client: &mut Client,
        request: &mut Request,
    ) -> Result<Option<u64>, Ruling> {
        let longest = self.limits.transaction_time();
        let shorten = |ms: &mut u32| *ms = longest.as_millis().min((*ms).into()) as u32;
        let (user, account) = (self.user(client), &mut client.account);
        let mut end = |txn: TxnId| account.disown(user, txn).map(|owned| (txn, owned));
        let ending = |has_heir| move |(txn, owned)| Debt::End { txn, owned, has_heir };
        let mut second_tag = None;
        let (tag, debt) = match request {
            Request::Begin(begin) => {
                shorten(&mut begin.timeout_ms);
                // An old age goes first in queues and survives deadlocks, so it must be earned.
                begin.age.take_if(|age| {
                    !(user.is_trusted || *age == NEVER_BEGUN || user.ages.remove(age))
                });
                let load = begin.plan.as_deref().map(Load::of).unwrap_or_default();
                (begin.tag, Debt::Begin { age: begin.age, load })
            }
            Request::TakeOver(it) => (it.tag, Debt::Begin { age: None, load: Load::default() }),
            Request::Commit(it) => (it.tag, end(it.txn).map_or(PLAIN, ending(false))),
            Request::Checkpoint(it) => {
                shorten(&mut it.timeout_ms);
                (it.tag, end(it.txn).map_or(PLAIN, ending(true)))
            }
            Request::HandOver(it) => {
                let offering = |(txn, owned)| Debt::HandOver { txn, owned };
                (it.tag, end(it.txn).map_or(PLAIN, offering))
            }
            Request::Cancel(it) => {
                account.cancel(user, it.txn);
                return Ok(None);
            }
            Request::Call(it) => {
                (it.tag, Debt::Request { call_bytes: call_bytes(it), txn: Some(it.txn) })
            }
            Request::Issue(it) => {
                second_tag = Some(it.returned_tag);
                (it.tag, Debt::Request { call_bytes: 0, txn: Some(it.txn) })
            }
            Request::Confirm(it) => (it.tag, Debt::Request { call_bytes: 0, txn: Some(it.txn) }),
            Request::Redeem(it) => (it.tag, PLAIN),
            Request::AskOutcome(it) => (it.tag, PLAIN),
            Request::Terminate(it) => (it.tag, PLAIN),
            Request::Attach(it) => (it.tag, PLAIN),
            Request::Seize(it) => (it.tag, PLAIN),
            Request::AskFirstHost(it) => (it.tag, PLAIN),
            Request::AskRights(it) => (it.tag, PLAIN),
            Request::Follow(it) => (it.tag, PLAIN),
            Request::Force(it) => (it.tag, PLAIN),
            Request::Scan(it) => (it.tag, PLAIN),
            Request::AskStatus(it) => (it.tag, PLAIN),
            Request::Reload(it) => (it.tag, PLAIN),
            // One that is let pass may never be answered, and the core bounds those.
            Request::Inspect(it) if !client.rights.inspect => (it.tag, PLAIN),
            _ => return Ok(None),
        };
        let is_new = account.charge(user, tag, debt)
            && second_tag.is_none_or(|tag| account.charge(user, tag, debt));
        is_new.then_some(Some(tag)).ok_or_else(|| Ruling::Expel(format!("tag {tag} is in use")))
    }

    /// A plan holds its share while it waits to begin. So a backlog of them must leave room for the calls of other
    /// transactions, and for questions about outcomes.
    fn check_half(&self, client: &Client, resource: Resource) -> Result<(), String> {
        let (at, user) = (resource as usize, &self.users[&client.identity.uid]);
        self.check_amounts(client, resource, 2 * client.account.used[at], 2 * user.total(at))
            .map_err(|why| format!("plans begin only within half of this limit: {why}"))
    }

    fn check_transactions(
        &mut self,
        client: &Client,
        is_active: impl Fn(TxnId) -> bool,
    ) -> Result<(), String> {
        self.check(client, Resource::Transactions).or_else(|_| {
            // Once in a turn, or each of a flood of refusals would take a look at them all.
            let (turn, user) = (self.turn, self.user(client));
            if user.surveyed_in.replace(turn) != Some(turn) {
                user.forget_ended_offers(is_active);
            }
            self.check(client, Resource::Transactions)
        })
    }
}

fn overload(tag: u64, why: String) -> Ruling {
    let (outcome, abort) = (Outcome::Aborted.into(), Some(Abort::new(Reason::Overload, why)));
    Ruling::Refuse(Box::new(Finished { tag, outcome, abort }.into()))
}
