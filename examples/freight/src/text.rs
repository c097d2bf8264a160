//! Requests and values as text.

use amalgam::{Bytes, Error, Result};

pub fn words(line: &[u8]) -> Result<Vec<&str>> {
    Ok(str::from_utf8(line).map_err(Error::rejected)?.split_whitespace().collect())
}

/// A name that is to go into a line of words. With a space in it, it would be read as another.
pub fn word(name: &str) -> Result<&str> {
    match name.is_empty() || name.contains(char::is_whitespace) {
        true => Err(Error::rejected(format!("{name:?} is not one word"))),
        false => Ok(name),
    }
}

pub fn number(text: impl AsRef<[u8]>) -> Result<u64> {
    let text = String::from_utf8_lossy(text.as_ref());
    text.parse().map_err(|_| Error::rejected(format!("{text:?} is not a whole number")))
}

/// A number in a store, where nothing counts as zero.
pub fn stored(value: Option<Bytes>) -> Result<u64> {
    value.map_or(Ok(0), number)
}
