//! What a connection string says about TLS, in libpq's words. `tokio-postgres` knows only a few of them.

use std::{collections::BTreeMap, net::IpAddr, path::PathBuf};

use percent_encoding::percent_decode_str;

/// Each with the variable that stands in for it.
const KEYS: [(&str, &str); 5] = [
    ("sslmode", "PGSSLMODE"),
    ("sslrootcert", "PGSSLROOTCERT"),
    ("sslcert", "PGSSLCERT"),
    ("sslkey", "PGSSLKEY"),
    ("sslnegotiation", "PGSSLNEGOTIATION"),
];

#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
pub enum Mode {
    Disable,
    Allow,
    Prefer,
    Require,
    VerifyCa,
    VerifyFull,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Roots {
    File(PathBuf),
    System,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Options {
    pub mode: Mode,
    /// Those by which the server is verified. Nothing if it is not.
    pub roots: Option<Roots>,
    /// The files with our own certificate and its key.
    pub identity: Option<(PathBuf, PathBuf)>,
    /// The handshake comes first, as PostgreSQL 17 allows.
    pub is_direct: bool,
    /// If no mode was given: those by which a server is verified that is not on this machine.
    pub default_roots: Option<Roots>,
}

impl Options {
    /// Also gives the rest of the string. `variable` reads the environment.
    pub fn take_from(
        address: &str,
        variable: impl Fn(&str) -> Option<String>,
    ) -> Result<(Self, String), String> {
        let (mut given, rest) = split(address);
        if given.get("sslmode").is_some_and(String::is_empty) {
            return Err("sslmode is empty. Give it a value, or leave it out".into());
        }
        let [mode, roots, cert, key, negotiation] = KEYS.map(|(key, name)| {
            given.remove(key).or_else(|| variable(name)).filter(|it| !it.is_empty())
        });
        let mut roots =
            roots.map(|it| if it == "system" { Roots::System } else { Roots::File(it.into()) });
        let is_default = mode.is_none() && roots.is_none();
        let mode = match mode.as_deref() {
            None if roots == Some(Roots::System) => Mode::VerifyFull,
            Some("disable") => Mode::Disable,
            Some("allow") => Mode::Allow,
            None | Some("prefer") => Mode::Prefer,
            Some("require") => Mode::Require,
            Some("verify-ca") => Mode::VerifyCa,
            Some("verify-full") => Mode::VerifyFull,
            Some(other) => {
                return Err(format!(
                    "sslmode is {other:?}, and must be disable, allow, prefer, require, verify-ca or verify-full"
                ));
            }
        };
        let is_direct = match negotiation.as_deref() {
            None | Some("postgres") => false,
            Some("direct") if mode >= Mode::Require => true,
            _ => return Err(
                "sslnegotiation must be postgres, or direct with an sslmode of require or above"
                    .into(),
            ),
        };
        let usual = variable("HOME").map(|it| PathBuf::from(it).join(".postgresql/root.crt"));
        let usual = usual.filter(|it| it.exists()).map(Roots::File);
        let default_roots = is_default.then(|| usual.clone().unwrap_or(Roots::System));
        match (mode, &roots) {
            (Mode::Disable, _) => roots = None,
            (Mode::VerifyFull, Some(_)) => {}
            (_, Some(Roots::System)) => {
                return Err("anybody can get a certificate from the roots of sslrootcert=system. Use sslmode=verify-full".into());
            }
            (Mode::Allow | Mode::Prefer, Some(_)) => {
                return Err("sslrootcert is given, but this sslmode would go on without TLS. Use sslmode=verify-full".into());
            }
            (Mode::Allow | Mode::Prefer, None) | (_, Some(_)) => {}
            (_, None) => roots = usual,
        }
        if mode >= Mode::VerifyCa && roots.is_none() {
            return Err("this sslmode verifies the server, and there is no ~/.postgresql/root.crt. Give sslrootcert=FILE, or sslrootcert=system".into());
        }
        if cert.is_some() != key.is_some() {
            return Err("give both sslcert and sslkey, or neither".into());
        }
        let identity = cert.zip(key).map(|(cert, key)| (cert.into(), key.into()));
        Ok((Self { mode, roots, identity, is_direct, default_roots }, rest))
    }

    /// Those for one server. Unlike libpq, this trusts no network unless it is told to.
    pub fn for_server(&self, address: IpAddr) -> Self {
        let address = address.to_canonical();
        let is_here = address.is_loopback() || address.is_unspecified();
        match &self.default_roots {
            Some(roots) if !is_here => {
                Self { mode: Mode::VerifyFull, roots: Some(roots.clone()), ..self.clone() }
            }
            _ => Self { default_roots: None, ..self.clone() },
        }
    }
}

/// The values of [`KEYS`], and the string without them. What is malformed stays there, for the library to refuse.
fn split(address: &str) -> (BTreeMap<String, String>, String) {
    let mut given = BTreeMap::new();
    let mut take = |key: String, value: String| {
        let is_ours = KEYS.iter().any(|it| it.0 == key);
        given.extend(is_ours.then_some((key, value)));
        is_ours
    };
    if ["postgres://", "postgresql://"].iter().any(|it| address.starts_with(it)) {
        // As the library has it, the user and password end at the first `@`.
        let from = address.find('@').unwrap_or(0);
        let Some(at) = address[from..].find('?') else { return (given, address.into()) };
        let (start, query) = address.split_at(from + at + 1);
        let decode = |it: &str| percent_decode_str(it).decode_utf8_lossy().into_owned();
        let others = query.split('&').filter(|pair| {
            !pair.split_once('=').is_some_and(|(key, value)| take(decode(key), decode(value)))
        });
        let rest = format!("{start}{}", Vec::from_iter(others).join("&"));
        return (given, rest);
    }
    let (mut rest, mut text) = (String::new(), address);
    while let Some((key, value, after)) = first_pair(text) {
        rest += if take(key, value) { " " } else { &text[..text.len() - after.len()] };
        text = after;
    }
    (given, rest + text)
}

/// A `key = value`, whose value may have quotes and backslashes, and what follows.
fn first_pair(text: &str) -> Option<(String, String, &str)> {
    let (key, rest) = text.split_once('=')?;
    let rest = rest.trim_start();
    let quoted = rest.strip_prefix('\'');
    let (mut chars, mut value) = (quoted.unwrap_or(rest).chars(), String::new());
    loop {
        match chars.next() {
            Some('\\') => value.extend(chars.next()),
            Some('\'') if quoted.is_some() => break,
            None if quoted.is_some() => return None,
            Some(it) if quoted.is_some() || !it.is_whitespace() => value.push(it),
            _ => break,
        }
    }
    Some((key.trim().to_owned(), value, chars.as_str()))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read(address: &str) -> Result<(Options, String), String> {
        Options::take_from(address, |_| None)
    }

    #[test]
    fn its_options_are_taken_from_either_form_and_from_no_other_value() {
        for address in [
            r"host=h sslmode = 'verify-full' password='a sslmode=disable' sslrootcert=/a\ b",
            "postgres://u:a%20sslmode=disable@h?sslmode=verify-full&port=1&sslrootcert=%2Fa%20b",
        ] {
            let (options, rest) = read(address).unwrap();
            assert_eq!(
                (options.mode, options.roots),
                (Mode::VerifyFull, Some(Roots::File("/a b".into())))
            );
            let config: tokio_postgres::Config = rest.parse().unwrap();
            assert_eq!(config.get_password(), Some(&b"a sslmode=disable"[..]));
        }
        let environment = |name: &str| (name == "PGSSLMODE").then(|| "require".to_owned());
        assert_eq!(Options::take_from("host=h", environment).unwrap().0.mode, Mode::Require);
    }

    #[test]
    fn a_server_on_another_machine_is_verified_by_default() {
        for (address, server, expected) in [
            ("host=db.example", "192.0.2.1", (Mode::VerifyFull, Some(Roots::System))),
            ("host=localhost", "2001:db8::1", (Mode::VerifyFull, Some(Roots::System))),
            ("host=db.example sslmode=prefer", "192.0.2.1", (Mode::Prefer, None)),
            ("host=db.example", "127.0.1.1", (Mode::Prefer, None)),
            ("host=localhost", "::ffff:127.0.0.1", (Mode::Prefer, None)),
        ] {
            let options = read(address).unwrap().0.for_server(server.parse().unwrap());
            assert_eq!((options.mode, options.roots), expected, "{address} at {server}");
        }
    }

    #[tokio::test]
    async fn by_default_another_machine_without_tls_gets_no_login() {
        use tokio::io::{AsyncReadExt, AsyncWriteExt};
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let stream = tokio::net::TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let (mut server, mut heard) = (listener.accept().await.unwrap().0, Vec::new());
        server.write_u8(b'N').await.unwrap();
        let options = read("host=db.example").unwrap().0.for_server([192, 0, 2, 1].into());
        let refusal = options.secure(stream, "db.example").await.err().unwrap();
        assert!(refusal.to_string().contains("sslmode=prefer"), "{refusal}");
        assert_eq!(server.read_to_end(&mut heard).await.unwrap(), 8);
    }

    #[test]
    fn options_that_would_verify_less_than_they_seem_to_are_refused() {
        for address in [
            "sslmode=verify",
            "host=h sslmode=",
            "postgres://h?sslmode=",
            "sslmode=verify-ca",
            "sslrootcert=/a",
            "sslmode=verify-ca sslrootcert=system",
            "sslnegotiation=direct",
            "sslcert=/a",
        ] {
            assert!(read(address).is_err(), "{address}");
        }
    }
}
