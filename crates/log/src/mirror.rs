//! The second copy of the log's end.
//!
//! Frames that follow damage tell what it has taken, but nothing follows the last page. So each force is
//! also written to the *mirror*: the same place in the file of the next segment, which is still a spare.
//! It counts once both are durable. The mirror gives way as the log comes to that file.
//!
//! Every force has a mirror, and each start makes the two copies alike. So the mirror shows where the segment
//! ends. Until the first force it holds a *vacancy*, which shows that the segment is empty.
//!
//! Format 7 forced without a mirror on a full disk, so a mirror may lack the first frames of its segment.

use super::format::{Header, Identity, Position};

/// Where the frames of a segment and its mirror end.
pub enum End {
    Sealed,
    /// The mirror has the last of them, and all from its first on. Or it shows that there are none.
    Mirrored(Position),
    /// It lacks some of those, or there is none.
    Unmirrored(Position),
}

/// Puts the mirror's frames in the place of those that a segment lacks from `place` on, and zeros after the last.
pub fn merge(identity: Identity, mut place: Position, bytes: &mut [u8], mirror: &[u8]) -> End {
    let (mut end, mut is_torn) = (End::Unmirrored(place), false);
    while !matches!(end, End::Sealed) {
        let start = place.offset as usize;
        let intact = |bytes: &[u8]| {
            let header = Header::decode(identity, place, &bytes[start..])?;
            header.contents(&bytes[start..]).is_some().then_some(header)
        };
        let (own, mirrored) = (intact(bytes), intact(mirror));
        let Some(header) = own.as_ref().or(mirrored.as_ref()) else { break };
        place.offset += header.frame_bytes();
        let frame = start..place.offset as usize;
        if own.is_none() {
            bytes[frame.clone()].copy_from_slice(&mirror[frame.clone()]);
        }
        let is_alike = bytes[frame.clone()] == mirror[frame];
        is_torn |= !is_alike && matches!(end, End::Mirrored(_));
        end = match is_alike && !is_torn {
            _ if header.is_seal() => End::Sealed,
            true => End::Mirrored(place),
            false => End::Unmirrored(place),
        };
    }
    let first = &mirror[place.offset as usize..];
    // A header without its contents is of a first force that had a mirror, and has torn it.
    if place == identity.start_of(place.segment)
        && (first.starts_with(&identity.vacancy(place.segment))
            || Header::decode(identity, place, first).is_some())
    {
        end = End::Mirrored(place);
    }
    bytes[place.offset as usize..].fill(0);
    end
}
