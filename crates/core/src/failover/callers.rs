//! A copy says with which list of callers it was last served, so that no move gives anybody a right.

use amalgam_wire::record::ServiceCopy;

use crate::context::Context;

/// The protocol from which a copy names the host with the list, and that from which it has the list's digest.
const HOST_SINCE: u32 = 12;
const DIGEST_SINCE: u32 = 13;

/// Gives a new copy this host's list, unless that is not the one that the `old` copy was served with. An admin that has
/// reloaded the config of the serving host has made its list the one that counts, which `is_confirmed` says.
pub(super) fn note(
    cx: &Context,
    server: &str,
    old: Option<&ServiceCopy>,
    is_confirmed: bool,
    copy: &mut ServiceCopy,
) {
    let (lists, protocol) = (&cx.rights.lists, cx.config.placement.protocol());
    let own = lists.of(&cx.config, server);
    let must_match = old.filter(|_| !is_confirmed || own.is_none());
    (copy.callers_listed_on, copy.callers_digest) =
        match lists.closure(&cx.config, server, must_match) {
            Some(_) => old.map(|it| (it.callers_listed_on, it.callers_digest)).unwrap_or_default(),
            None => (
                own.map(|_| cx.config.host).filter(|_| protocol >= HOST_SINCE),
                own.map(|(_, it)| it.digest).filter(|_| protocol >= DIGEST_SINCE),
            ),
        };
}

/// Why this host would not take the same calls as the one that has this copy.
pub(super) fn difference(cx: &Context, server: &str, copy: Option<&ServiceCopy>) -> Option<String> {
    let lists = &cx.rights.lists;
    lists.closure(&cx.config, server, copy).or_else(|| {
        let (name, _) = lists.of(&cx.config, server)?;
        (copy?.callers_listed_on.is_none() && cx.config.placement.protocol() >= DIGEST_SINCE).then(
            || {
                format!(
                    "it lists the service's callers, and the serving host does not: make \
                 [access.calls.{name}] the same on both, and reload"
                )
            },
        )
    })
}
