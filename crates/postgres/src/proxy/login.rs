//! From a client's first message to its first `ReadyForQuery`.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use pgwire::messages::{
    PgWireFrontendMessage as Frontend,
    cancel::CancelRequest,
    startup::{Authentication, BackendKeyData, NegotiateProtocolVersion, SecretKey, Startup},
};
use subtle::ConstantTimeEq;
use tokio::{sync::Notify, time::timeout};

use super::{
    Proxy, client::Client, listener::Pass, rights::Rights, session::Session, variables::Variables,
};
use crate::{lock, report::Report};

const PATIENCE: Duration = Duration::from_secs(15);
const PROTOCOL_3_0: i32 = 3 << 16;

/// Nothing if the client only came to cancel another's statement.
pub async fn admit(
    proxy: &Arc<Proxy>,
    client: &mut Client,
    pass: Pass,
    has_room: bool,
) -> Result<Option<Session>, Report> {
    let login = async {
        match client.receive().await? {
            Frontend::CancelRequest(request) => {
                cancel(proxy, request);
                Ok(None)
            }
            Frontend::Startup(_) if client.owes_tls() => Err(Report::new(
                "28000",
                "the proxy requires TLS. Connect with sslmode=verify-full",
            )),
            Frontend::Startup(_) if !has_room => Err(Report::new("53300", "too many clients")),
            Frontend::Startup(startup) => start(proxy, client, pass, startup).await.map(Some),
            _ => Err(Report::new("08P01", "expected a startup message")),
        }
    };
    timeout(PATIENCE, login).await.map_err(|_| Report::new("57014", "the login took too long"))?
}

fn cancel(proxy: &Proxy, request: CancelRequest) {
    if let SecretKey::I32(secret) = request.secret_key
        && let Some(session) = lock(&proxy.cancellations).get(&(request.pid, secret))
        && let Some(cancelled) = session.upgrade()
    {
        cancelled.notify_waiters();
    }
}

async fn start(
    proxy: &Arc<Proxy>,
    client: &mut Client,
    pass: Pass,
    startup: Startup,
) -> Result<Session, Report> {
    let (extensions, mut parameters): (BTreeMap<_, _>, BTreeMap<_, _>) =
        startup.parameters.into_iter().partition(|(name, _)| name.starts_with("_pq_."));
    if startup.protocol_number_minor > 0 || !extensions.is_empty() {
        client.send(NegotiateProtocolVersion::new(PROTOCOL_3_0, extensions.into_keys().collect()));
    }
    let rights = Rights::new(pass.user, authenticate(client, pass).await?);
    client.send(Authentication::Ok);
    client.note_admitted();

    let user = parameters.remove("user").unwrap_or_default();
    let database = parameters.remove("database").unwrap_or_else(|| user.clone());
    let mut settings = settings_in(&parameters.remove("options").unwrap_or_default())?;
    settings.extend(parameters);
    let variables = Variables::at_login(proxy, (&user, &database), settings).await?;

    let random = getrandom::u64().map_err(|error| Report::new("58000", error))?;
    let (key, cancelled) = (((random >> 33) as i32, random as i32), Arc::new(Notify::new()));
    let cancellations = &mut *lock(&proxy.cancellations);
    cancellations.retain(|_, it| it.strong_count() > 0);
    cancellations.insert(key, Arc::downgrade(&cancelled));
    client.send(BackendKeyData::new(key.0, SecretKey::I32(key.1)));
    Ok(Session::new(proxy.clone(), variables, cancelled, rights))
}

/// True if it may only read.
async fn authenticate(client: &mut Client, pass: Pass) -> Result<bool, Report> {
    if pass.is_granted {
        return Ok(false);
    }
    if pass.password.is_none() && pass.reader_password.is_none() {
        return Err(Report::new(
            "28000",
            "without a password, only the proxy's own user may connect",
        ));
    }
    client.send(Authentication::CleartextPassword);
    client.flush().await?;
    let Frontend::PasswordMessageFamily(given) = client.receive().await? else {
        return Err(Report::new("08P01", "expected a password"));
    };
    let given = given.into_password()?.password;
    let is_given = |it: Arc<str>| it.as_bytes().ct_eq(given.as_bytes()).into();
    match [pass.reader_password, pass.password].map(|it| it.is_some_and(is_given)) {
        [false, false] => Err(Report::new("28P01", "password authentication failed")),
        [is_reader, _] => Ok(is_reader),
    }
}

/// Reads `-c name=value --name=value`, in which a backslash escapes a space.
fn settings_in(options: &str) -> Result<Vec<(String, String)>, Report> {
    let options = options.replace("\\ ", "\0");
    let setting = |word: &str| {
        let word = word.replace('\0', " ");
        let pair = word.strip_prefix("--").or_else(|| word.strip_prefix("-c")).unwrap_or(&word);
        let wrong = || Report::new("42601", format!("the option {word:?} is not `-c name=value`"));
        let (name, value) = pair.split_once('=').ok_or_else(wrong)?;
        Ok((name.replace('-', "_"), value.replace("\\\\", "\\")))
    };
    options.split_whitespace().filter(|&it| it != "-c").map(setting).collect()
}
