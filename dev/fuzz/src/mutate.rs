//! Three ways to spoil a sample: as bytes, as a protocol buffer that stays well-formed, and by size.

use amalgam_wire::replica::Part;
use prost::encoding::{decode_varint, encode_varint};
use rand::{
    Rng,
    rngs::SmallRng,
    seq::{IndexedRandom, IteratorRandom},
};

/// Small messages take many times their size once they are read.
const REPEATED_BYTES_MAX: usize = 256 << 10;

/// Flips, overwrites, removes, repeats or splices in a few bytes.
pub fn bytes(rng: &mut SmallRng, sample: &[u8], donor: &[u8]) -> Vec<u8> {
    let mut bytes = sample.to_vec();
    for _ in 0..rng.random_range(1..4) {
        let at = rng.random_range(0..=bytes.len());
        let span = at..bytes.len().min(at + rng.random_range(1..12));
        match rng.random_range(0..8) {
            0 | 1 if at < bytes.len() => bytes[at] ^= 1 << rng.random_range(0..8),
            2 => bytes[span].fill(*[0, 0x7f, 0x80, 0xff, b'9'].choose(rng).unwrap()),
            3 => rng.fill(&mut bytes[span]),
            4 => drop(bytes.drain(span)),
            5 => bytes.truncate(at),
            6 => drop(bytes.splice(at..at, bytes[span].repeat(rng.random_range(1..200)))),
            _ => {
                let from = rng.random_range(0..=donor.len());
                bytes.splice(span, donor[from..].iter().take(rng.random_range(0..64)).copied());
            }
        }
    }
    bytes
}

/// Changes, drops, repeats or renumbers a few fields, at any depth, whatever the message's type.
pub fn message(rng: &mut SmallRng, sample: &[u8], donor: &[u8]) -> Vec<u8> {
    let mut message = sample.to_vec();
    for _ in 0..rng.random_range(1..3) {
        message = change_one_field(rng, &message, donor);
    }
    message
}

/// Makes one field, at any depth, about so much longer: with filler, or by repeating it.
pub fn inflate(rng: &mut SmallRng, message: &[u8], bytes: usize) -> Vec<u8> {
    let mut fields = parse(message).unwrap_or_default();
    let delimited = |at: &usize| matches!(fields[*at].1, Value::Delimited(_));
    let Some(at) = (0..fields.len()).filter(delimited).choose(rng) else {
        // In an error that quotes it, each of these bytes takes five.
        return vec![1; bytes];
    };
    if rng.random_ratio(1, 8) {
        let once = encode(&fields[at..=at]);
        return [message, &once.repeat(bytes.min(REPEATED_BYTES_MAX) / once.len())].concat();
    }
    if let Value::Delimited(inner) = &mut fields[at].1 {
        *inner = inflate(rng, inner, bytes);
    }
    encode(&fields)
}

/// Fills about so many bytes with empty copies of one field, at any depth.
pub fn multiply(rng: &mut SmallRng, message: &[u8], bytes: usize) -> Vec<u8> {
    let mut fields = parse(message).unwrap_or_default();
    let delimited = fields.iter_mut().filter_map(|(number, value)| match value {
        Value::Delimited(inner) => Some((*number, inner)),
        _ => None,
    });
    let Some((number, inner)) = delimited.choose(rng) else { return message.to_vec() };
    if rng.random_ratio(1, 3) {
        let once = encode(&[(number, Value::Delimited(Vec::new()))]);
        return [message, &once.repeat(bytes / once.len())].concat();
    }
    *inner = multiply(rng, inner, bytes);
    encode(&fields)
}

/// Makes a part a whole with a good checksum, so that what it holds is read.
pub fn vouch_for(part: &mut Part) {
    if part.offset == 0 {
        (part.whole_len, part.whole_checksum) =
            (part.bytes.len() as u64, crc32c::crc32c(&part.bytes));
    }
}

#[derive(Clone)]
enum Value {
    Varint(u64),
    Fixed64(u64),
    Delimited(Vec<u8>),
    Fixed32(u32),
}

fn change_one_field(rng: &mut SmallRng, message: &[u8], donor: &[u8]) -> Vec<u8> {
    let Some(mut fields) = parse(message).filter(|fields| !fields.is_empty()) else {
        return bytes(rng, message, donor);
    };
    let at = rng.random_range(0..fields.len());
    let donors = parse(donor).unwrap_or_default();
    match (rng.random_range(0..16), &mut fields[at]) {
        (0, _) => drop(fields.remove(at)),
        (1, _) => fields.push(fields[at].clone()),
        (2, (number, _)) => *number = rng.random_range(1..52),
        (3, _) => fields.extend(donors.choose(rng).cloned()),
        (_, (_, Value::Varint(value) | Value::Fixed64(value))) => *value = number(rng, *value),
        (_, (_, Value::Fixed32(value))) => *value = number(rng, (*value).into()) as u32,
        (_, (own_number, Value::Delimited(inner))) => {
            let donor = donors.iter().find_map(|field| match field {
                (number, Value::Delimited(inner)) if number == own_number => Some(&inner[..]),
                _ => None,
            });
            *inner = change_one_field(rng, inner, donor.unwrap_or_default());
        }
    }
    encode(&fields)
}

/// Near the old value, near zero, or near a power of two at which arithmetic overflows.
pub fn number(rng: &mut SmallRng, old: u64) -> u64 {
    let near = match rng.random_range(0..4) {
        0 | 1 => old,
        2 => 2,
        _ => *[0, 1 << 20, 1 << 31, 1 << 32, 1 << 62, 1 << 63].choose(rng).unwrap(),
    };
    near.wrapping_add_signed(rng.random_range(-3..=3))
}

fn parse(mut bytes: &[u8]) -> Option<Vec<(u64, Value)>> {
    let mut fields = Vec::new();
    while !bytes.is_empty() {
        let key = decode_varint(&mut bytes).ok().filter(|key| key >> 3 > 0)?;
        let value = match key & 7 {
            0 => Value::Varint(decode_varint(&mut bytes).ok()?),
            1 => Value::Fixed64(u64::from_le_bytes(bytes.split_off(..8)?.try_into().ok()?)),
            2 => {
                let len = decode_varint(&mut bytes).ok()? as usize;
                Value::Delimited(bytes.split_off(..len)?.to_vec())
            }
            5 => Value::Fixed32(u32::from_le_bytes(bytes.split_off(..4)?.try_into().ok()?)),
            _ => return None,
        };
        fields.push((key >> 3, value));
    }
    Some(fields)
}

fn encode(fields: &[(u64, Value)]) -> Vec<u8> {
    let mut bytes = Vec::new();
    for (number, value) in fields {
        let (wire_type, varint, rest): (_, _, &[u8]) = match value {
            Value::Varint(value) => (0, Some(*value), &[]),
            Value::Fixed64(value) => (1, None, &value.to_le_bytes()),
            Value::Delimited(inner) => (2, Some(inner.len() as u64), inner),
            Value::Fixed32(value) => (5, None, &value.to_le_bytes()),
        };
        for varint in [number << 3 | wire_type].into_iter().chain(varint) {
            encode_varint(varint, &mut bytes);
        }
        bytes.extend_from_slice(rest);
    }
    bytes
}
