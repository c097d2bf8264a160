//! What the escapes in strings and names stand for. Each function gives nothing where PostgreSQL gives an error.

/// For what is within `E'..'`.
pub fn backslashes(mut text: &str) -> Option<String> {
    let mut value = Vec::new();
    while let Some((plain, rest)) = text.split_once('\\') {
        value.extend(plain.bytes());
        let first = rest.chars().next()?;
        text = &rest[first.len_utf8()..];
        let character = match first {
            '0'..='7' => {
                text = rest;
                value.push(take_digits(&mut text, 8, 1..=3)? as u8);
                continue;
            }
            'x' => {
                value.push(take_digits(&mut text, 16, 1..=2).map_or(b'x', |it| it as u8));
                continue;
            }
            'u' | 'U' => {
                text = rest;
                take_character(&mut text, '\\', |text| {
                    let count = if text.starts_with('u') { 4 } else { 8 };
                    *text = text.strip_prefix(['u', 'U'])?;
                    take_digits(text, 16, count..=count)
                })?
            }
            'b' => '\x08',
            'f' => '\x0c',
            'n' => '\n',
            'r' => '\r',
            't' => '\t',
            'v' => '\x0b',
            other => other,
        };
        value.extend(character.encode_utf8(&mut [0; 4]).bytes());
    }
    value.extend(text.bytes());
    // In a database with another encoding, such bytes are valid.
    Some(String::from_utf8_lossy(&value).into())
}

/// For what is within `U&'..'` or `U&".."`, where `mark` begins an escape.
pub fn unicode(mut text: &str, mark: char) -> Option<String> {
    let mut value = String::new();
    while let Some((plain, rest)) = text.split_once(mark) {
        value.push_str(plain);
        text = rest.strip_prefix(mark).unwrap_or(rest);
        value.push(match rest.starts_with(mark) {
            true => mark,
            false => take_character(&mut text, mark, |text| {
                let count = if text.starts_with('+') { 6 } else { 4 };
                *text = text.strip_prefix('+').unwrap_or(text);
                take_digits(text, 16, count..=count)
            })?,
        });
    }
    Some(value + text)
}

/// Reads one code, or the two of a surrogate pair.
fn take_character(
    text: &mut &str,
    mark: char,
    take_code: impl Fn(&mut &str) -> Option<u32>,
) -> Option<char> {
    let first = take_code(text)?;
    char::from_u32(first).or_else(|| {
        *text = text.strip_prefix(mark)?;
        let pair = [u16::try_from(first).ok()?, u16::try_from(take_code(text)?).ok()?];
        char::decode_utf16(pair).next()?.ok()
    })
}

fn take_digits(text: &mut &str, radix: u32, count: std::ops::RangeInclusive<usize>) -> Option<u32> {
    let length = text.chars().take(*count.end()).take_while(|it| it.is_digit(radix)).count();
    let (digits, rest) = text.split_at(Some(length).filter(|it| count.contains(it))?);
    *text = rest;
    u32::from_str_radix(digits, radix).ok()
}
