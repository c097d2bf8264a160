//! A connection of the adapter's own, with which it looks at PostgreSQL or cleans up there. It is
//! outside the pool, which may be full of waiters.

use std::sync::Arc;

use crate::{
    connection::{Address, Backend, Connection, Parameters, Trouble, promptly},
    record::Record,
};

pub struct Control {
    address: Address,
    connection: tokio::sync::Mutex<Option<Arc<Connection>>>,
}

impl Control {
    pub fn new(address: Address) -> Self {
        Self { address, connection: None.into() }
    }

    pub async fn query(
        &self,
        text: &str,
        parameters: Parameters<'_>,
    ) -> Result<Vec<Record>, Trouble> {
        self.ask(|it| async move { it.query(text, parameters).await }).await
    }

    /// A connection that does not answer is dropped. A firewall may have forgotten it, and let a new one pass.
    pub async fn ask<T, F>(&self, work: impl FnOnce(Arc<Connection>) -> F) -> Result<T, Trouble>
    where
        F: Future<Output = Result<T, Trouble>>,
    {
        let connection = self.connection().await?;
        let answer = promptly(work(connection.clone())).await;
        if let Err(Trouble::Away(_)) = answer {
            self.discard(&connection).await;
        }
        answer
    }

    pub async fn discard(&self, connection: &Arc<Connection>) {
        self.connection.lock().await.take_if(|kept| Arc::ptr_eq(kept, connection));
    }

    /// Cancels a backend's statement. The signal is there before this returns, so it hits no statement that is sent
    /// later. But it is lost if it comes between two, and code can catch it.
    pub async fn cancel(&self, Backend { pid, started }: Backend) -> Result<(), Trouble> {
        let cancel =
            "SELECT pg_cancel_backend(pid) FROM pg_stat_get_activity($1) WHERE backend_start = $2";
        self.query(cancel, &[&pid, &started]).await.map(drop)
    }

    /// Ends a backend with its transaction. False if it had gone.
    pub async fn terminate(&self, Backend { pid, started }: Backend) -> Result<bool, Trouble> {
        let terminate = "SELECT pg_terminate_backend(pid) FROM pg_stat_get_activity($1)
                         WHERE backend_start = $2";
        Ok(!self.query(terminate, &[&pid, &started]).await?.is_empty())
    }

    pub async fn connection(&self) -> Result<Arc<Connection>, Trouble> {
        promptly(async {
            let mut kept = self.connection.lock().await;
            let is_usable = |it: &Arc<Connection>| {
                !it.client.is_closed() && it.check_server().is_ok() && it.is_up_to_date()
            };
            let open = match kept.take().filter(is_usable) {
                Some(open) => open,
                None => Arc::new(self.address.connect().await?),
            };
            Ok(kept.insert(open).clone())
        })
        .await
    }
}
