//! Accounts, in dollars. Recoverable, and a server that calls other servers.

use std::{convert::Infallible, path::Path};

use amalgam::{
    Bytes, Error, HostId, Result,
    store::{self, Access, Durability},
};

use crate::text::{number, stored, words};

const USAGE: &str = "try: balance ACCOUNT, deposit ACCOUNT DOLLARS, pay ACCOUNT DOLLARS HOST PAYEE";

/// Serves `balance ACCOUNT`, `deposit ACCOUNT DOLLARS` and `pay ACCOUNT DOLLARS HOST PAYEE`. Each
/// replies with the account's new balance.
pub async fn serve(socket: &Path) -> Result<Infallible> {
    store::serve(socket, "billing", Durability::Recoverable, handle).await
}

async fn handle(mut txn: Access, request: Bytes) -> Result<Bytes> {
    let balance = match words(&request)?[..] {
        ["balance", account] => stored(txn.get(account).await?)?,
        ["deposit", account, dollars] => deposit(&mut txn, account, number(dollars)?).await?,
        ["pay", account, dollars, host, payee] => {
            let host: HostId = host.parse().map_err(Error::rejected)?;
            let balance = withdraw(&mut txn, account, number(dollars)?).await?;
            txn.call(host, "billing", format!("deposit {payee} {dollars}")).await?;
            balance
        }
        _ => return Err(Error::rejected(USAGE)),
    };
    Ok(balance.to_string().into())
}

async fn deposit(txn: &mut Access, account: &str, dollars: u64) -> Result<u64> {
    let old = stored(txn.get_for_update(account).await?)?;
    let new = old.checked_add(dollars).ok_or_else(|| Error::rejected("nobody is that rich"))?;
    txn.put(account, new.to_string()).await?;
    Ok(new)
}

async fn withdraw(txn: &mut Access, account: &str, dollars: u64) -> Result<u64> {
    let old = stored(txn.get_for_update(account).await?)?;
    let new =
        old.checked_sub(dollars).ok_or_else(|| Error::veto(format!("{account} has ${old}")))?;
    txn.put(account, new.to_string()).await?;
    Ok(new)
}
