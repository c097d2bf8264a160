//! The block in which a handler behind middleware does its work.
//!
//! A response cannot show that a handler has finished, since any layer may turn an error into a success.
//! So the handler says it itself, by leaving its block without an error.

use crate::{Abort, Caller, Reason, Result};

const ADVICE: &str = "do all of a request's work in one `joined(txn, async |txn| { .. })`";

/// How far a handler's block has come.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) enum Block {
    /// Its result comes straight from its own code.
    #[default]
    NotRequired,
    NotBegun,
    Open,
    Succeeded,
    Failed,
}

/// Runs all the work of a request that middleware has joined to a transaction.
///
/// The request can succeed only if `work` returns `Ok`, whatever its response says. A second block vetoes
/// the transaction, and so does using `txn` before or after this one. For any other handler this only
/// runs `work`.
pub async fn joined<T: AsRef<Caller>, R, E, F>(txn: T, work: impl FnOnce(T) -> F) -> Result<R, E>
where
    F: Future<Output = Result<R, E>>,
{
    let caller = txn.as_ref().clone();
    let before = caller.update_block(|block| match block {
        Block::NotRequired => block,
        Block::NotBegun => Block::Open,
        _ => Block::Failed,
    });
    if !matches!(before, Block::NotRequired | Block::NotBegun) {
        caller.doom(veto("a request began a second block"));
    }
    let result = work(txn).await;
    let end = if result.is_ok() { Block::Succeeded } else { Block::Failed };
    caller.update_block(|block| if block == Block::Open { end } else { block });
    result
}

impl Caller {
    /// For middleware, before it runs a handler: from now on this works only inside [`joined`].
    pub fn require_block(&self) {
        self.update_block(|_| Block::NotBegun);
    }

    /// For middleware, before it lets a response of success go.
    pub fn ensure_block_succeeded(&self) -> Result<()> {
        let what = match self.update_block(|block| block) {
            Block::NotRequired | Block::Succeeded => return Ok(()),
            Block::NotBegun => "a success was sent without a block",
            Block::Open => "a success was sent before its block had ended",
            Block::Failed => "a success was sent for a block that had failed",
        };
        Err(veto(what).into())
    }

    /// Vetoes work outside a block that is [required](Self::require_block). Calls, locks and the stores check
    /// this themselves. A server that keeps its own data can check it before each change.
    pub fn ensure_in_block(&self) -> Result<()> {
        // Work that comes after the call is refused in its own way.
        if matches!(self.update_block(|block| block), Block::NotRequired | Block::Open)
            || self.is_over()
        {
            return Ok(());
        }
        let abort = veto("a transaction was used outside its block");
        self.doom(abort.clone());
        Err(abort.into())
    }
}

fn veto(what: &str) -> Abort {
    Abort::new(Reason::Vetoed, format!("{what}: {ADVICE}"))
}
