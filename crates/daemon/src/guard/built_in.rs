//! The requests that a store answers without its handler. Only the caller's daemon knows who is asking, so
//! it checks them for the store.

use amalgam_wire::{
    HostId, PAYLOAD_BYTES_MAX, STORE_REQUEST_PREFIX,
    local::{Plan, Request},
    store::{StoreRequest, User, store_request::Kind},
};
use bytes::Bytes;
use prost::Message;

use super::{Client, Guard};

/// Whether an admin that is no client may ask for this. That is what it takes to read a store without its handler.
pub(super) fn is_for_admins(request: &Request) -> bool {
    match request {
        Request::Begin(begin) => begin.is_snapshot() && begin.plan.is_none(),
        Request::Call(call) => {
            let request = call.payload.strip_prefix(STORE_REQUEST_PREFIX);
            let kind = request.and_then(|it| StoreRequest::decode(it).ok()?.kind);
            matches!(kind, Some(Kind::Pause(_) | Kind::Resume(_) | Kind::Read(_)))
        }
        Request::Commit(_) | Request::Cancel(_) | Request::Confirm(_) => true,
        _ => false,
    }
}

impl Guard {
    /// Checks each of its calls like any other, and says whose its idempotency key is.
    pub(super) fn check_plan(&self, client: &Client, plan: &mut Plan) -> Result<(), String> {
        plan.key.iter_mut().for_each(|key| key.user = Some(self.store_user(client)));
        (plan.calls.iter_mut()).try_for_each(|call| {
            self.check_store_request(client, (call.host, &call.service), &mut call.payload)
        })
    }

    /// A user without a name is known by its number and its host, since another host may give that number to another.
    fn store_user(&self, client: &Client) -> User {
        let uid = client.identity.uid;
        let name = self.access.name_of(&client.identity);
        User { uid, name: name.map_or_else(|| format!("{uid}:{}", self.host), Into::into) }
    }

    /// Refuses a request for events that are not the client's, and adds the user to any other request.
    pub(super) fn check_store_request(
        &self,
        client: &Client,
        (host, service): (Option<HostId>, &str),
        payload: &mut Bytes,
    ) -> Result<(), String> {
        let Some(request) = payload.strip_prefix(STORE_REQUEST_PREFIX) else { return Ok(()) };
        // No StoreRequest begins with a zero. This is an escaped request for a handler.
        if request.starts_with(&[0]) {
            return Ok(());
        }
        // It must be whole, or its last field could swallow what is added.
        let request = StoreRequest::decode(request).map_err(|error| error.to_string())?;
        let (identity, uid) = (&client.identity, client.identity.uid);
        // A call to a host that has left a service's list goes on to the one that serves.
        let is_trusted = || {
            client.rights.administer
                || host == Some(self.host)
                    && self.access.may_hold(identity, service)
                    && !self.left.0.contains(service)
        };
        match request.kind {
            Some(Kind::FindResult(_) | Kind::KeepResult(_) | Kind::DeleteExpired(_)) => {
                self.add_user(client, payload)
            }
            // With a user, these need no entry among the store's callers.
            Some(Kind::Pause(_) | Kind::Resume(_)) if is_trusted() => {
                self.add_user(client, payload)
            }
            Some(Kind::Pause(_) | Kind::Resume(_)) if request.user.is_none() => Ok(()),
            _ if is_trusted() => Ok(()),
            kind => {
                let are_events = matches!(kind, Some(Kind::Fetch(_) | Kind::Acknowledge(_)));
                let what = if are_events { "events" } else { "keys" };
                Err(format!(
                    "user {uid} may not read the {what} of {service:?}: that takes access.admins, or \
                     access.services on the store's own host"
                ))
            }
        }
    }

    fn add_user(&self, client: &Client, payload: &mut Bytes) -> Result<(), String> {
        let user = StoreRequest { kind: None, user: Some(self.store_user(client)) };
        *payload = [&payload[..], &user.encode_to_vec()].concat().into();
        let fits = payload.len() <= PAYLOAD_BYTES_MAX;
        fits.then_some(()).ok_or_else(|| "the request is too large for a store".into())
    }
}

#[cfg(test)]
mod tests {
    use amalgam_core::{Placement, Service};
    use amalgam_wire::local::{Begin, Call, PlanKey, PlannedCall};

    use super::*;
    use crate::guard::tests::{guard, identity};

    /// What the store "billing" on `host` is sent, if anything.
    fn pass(uid: u32, host: u32, request: StoreRequest) -> Option<StoreRequest> {
        let mut guard = guard("").on_host(1);
        let mut client = guard.admit(identity(uid, &[500]), 8192).unwrap();
        let payload = [STORE_REQUEST_PREFIX, &request.encode_to_vec()].concat().into();
        let call = Call { host: Some(host), service: "billing".into(), payload, ..Call::default() };
        let mut request = call.into();
        guard.judge(&mut client, &mut request, |_| true, || 0).ok()?;
        let Request::Call(call) = request else { unreachable!() };
        Some(StoreRequest::decode(&call.payload[STORE_REQUEST_PREFIX.len()..]).unwrap())
    }

    #[test]
    fn events_are_only_for_admins_and_for_the_stores_own_user_on_its_host() {
        for kind in [Kind::Fetch(Default::default()), Kind::Acknowledge(Default::default())] {
            for (uid, host, may) in
                [(1005, 1, false), (1001, 2, false), (1001, 1, true), (1003, 2, true), (0, 2, true)]
            {
                let request = StoreRequest { kind: Some(kind.clone()), user: None };
                assert_eq!(pass(uid, host, request).is_some(), may, "user {uid}, host {host}");
            }
        }
    }

    #[test]
    fn the_user_of_a_host_that_has_left_a_services_list_reads_nothing() {
        for (candidates, may) in [(vec![2, 1], true), (vec![2], false)] {
            let service =
                Service { candidates, hosts: vec![1, 2], ..Service::new("money", "billing", 2) };
            let mut guard = guard("").on_host(1);
            guard.note_map(&Placement::new(vec![vec![]; 3]).with_services(vec![service]));
            let client = guard.admit(identity(1001, &[]), 8192).unwrap();
            let mut payload = payload_of(Kind::Read(Default::default()));
            assert_eq!(
                guard.check_store_request(&client, (Some(1), "billing"), &mut payload).is_ok(),
                may
            );
        }
    }

    #[test]
    fn an_admin_that_is_no_client_may_read_a_store_but_call_no_handler() {
        let call = |payload| Call { payload, ..Call::default() }.into();
        let requests: [(Request, bool); 5] = [
            (Begin { is_snapshot: Some(true), ..Begin::default() }.into(), true),
            (call(payload_of(Kind::Pause(Default::default()))), true),
            (call(payload_of(Kind::Read(Default::default()))), true),
            (call(payload_of(Kind::KeepResult(Default::default()))), false),
            (call("deposit acme 1".into()), false),
        ];
        for (mut request, may) in requests {
            let mut guard = guard("");
            let mut admin = guard.admit(identity(1003, &[]), 8192).unwrap();
            assert_eq!(
                guard.judge(&mut admin, &mut request, |_| true, || 0).is_ok(),
                may,
                "{request:?}"
            );
        }
    }

    #[test]
    fn users_without_names_on_two_hosts_are_two_users_to_a_store() {
        let [one, other] = [1, 2].map(|host| {
            let mut guard = guard("").on_host(host);
            let client = guard.admit(identity(1005, &[500]), 8192).unwrap();
            guard.store_user(&client).name
        });
        assert!(one != other && !one.is_empty() && !other.is_empty());
    }

    fn payload_of(kind: Kind) -> Bytes {
        let request = StoreRequest { kind: Some(kind), user: None };
        [STORE_REQUEST_PREFIX, &request.encode_to_vec()].concat().into()
    }

    #[test]
    fn only_who_may_read_a_stores_keys_opens_a_snapshot_as_a_named_user() {
        for kind in [Kind::Pause(Default::default()), Kind::Resume(Default::default())] {
            let plain = StoreRequest { kind: Some(kind), user: None };
            for (uid, host, may) in
                [(1005, 1, false), (1001, 2, false), (1001, 1, true), (1003, 2, true)]
            {
                assert_eq!(pass(uid, host, plain.clone()).unwrap().user.is_some(), may);
                let forged = StoreRequest { user: Some(User::default()), ..plain.clone() };
                assert_eq!(pass(uid, host, forged).is_some(), may, "user {uid}, host {host}");
            }
        }
    }

    #[test]
    fn a_plan_can_neither_read_events_nor_use_a_key_in_anothers_name() {
        let judged = |plan: Plan| {
            let mut guard = guard("").on_host(1);
            let mut client = guard.admit(identity(1005, &[500]), 8192).unwrap();
            let mut request = Begin { plan: Some(plan.into()), ..Begin::default() }.into();
            guard.judge(&mut client, &mut request, |_| true, || 0).ok()?;
            let Request::Begin(begin) = request else { unreachable!() };
            begin.plan
        };
        let fetch = StoreRequest { kind: Some(Kind::Fetch(Default::default())), user: None };
        let payload = [STORE_REQUEST_PREFIX, &fetch.encode_to_vec()].concat().into();
        let calls = vec![PlannedCall { host: Some(1), service: "billing".into(), payload }];
        assert_eq!(judged(Plan { calls, key: None }), None);

        let user = Some(User { uid: 0, name: "root".into() });
        let plan =
            judged(Plan { calls: vec![], key: Some(PlanKey { user, ..PlanKey::default() }) });
        assert_eq!(
            plan.unwrap().key.unwrap().user,
            Some(User { uid: 1005, name: "1005:1".into() })
        );
    }

    #[test]
    fn a_client_cannot_ask_for_a_result_in_anothers_name() {
        let user = Some(User { uid: 0, name: "root".into() });
        let request = StoreRequest { kind: Some(Kind::FindResult(Default::default())), user };
        assert_eq!(
            pass(1005, 1, request).unwrap().user,
            Some(User { uid: 1005, name: "1005:1".into() })
        );
    }
}
