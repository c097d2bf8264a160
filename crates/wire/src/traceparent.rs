//! The `traceparent` header of W3C Trace Context.

use std::fmt;

use crate::peer::TraceId;

const SAMPLED: u128 = 1;

/// Names one span of a sampled trace.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Traceparent {
    /// The trace.
    pub trace: TraceId,
    /// The span.
    pub span: u64,
}

impl Traceparent {
    /// `None` if the header is malformed, or its trace is not sampled.
    pub fn parse(header: &str) -> Option<Self> {
        let mut fields = header.trim().split('-');
        let mut hex = |digits| {
            let is_hex = |it: &&str| it.bytes().all(|it| matches!(it, b'0'..=b'9' | b'a'..=b'f'));
            let field = fields.next().filter(|it| it.len() == digits).filter(is_hex)?;
            u128::from_str_radix(field, 16).ok()
        };
        let (version, trace, span, flags) = (hex(2)?, hex(32)?, hex(16)? as u64, hex(2)?);
        // Later versions may add fields.
        let is_whole = version != 0xff && (version > 0 || fields.next().is_none());
        let id = TraceId { high: (trace >> 64) as u64, low: trace as u64 };
        (is_whole && trace != 0 && span != 0 && flags & SAMPLED != 0)
            .then_some(Self { trace: id, span })
    }
}

impl fmt::Display for Traceparent {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "00-{}-{:016x}-01", self.trace, self.span)
    }
}

impl fmt::Display for TraceId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}{:016x}", self.high, self.low)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const IDS: &str = "0123456789abcdef00000000000000aa-00000000000000b1";

    #[test]
    fn a_sampled_header_of_any_version_is_read() {
        for header in ["00-IDS-01", " 00-IDS-03\r\n", "07-IDS-01-more"] {
            let parent = Traceparent::parse(&header.replace("IDS", IDS)).unwrap();
            assert_eq!(parent.to_string(), format!("00-{IDS}-01"));
        }
    }

    #[test]
    fn a_malformed_or_unsampled_header_is_ignored() {
        for header in ["", "00-IDS", "00-IDS-00", "00-IDS-+1", "00-IDS-01-more", "ff-IDS-01", "é"]
        {
            assert_eq!(Traceparent::parse(&header.replace("IDS", IDS)), None, "{header}");
        }
        for ids in [IDS.to_uppercase(), IDS.replace("b1", "00"), format!("{:032}-{:016}", 0, 1)] {
            assert_eq!(Traceparent::parse(&format!("00-{ids}-01")), None, "{ids}");
        }
    }
}
