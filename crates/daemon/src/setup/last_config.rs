//! Makes a host's config from what is left of it, for a backup, a restore, a rescue and a replacement alike.
//!
//! A server without a list of callers is open to all, so a list must never get lost on the way. No file's time counts,
//! since copying changes it. See `journal/one-source-for-a-hosts-config.md`.

use std::collections::{BTreeMap, BTreeSet};

use amalgam_wire::HostId;
use anyhow::Result;
use toml::{Table, Value};

use super::{Options, host_name};

/// A config's options, and in words where they come from and what they lack.
pub type Found = (Options, String);

/// The protocol of the first release that had lists of callers. Such a release gives its guardians its config. So in a
/// fleet with an earlier protocol, a host of which they have none has had no list.
pub const LISTS_SINCE: u32 = 12;

const LISTS: &str = "access.calls.";
const UNKNOWN: &str = "access.calls_are_unknown";

/// What is left of one host's config.
#[derive(Default)]
pub struct Traces {
    /// The one that it has last loaded, by the word of its guardians.
    pub loaded: Option<Found>,
    /// The file that it would start with, or one that the operator has named in its place.
    pub own: Option<Found>,
    /// The operator's copies, which may be of any age. The likeliest comes first.
    pub copies: Vec<Found>,
    /// Its log is left, and so is whatever its lists have guarded.
    pub has_log: bool,
    /// Another host admits more users than root and the daemon's, who are trusted with everything anyway.
    pub has_other_users: bool,
}

impl Traces {
    /// The config, which allows nothing that the host had forbidden. `shared` gives that of a host with no trace.
    pub fn into_config(self, shared: impl FnOnce() -> Result<Found>) -> Result<Found> {
        let is_known = self.own.is_some()
            || self.loaded.is_some()
            || !self.has_log && (!self.copies.is_empty() || !self.has_other_users);
        let mut copies = self.copies.into_iter();
        let (mut options, mut account) = match (self.own, self.loaded) {
            // Either may be the older one.
            (Some((own, account)), Some((loaded, _))) => {
                let narrowed = own.narrowed_by(&loaded);
                let changes = name_changes(
                    &own,
                    &narrowed,
                    "Its guardians have another config, so it allows only what both do in",
                );
                (narrowed, account + &changes)
            }
            (own, loaded) => own.or(loaded).or_else(|| copies.next()).map_or_else(shared, Ok)?,
        };
        for (copy, _) in copies {
            let whole = options.with_lists_of(&copy);
            account += &name_changes(&options, &whole, "From the operator's copy it also has");
            options = whole;
        }
        if !is_known {
            options = options.with_unknown_calls();
        }
        if options.has_unknown_calls() {
            account += &format!(
                " Who may call its servers is NOT KNOWN, so they are closed: put its [access] right, delete {UNKNOWN}, and reload."
            );
        }
        Ok((options, account))
    }
}

/// The file in which a guardian keeps a ward's config, after a line with the time at which the ward loaded it.
pub(crate) fn ward_config_name(ward: HostId) -> String {
    format!("config-of-{}", host_name(ward))
}

/// The latest config in those files of a ward's guardians, and how many of them have it.
pub fn latest_loaded(files: &[String]) -> Option<(&str, usize)> {
    let dated = files.iter().filter_map(|file| {
        let (loaded_at, text) = file.split_once('\n')?;
        Some((loaded_at.parse::<u64>().ok()?, text))
    });
    let (_, latest) = dated.clone().max()?;
    Some((latest, dated.filter(|(_, text)| *text == latest).count()))
}

/// A sentence with the keys in which the two differ, if there are any.
pub fn name_changes(before: &Options, after: &Options, lead: &str) -> String {
    let (before, after) = (before.by_key(), after.by_key());
    let keys = BTreeSet::from_iter(before.keys().chain(after.keys()));
    let changed = keys.into_iter().filter(|&key| before.get(key) != after.get(key));
    match Vec::from_iter(changed.cloned()).join(", ").as_str() {
        "" => String::new(),
        keys => format!(" {lead} {keys}."),
    }
}

impl Options {
    /// Whether it admits any user but root and the daemon's, or restricts those.
    pub fn has_access(&self) -> bool {
        self.by_key().keys().any(|it| it.starts_with("access."))
    }

    /// Whether any server is closed to some.
    pub fn has_lists(&self) -> bool {
        self.by_key().keys().any(|it| it.starts_with(LISTS)) || self.has_unknown_calls()
    }

    /// Whether the server or service with this name is closed to some.
    pub fn lists_callers(&self, name: &str) -> bool {
        self.by_key().contains_key(&format!("{LISTS}{name}")) || self.has_unknown_calls()
    }

    fn has_unknown_calls(&self) -> bool {
        self.by_key().get(UNKNOWN).and_then(Value::as_bool) == Some(true)
    }

    /// The same, with the lists of callers that only the other has.
    pub fn with_lists_of(&self, other: &Self) -> Self {
        let lists = other.by_key().into_iter().filter(|(key, _)| key.starts_with(LISTS));
        Self::from_keys(lists.chain(self.by_key()).collect())
    }

    /// The same, but its servers take no call that the other's lists refuse.
    pub fn within_lists_of(&self, other: &Self) -> Self {
        let lists = other.by_key().into_iter().filter(|(key, _)| key.starts_with(LISTS));
        self.narrowed_by(&Self::from_keys(self.by_key().into_iter().chain(lists).collect()))
    }

    /// The same, with the other's `[access]` in the place of its own.
    pub(super) fn with_access_of(&self, other: &Self) -> Self {
        let own = self.by_key().into_iter().filter(|(key, _)| !key.starts_with("access."));
        let access = other.by_key().into_iter().filter(|(key, _)| key.starts_with("access."));
        Self::from_keys(own.chain(access).collect())
    }

    fn with_unknown_calls(&self) -> Self {
        let mut keys = self.by_key();
        keys.insert(UNKNOWN.into(), true.into());
        Self::from_keys(keys)
    }

    /// The same, with only the rights that both give.
    pub fn narrowed_by(&self, other: &Self) -> Self {
        let (ours, theirs) = (self.by_key(), other.by_key());
        let (mut keys, mut is_sure) = (ours.clone(), true);
        for key in ours.keys().chain(theirs.keys()).filter(|it| it.starts_with("access.")) {
            let narrowed = match (ours.get(key), theirs.get(key)) {
                (one, other) if one == other => continue,
                (Some(Value::Table(one)), Some(Value::Table(other))) => {
                    let [one, other] =
                        [one, other].map(|it| Users::of(it.get("callers"), it.get("readers")));
                    let both = one.and(&other);
                    is_sure &= both.restrains_as(&one) && both.restrains_as(&other);
                    let lists = [("callers", both.writers), ("readers", both.readers)];
                    Some(Table::from_iter(lists.map(|(name, it)| (name.into(), array(it)))).into())
                }
                (one, other) if key.starts_with(LISTS) => one.or(other).cloned(),
                _ if key == UNKNOWN => {
                    (self.has_unknown_calls() || other.has_unknown_calls()).then(|| true.into())
                }
                _ if key == "access.readers" => {
                    let [one, other] = [&ours, &theirs].map(Users::of_host);
                    let both = one.and(&other);
                    is_sure &= both.restrains_as(&one) && both.restrains_as(&other);
                    Some(array(both.readers))
                }
                (Some(one), Some(other)) => {
                    Some(array(&entries(Some(one)) & &entries(Some(other))))
                }
                _ => None,
            };
            match narrowed {
                Some(value) => keys.insert(key.clone(), value),
                None => keys.remove(key),
            };
        }
        let narrowed = Self::from_keys(keys);
        if is_sure { narrowed } else { narrowed.with_unknown_calls() }
    }
}

/// Entries as a config has them. One among the readers may take a right from one among the writers.
struct Users {
    writers: BTreeSet<String>,
    readers: BTreeSet<String>,
}

impl Users {
    fn of(writers: Option<&Value>, readers: Option<&Value>) -> Self {
        Self { writers: entries(writers), readers: entries(readers) }
    }

    fn of_host(keys: &BTreeMap<String, Value>) -> Self {
        let mut users = Self::of(keys.get("access.clients"), keys.get("access.readers"));
        let holders = keys.iter().filter(|(key, _)| key.starts_with("access.services."));
        users.writers.extend(holders.flat_map(|(_, it)| entries(Some(it))));
        users
    }

    fn and(&self, other: &Self) -> Self {
        let admitted = &(&self.writers | &self.readers) & &(&other.writers | &other.readers);
        Self {
            writers: &self.writers & &other.writers,
            readers: &admitted & &(&self.readers | &other.readers),
        }
    }

    /// False if a reader that this lacks may be among its writers, by a number or a group.
    fn restrains_as(&self, wider: &Self) -> bool {
        let is_name = |it: &String| !it.starts_with('@') && it.parse::<u32>().is_err();
        let mut dropped = wider.readers.difference(&self.readers).filter(|it| *it != "*");
        dropped.all(|reader| self.writers.iter().all(|writer| is_name(reader) && is_name(writer)))
    }
}

fn entries(list: Option<&Value>) -> BTreeSet<String> {
    let list = list.and_then(Value::as_array).into_iter().flatten();
    list.filter_map(Value::as_str).map(Into::into).collect()
}

fn array(entries: BTreeSet<String>) -> Value {
    Vec::from_iter(entries).into()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn found(access: &str) -> Found {
        let text = Options::default().config_text("host-0").unwrap() + "[access]\n" + access;
        (Options::parse(&text).unwrap(), String::new())
    }

    #[track_caller]
    fn assert_gives(traces: Traces, access: &str) {
        let (options, _) = traces.into_config(|| Ok(found("clients = ['shared']"))).unwrap();
        assert_eq!(options.by_key(), found(access).0.by_key());
    }

    #[test]
    fn the_guardians_count_before_a_copy_but_no_list_is_dropped() {
        let loaded = Some(found("clients = ['a']\ncalls.x.callers = ['a']"));
        let copies = vec![found("clients = ['b']\ncalls.x.callers = ['b']\ncalls.y = {}")];
        let traces = Traces { loaded, copies, has_log: true, ..Traces::default() };
        assert_gives(traces, "clients = ['a']\ncalls.x.callers = ['a']\ncalls.y = {}");
    }

    #[test]
    fn a_hosts_file_and_its_guardians_give_only_what_both_allow() {
        let one = "clients = ['a', 'b', 'c']\nadmins = ['a']\ncalls.x.callers = ['a', 'b', 'c']\ncalls.y = {}";
        let other =
            "clients = ['a']\nreaders = ['b']\ncalls.x = { callers = ['a'], readers = ['b', '*'] }";
        let both = "clients = ['a']\nreaders = ['b']\ncalls.x = { callers = ['a'], readers = ['b'] }\ncalls.y = {}";
        for (own, loaded) in [(one, other), (other, one)] {
            assert_gives(
                Traces { own: Some(found(own)), loaded: Some(found(loaded)), ..Traces::default() },
                both,
            );
        }
    }

    #[test]
    fn a_reader_is_not_dropped_silently_beside_a_group_that_may_write() {
        let (own, loaded) =
            (found("clients = ['@staff']"), found("clients = ['@staff']\nreaders = ['temp']"));
        let traces = Traces { own: Some(own), loaded: Some(loaded), ..Traces::default() };
        assert_gives(traces, "clients = ['@staff']\nreaders = []\ncalls_are_unknown = true");
    }

    #[test]
    fn a_host_whose_lists_cannot_be_known_is_closed() {
        let closed = "clients = ['shared']\ncalls_are_unknown = true";
        assert_gives(Traces { has_log: true, ..Traces::default() }, closed);
        assert_gives(Traces { has_other_users: true, ..Traces::default() }, closed);
        let copies = vec![found("clients = ['shared']")];
        assert_gives(Traces { has_log: true, copies, ..Traces::default() }, closed);
        assert_gives(Traces::default(), "clients = ['shared']");
    }
}
