//! Keys and values as text that is safe on a terminal, and that can be typed back.

use std::fmt::{self, Write};

use amalgam::Bytes;

/// Shows UTF-8 as it is, but for `\\`, `\t`, `\n`, and `\xNN` for each byte of anything unprintable.
pub struct Readable<'a>(pub &'a [u8]);

impl fmt::Display for Readable<'_> {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let in_hex = |out: &mut fmt::Formatter, bytes: &[u8]| {
            bytes.iter().try_for_each(|byte| write!(out, "\\x{byte:02x}"))
        };
        for chunk in self.0.utf8_chunks() {
            for letter in chunk.valid().chars() {
                match letter {
                    '\\' | '\t' | '\n' => write!(out, "{}", letter.escape_default())?,
                    ' '..='~' => out.write_char(letter)?,
                    _ if is_printable(letter) => out.write_char(letter)?,
                    _ => in_hex(out, letter.encode_utf8(&mut [0; 4]).as_bytes())?,
                }
            }
            in_hex(out, chunk.invalid())?;
        }
        Ok(())
    }
}

/// Asked of a letter that follows another, so that an accent or a vowel sign counts.
fn is_printable(letter: char) -> bool {
    format!("a{letter}").escape_debug().count() == 2
}

/// The inverse of [`Readable`].
pub fn parse(text: &str) -> Result<Bytes, String> {
    let (mut bytes, mut rest) = (Vec::new(), text.as_bytes());
    let digit = |byte: &u8| char::from(*byte).to_digit(16);
    while !rest.is_empty() {
        let byte;
        (byte, rest) = match rest {
            [b'\\', b'\\', rest @ ..] => (b'\\', rest),
            [b'\\', b't', rest @ ..] => (b'\t', rest),
            [b'\\', b'n', rest @ ..] => (b'\n', rest),
            [b'\\', b'x', high, low, rest @ ..]
                if let Some((high, low)) = digit(high).zip(digit(low)) =>
            {
                ((high * 16 + low) as u8, rest)
            }
            [byte, rest @ ..] if *byte != b'\\' => (*byte, rest),
            _ => return Err(r"a backslash must begin \\, \t, \n, or a byte such as \x00".into()),
        };
        bytes.push(byte);
    }
    Ok(bytes.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn text_stays_text_and_all_else_is_escaped_so_that_it_can_be_typed_back() {
        for (bytes, text) in [
            ("café \"नमस्ते\" 茶".as_bytes(), "café \"नमस्ते\" 茶"),
            (b"a\tb\n\\x", r"a\tb\n\\x"),
            (b"\x00\x1b[2J\r\x7f\xff\xc3", r"\x00\x1b[2J\x0d\x7f\xff\xc3"),
            ("\u{202e}\u{9b}".as_bytes(), r"\xe2\x80\xae\xc2\x9b"),
        ] {
            assert_eq!(Readable(bytes).to_string(), text);
            assert_eq!(parse(text).unwrap(), bytes);
        }
        assert!([r"a\", r"\q", r"\x1", r"\x+1"].iter().all(|text| parse(text).is_err()));
    }
}
