//! Keeps a call from vanishing if its future is dropped while it waits for its turn.

use std::{
    pin::Pin,
    task::{Context, Poll},
};

use futures::{FutureExt, future::BoxFuture};
use tokio::runtime::Handle;

/// Work that goes on in a task of its own if this is dropped. It keeps its place in any queue.
pub(crate) struct Unstoppable<T: Send + 'static>(Option<BoxFuture<'static, T>>);

impl<T: Send + 'static> Unstoppable<T> {
    pub fn new(work: impl Future<Output = T> + Send + 'static) -> Self {
        // Tokio must not make it yield before it has its place.
        Self(Some(tokio::task::unconstrained(work).boxed()))
    }
}

impl<T: Send + 'static> Future for Unstoppable<T> {
    type Output = T;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<T> {
        let mut work = self.0.take().expect("it is not polled after its end");
        let polled = work.poll_unpin(context);
        self.0 = polled.is_pending().then_some(work);
        polled
    }
}

impl<T: Send + 'static> Drop for Unstoppable<T> {
    fn drop(&mut self) {
        // Without a runtime the connection is gone too, and the transaction with it.
        if let Some(work) = self.0.take()
            && let Ok(runtime) = Handle::try_current()
        {
            runtime.spawn(work.map(drop));
        }
    }
}
