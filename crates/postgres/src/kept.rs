//! How many statements a connection keeps. PostgreSQL needs about 30 bytes for each one of a prepared text.

const TEXTS_MAX: usize = 512;
const ALL_BYTES_MAX: usize = 1 << 20;
/// A longer text is likely to have its values in it, and not to come again.
const TEXT_BYTES_MAX: usize = 64 << 10;

pub fn is_worth_keeping(text: &str) -> bool {
    text.len() <= TEXT_BYTES_MAX
}

/// Whether these must go before another is kept.
pub fn are_too_many<'a>(texts: impl ExactSizeIterator<Item = &'a String>) -> bool {
    texts.len() >= TEXTS_MAX || texts.map(String::len).sum::<usize>() > ALL_BYTES_MAX
}
