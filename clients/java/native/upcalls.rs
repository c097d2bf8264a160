//! Calls from Rust to an `amalgam.Resource`. They may block, so each runs on a thread of Tokio's pool.

use std::{collections::HashMap, sync::Arc};

use amalgam::{Error, Result, TxnId};
use jni::{
    JNIEnv, JavaVM,
    errors::Result as JniResult,
    objects::{GlobalRef, JObject, JObjectArray, JString},
};

use crate::{votes::Step, waits::Wait};

const TAKES_STRING: &str = "(Ljava/lang/String;)V";

/// An XA resource manager, as far as no owner is needed to reach it.
pub struct Manager {
    vm: Arc<JavaVM>,
    resource: GlobalRef,
}

impl Manager {
    pub fn new(env: &JNIEnv, resource: &JObject) -> JniResult<Self> {
        Ok(Self { vm: Arc::new(env.get_java_vm()?), resource: env.new_global_ref(resource)? })
    }

    /// The global ids of the prepared branches whose Xids have our format.
    pub async fn list_prepared(&self) -> Result<Vec<String>> {
        self.list("listPrepared").await
    }

    /// The global ids of other resources' branches that can hold up all of this one's.
    pub async fn list_others(&self) -> Result<Vec<String>> {
        self.list("listOthers").await
    }

    pub async fn end_session(&self, global_id: String) -> Result<()> {
        self.tell("endSession", global_id).await
    }

    /// Tries to finish the branches with this global id that the last list had.
    pub async fn finish(&self, global_id: String, committed: bool) -> Result<()> {
        let finished = self.call(move |env, resource| {
            let global_id = env.new_string(global_id)?;
            let arguments = [(&global_id).into(), committed.into()];
            env.call_method(resource, "finish", "(Ljava/lang/String;Z)V", &arguments).map(drop)
        });
        finished.await
    }

    /// Each wait of this process's branches, with its blockers.
    pub async fn list_waits(&self) -> Result<HashMap<Wait, Vec<TxnId>>> {
        let mut waits = HashMap::<_, Vec<_>>::new();
        for [txn, statement, lock, blocker] in self.list("listWaits").await?.as_chunks().0 {
            if let (Ok(txn), Ok(blocker)) = (txn.parse(), blocker.parse()) {
                let wait = Wait { txn, statement: statement.clone(), lock: lock.clone() };
                waits.entry(wait).or_default().push(blocker);
            }
        }
        Ok(waits)
    }

    /// For branches whose outcome is forgotten. They are rolled back only if the database proves the abort.
    pub async fn finish_forgotten(&self, global_id: String) -> Result<()> {
        self.tell("finishForgotten", global_id).await
    }

    /// The counter in the database, and the receipts that its next step can stand for.
    pub async fn count_receipts(&self) -> Result<Option<Step>> {
        Ok(Step::parse(self.list("countReceipts").await?.iter().map(String::as_str)))
    }

    pub async fn take_step(&self, counter: u64) -> Result<()> {
        self.tell("takeStep", counter.to_string()).await
    }

    pub fn interrupt(&self, txn: TxnId) {
        drop(self.tell("interrupt", txn.to_string()));
    }

    pub fn give_way(&self, txn: TxnId) {
        drop(self.tell("giveWay", txn.to_string()));
    }

    pub fn warn(&self, text: String) {
        drop(self.tell("warn", text));
    }

    fn tell(&self, method: &'static str, text: String) -> impl Future<Output = Result<()>> + use<> {
        self.call(move |env, resource| {
            let text = env.new_string(text)?;
            env.call_method(resource, method, TAKES_STRING, &[(&text).into()]).map(drop)
        })
    }

    async fn list(&self, method: &'static str) -> Result<Vec<String>> {
        let listed = self.call(move |env, resource| {
            let array = env.call_method(resource, method, "()[Ljava/lang/String;", &[])?;
            let array = JObjectArray::from(array.l()?);
            let indexes = 0..env.get_array_length(&array)?;
            let read = |index| {
                env.with_local_frame(8, |env| {
                    let element = JString::from(env.get_object_array_element(&array, index)?);
                    env.get_string(&element).map(String::from)
                })
            };
            indexes.map(read).collect()
        });
        listed.await
    }

    /// Starts at once, and runs to its end even if the future is dropped. Java logs its own errors.
    fn call<T, F>(&self, work: F) -> impl Future<Output = Result<T>> + use<T, F>
    where
        T: Send + 'static,
        F: FnOnce(&mut JNIEnv, &JObject) -> JniResult<T> + Send + 'static,
    {
        let (vm, resource) = (self.vm.clone(), self.resource.clone());
        let done = crate::exports::RUNTIME.spawn_blocking(move || {
            let mut env = vm.attach_current_thread_as_daemon()?;
            let result = env.with_local_frame(8, |env| work(env, &resource));
            env.exception_clear().and(result)
        });
        async { done.await.map_err(Error::rejected)?.map_err(Error::rejected) }
    }
}
