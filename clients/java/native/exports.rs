//! The native methods of `amalgam.Native`. Each blocks its Java thread until it has an answer.
//!
//! Java names Rust's objects by numbers that never recur, so a stale one is an error and not a crash.

// The JVM finds a native method by its symbol's name, and naming a symbol counts as unsafe.
#![allow(unsafe_code)]

use std::{
    collections::BTreeMap,
    path::PathBuf,
    sync::{Arc, LazyLock},
    time::Duration,
};

use amalgam::{Abort, Error, Host, Once, snapshot::StoreName};
use futures::FutureExt;
use jni::{
    JNIEnv,
    objects::{JByteArray, JClass, JIntArray, JObject, JObjectArray, JString, JThrowable},
    sys::{jboolean, jbyteArray, jint, jlong, jobjectArray, jstring},
};
use parking_lot::Mutex;
use tokio::runtime::{Builder, Handle, Runtime};

use crate::{
    Task,
    owner::Owner,
    plans,
    resource::{Prepared, Resource, failure},
    suspensions::Suspensions,
    upcalls::Manager,
};

/// One thread does the I/O of all connections, so that concurrent requests share a write.
pub static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    let mut builder = Builder::new_multi_thread();
    builder.worker_threads(1).thread_name("amalgam").enable_all();
    builder.build().expect("the process can start a thread")
});

static HOSTS: Table<(Host, PathBuf, Suspensions)> = Table::new();
static OWNERS: Table<Owner> = Table::new();
static RESOURCES: Table<(Arc<Resource>, Task)> = Table::new();

/// The last number that was given out, and the objects that are in use.
struct Table<T>(Mutex<(jlong, BTreeMap<jlong, Arc<T>>)>);

impl<T> Table<T> {
    const fn new() -> Self {
        Self(Mutex::new((0, BTreeMap::new())))
    }

    fn add(&self, object: T) -> jlong {
        let (last, objects) = &mut *self.0.lock();
        *last += 1;
        objects.insert(*last, Arc::new(object));
        *last
    }

    fn get(&self, number: jlong) -> Result<Arc<T>, Error> {
        let object = self.0.lock().1.get(&number).cloned();
        object.ok_or_else(|| Error::Refused("it has ended or was closed".into()))
    }

    fn remove(&self, number: jlong) -> Option<Arc<T>> {
        self.0.lock().1.remove(&number)
    }
}

type Thrown = Box<dyn std::error::Error>;

fn wait<T>(work: impl Future<Output = Result<T, Error>>) -> Result<T, Error> {
    if Handle::try_current().is_ok() {
        return Err(Error::Refused("a callback from Amalgam may not call Amalgam".into()));
    }
    RUNTIME.block_on(work)
}

/// `Native.exception` chooses the class.
fn throw(env: &mut JNIEnv, error: &Thrown) -> jni::errors::Result<()> {
    let (kind, text) = match error.downcast_ref() {
        Some(Error::Aborted(abort)) => (abort.reason().word(), abort.to_string()),
        Some(Error::Rejected(why)) => ("rejected", why.clone()),
        Some(Error::Unknown(txn)) => ("unknown", txn.to_string()),
        Some(refusal) if refusal.is_over_limit() => ("overload", refusal.to_string()),
        _ => ("other", error.to_string()),
    };
    let plan_call = match error.downcast_ref() {
        Some(Error::Aborted(Abort { plan_call: Some(place), .. })) => {
            place.saturating_add(1) as jint
        }
        _ => 0,
    };
    let (kind, text) = (env.new_string(kind)?, env.new_string(text)?);
    let signature = "(Ljava/lang/String;Ljava/lang/String;I)Lamalgam/AmalgamException;";
    let arguments = [(&kind).into(), (&text).into(), plan_call.into()];
    let exception = env.call_static_method("amalgam/Native", "exception", signature, &arguments)?;
    env.throw(JThrowable::from(exception.l()?))
}

fn text(env: &mut JNIEnv, string: &JString) -> jni::errors::Result<String> {
    env.get_string(string).map(String::from)
}

/// The label and the traceparent may be null.
fn host_with(
    env: &mut JNIEnv,
    host: jlong,
    timeout_ms: jlong,
    label: &JString,
    traceparent: &JString,
) -> Result<Host, Thrown> {
    let mut host = HOSTS.get(host)?.0.with_timeout(Duration::from_millis(timeout_ms.try_into()?));
    if !label.is_null() {
        host = host.with_label(text(env, label)?);
    }
    if !traceparent.is_null() {
        host = host.with_traceparent(text(env, traceparent)?);
    }
    Ok(host)
}

/// `AmalgamTransaction.prepare` gives the vote of the resource. It keeps what it throws, for its caller.
fn prepare(env: &mut JNIEnv, transaction: &JObject, index: usize) -> Result<Prepared, Abort> {
    let vote = env.with_local_frame(8, |env| -> jni::errors::Result<_> {
        let index = [(index as jint).into()];
        let names =
            env.call_method(transaction, "prepare", "(I)Ljava/lang/String;", &index)?.l()?;
        if names.is_null() {
            return Ok(Prepared::Nothing);
        }
        let receipts = text(env, &names.into())?.split_whitespace().map(String::from).collect();
        Ok(Prepared::Branches { receipts })
    });
    _ = env.exception_clear();
    vote.map_err(|_| failure("an XA resource could not prepare"))
}

/// Defines native methods whose errors become exceptions.
macro_rules! export {
    ($(fn $name:ident($env:ident $(, $argument:ident: $type:ty)*) -> $result:ty $body:block)*) => {$(
        #[allow(non_snake_case, reason = "Java names it")]
        #[unsafe(export_name = concat!("Java_amalgam_Native_", stringify!($name)))]
        extern "system" fn $name<'j>(
            mut env: JNIEnv<'j>,
            _: JClass<'j>,
            $($argument: $type),*
        ) -> $result {
            let run = |$env: &mut JNIEnv<'j>| -> Result<_, Thrown> { $body };
            run(&mut env).unwrap_or_else(|error| {
                if !env.exception_check().unwrap_or(true) {
                    _ = throw(&mut env, &error);
                }
                Default::default()
            })
        }
    )*};
}

export! {
    fn connect(env, socket: JString, birth_host: jint) -> jlong {
        let socket = PathBuf::from(text(env, &socket)?);
        let mut host = wait(Host::connect(&socket))?;
        if let Ok(birth_host) = birth_host.try_into() {
            host = host.with_birth_host(birth_host);
        }
        Ok(HOSTS.add((host, socket.clone(), Suspensions::new(socket))))
    }

    fn disconnect(_env, host: jlong) -> () {
        let Some(host) = HOSTS.remove(host) else { return Ok(()) };
        Ok(wait(host.0.disconnect().map(Ok))?)
    }

    fn host(_env, host: jlong) -> jint {
        Ok(HOSTS.get(host)?.0.id().try_into()?)
    }

    fn cluster(_env, host: jlong) -> jlong {
        Ok(HOSTS.get(host)?.0.cluster().unwrap_or_default().cast_signed())
    }

    fn resolve(env, host: jlong, txn: JString) -> jboolean {
        let receipt: amalgam::Receipt = text(env, &txn)?.parse()?;
        Ok(wait(HOSTS.get(host)?.0.resolve_receipt(receipt))?.into())
    }

    fn begin(
        env, host: jlong, timeout_ms: jlong, age: jlong, can_yield: jboolean,
        label: JString, traceparent: JString
    ) -> jlong {
        let host = host_with(env, host, timeout_ms, &label, &traceparent)?;
        let host = host.with_yielding(can_yield != 0);
        let txn = wait(host.begin_aged(age.try_into().ok()))?;
        Ok(OWNERS.add(Owner::new(host, txn)))
    }

    fn beginSnapshot(
        env, host: jlong, timeout_ms: jlong, age: jlong, label: JString, traceparent: JString,
        hosts: JIntArray, names: JObjectArray
    ) -> jlong {
        let host = host_with(env, host, timeout_ms, &label, &traceparent)?;
        let host = host.with_snapshot(plans::read_callees(env, &hosts, &names)?);
        let txn = wait(host.begin_aged(age.try_into().ok()))?;
        Ok(OWNERS.add(Owner::new(host, txn)))
    }

    fn lacking(env, message: JString) -> jstring {
        let message = text(env, &message)?;
        match message.split_once(": ").and_then(|(_, detail)| StoreName::lacking_in(detail)) {
            Some(StoreName { host: Some(host), name }) => {
                Ok(env.new_string(format!("{host} {name}"))?.into_raw())
            }
            _ => Ok(JString::default().into_raw()),
        }
    }

    fn runPlan(
        env, host: jlong, timeout_ms: jlong, label: JString, traceparent: JString,
        hosts: JIntArray, services: JObjectArray, requests: JObjectArray,
        key: JByteArray, key_host: jint, key_store: JString, keep_ms: jlong
    ) -> jobjectArray {
        let host = host_with(env, host, timeout_ms, &label, &traceparent)?;
        let plan = plans::read(env, &hosts, &services, &requests)?;
        let committed = if key.is_null() {
            wait(host.run_plan(&plan))?
        } else {
            let (key, store) = (env.convert_byte_array(&key)?, text(env, &key_store)?);
            let once = Once::new(key, (key_host.try_into()?, &store));
            let once = once.with_keep(Duration::from_millis(keep_ms.try_into()?));
            wait(host.run_plan_once(&once, &plan))?
        };
        Ok(plans::write(env, committed)?.into_raw())
    }

    fn id(env, owner: jlong) -> jstring {
        Ok(env.new_string(OWNERS.get(owner)?.caller.unproved_id().to_string())?.into_raw())
    }

    fn receipt(env, owner: jlong) -> jstring {
        let receipt = wait(OWNERS.get(owner)?.receipt())?;
        Ok(env.new_string(receipt.to_string())?.into_raw())
    }

    fn prove(env, owner: jlong, may_wait: jboolean) -> jstring {
        let caller = &OWNERS.get(owner)?.caller;
        // If no proof comes, the transaction cannot commit, and its id is a stand-in.
        if may_wait != 0 && let Err(amalgam::Error::Aborted(abort)) = wait(caller.proved_id()) {
            caller.doom(abort);
        }
        Ok(env.new_string(caller.id().to_string())?.into_raw())
    }

    fn age(_env, owner: jlong) -> jlong {
        Ok(OWNERS.get(owner)?.caller.age().try_into()?)
    }

    fn call(env, owner: jlong, host: jint, service: JString, request: JByteArray, flow: jlong) -> jbyteArray {
        let (service, request) = (text(env, &service)?, env.convert_byte_array(&request)?);
        let mut caller = OWNERS.get(owner)?.caller_in(flow);
        let reply = match host.try_into() {
            Ok(host) => wait(caller.call(host, &service, request))?,
            Err(_) => wait(caller.call_service(&service, request))?,
        };
        Ok(env.byte_array_from_slice(&reply)?.into_raw())
    }

    fn confirm(_env, owner: jlong) -> () {
        Ok(wait(OWNERS.get(owner)?.caller.confirm())?)
    }

    fn enlist(env, owner: jlong, resource: jlong) -> jstring {
        let _runtime = RUNTIME.enter();
        let global_id = OWNERS.get(owner)?.enlist(RESOURCES.get(resource)?.0.clone())?;
        Ok(env.new_string(global_id)?.into_raw())
    }

    fn report(env, host: jlong, owner: jlong, inner: JString, is_guess: jboolean) -> jboolean {
        let (_runtime, inner) = (RUNTIME.enter(), text(env, &inner)?.parse()?);
        Ok(OWNERS.get(owner)?.wait_for(inner, is_guess != 0, &HOSTS.get(host)?.2).into())
    }

    fn withdraw(_env, owner: jlong) -> () {
        _ = OWNERS.get(owner).inspect(|owner| owner.stop_waiting());
        Ok(())
    }

    fn commit(env, owner: jlong, transaction: JObject) -> () {
        Ok(wait(OWNERS.get(owner)?.commit(|index| prepare(env, &transaction, index)))?)
    }

    fn abort(_env, owner: jlong) -> () {
        _ = OWNERS.get(owner).inspect(|owner| owner.abort());
        Ok(())
    }

    fn release(_env, owner: jlong, is_finished: jboolean) -> () {
        OWNERS.remove(owner).inspect(|owner| owner.release(is_finished != 0));
        Ok(())
    }

    fn open(env, host: jlong, name: JString, resource: JObject) -> jlong {
        let (owner, socket, _) = &*HOSTS.get(host)?;
        let (name, manager) = (text(env, &name)?, Manager::new(env, &resource)?);
        let thread = env.call_static_method("java/lang/Thread", "currentThread", "()Ljava/lang/Thread;", &[])?;
        let (thread, why) = (thread.l()?, format!("it was interrupted while it waited for {name:?}"));
        let may_wait = || match env.call_method(&thread, "isInterrupted", "()Z", &[]).and_then(|it| it.z()) {
            Ok(false) => HOSTS.get(host).map(drop),
            _ => Err(Error::Refused(why.clone())),
        };
        let opening = Resource::open(owner.clone(), socket.clone(), name, manager, may_wait);
        Ok(RESOURCES.add(wait(opening)?))
    }

    fn claim(env, resource: jlong) -> jstring {
        let votes = RESOURCES.get(resource)?.0.votes()?;
        Ok(env.new_string(votes.claim())?.into_raw())
    }

    fn server(env, resource: jlong, server: JString, has_committed: jboolean) -> jstring {
        let (votes, server) = (RESOURCES.get(resource)?.0.votes()?, text(env, &server)?);
        Ok(env.new_string(votes.last_server(server, has_committed != 0)?)?.into_raw())
    }

    fn table(env, resource: jlong) -> jstring {
        let Some(table) = RESOURCES.get(resource)?.0.votes()?.table() else {
            return Ok(JObject::null().into_raw());
        };
        Ok(env.new_string(table)?.into_raw())
    }

    fn accept(env, resource: jlong, table: JString) -> () {
        Ok(RESOURCES.get(resource)?.0.votes()?.accept_table(text(env, &table)?).map(drop)?)
    }

    fn close(_env, resource: jlong) -> () {
        RESOURCES.remove(resource);
        Ok(())
    }
}
