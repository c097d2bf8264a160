//! Conveniences for the messages and records of the commit protocol.

use crate::{
    HostId, Lsn,
    peer::{Fence, Message, NewsUpdate},
    record::{BallotName, Part, RecordName},
};

impl Message {
    /// The field for the sender's news, in a message that can bring data to the receiver or free a lock there.
    pub fn news_mut(&mut self) -> Option<&mut Option<NewsUpdate>> {
        match self {
            Self::Call(it) => Some(&mut it.news),
            Self::Return(it) => Some(&mut it.news),
            Self::Prepare(it) => Some(&mut it.news),
            Self::Voted(it) => Some(&mut it.news),
            Self::Commit(it) => Some(&mut it.news),
            Self::Deciding(it) => Some(&mut it.news),
            Self::Abort(it) => Some(&mut it.news),
            Self::Verdicts(it) => Some(&mut it.news),
            Self::ClaimAnswer(it) => Some(&mut it.news),
            Self::Fenced(it) => Some(&mut it.news),
            Self::CopyOutline(it) => Some(&mut it.news),
            Self::Fences(it) if !it.answers.is_empty() => Some(&mut it.news),
            _ => None,
        }
    }
}

impl Fence {
    /// The host that waits for the answer.
    pub fn collector(&self) -> HostId {
        self.asker.unwrap_or(self.host)
    }
}

impl Part {
    /// The name of its ballot. A part from a format before 8 has none.
    pub fn name(&self) -> Option<BallotName> {
        Some(BallotName { branch: self.branch?, position: self.position, digest: self.digest? })
    }

    /// The last record that counts at a server, if any does.
    pub fn last_lsn(&self, server: &str) -> Option<Lsn> {
        let redo = self.redo.iter().map(|it| (&it.server, it.lsn));
        let all = redo.chain(self.forced.iter().map(|it| (&it.server, it.lsn)));
        all.filter(|(name, _)| *name == server).map(|(_, lsn)| lsn).max()
    }

    /// The same part, with only the names of its records.
    pub fn without_redo(&self) -> Self {
        let names =
            self.redo.iter().map(|it| RecordName { server: it.server.clone(), lsn: it.lsn });
        let forced = names.chain(self.forced.iter().cloned()).collect();
        Self { redo: Vec::new(), forced, ..*self }
    }
}
