//! The requests whose tokens the proxy's clients have shown. Only a token's issuer knows when its request is over.

use std::{collections::HashMap, sync::Mutex};

use tokio::sync::watch::{self, Receiver, Sender};

use crate::lock;

/// By token.
#[derive(Default)]
pub struct Requests(Mutex<HashMap<String, Sender<bool>>>);

impl Requests {
    /// Turns true once the issuer has its response.
    pub fn watch(&self, token: &str) -> Receiver<bool> {
        let all = &mut *lock(&self.0);
        if all.len() == all.capacity() {
            all.retain(|_, it| !it.is_closed());
            all.reserve(all.len());
        }
        all.entry(token.to_owned()).or_insert_with(|| watch::Sender::new(false)).subscribe()
    }

    pub fn note_answered(&self, token: &str) {
        lock(&self.0).remove(token).inspect(|it| _ = it.send(true));
    }
}
