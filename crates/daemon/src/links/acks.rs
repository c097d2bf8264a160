//! Keeps TCP's acknowledgements riding on answers.
//!
//! Linux holds an acknowledgement back only while it thinks that an answer will follow, and stops
//! thinking so whenever it has waited in vain, as it does after the last message of each exchange.
//! The first message of the next one would then cost a second packet. So some time after a
//! connection was heard, when that wait is over, it is told again to hold back.
//!
//! Linux also acknowledges at once when a read empties the socket, and two small segments have come
//! since it last sent any, or one while it expects no answer. Most messages to and from guardians have
//! no answer on their own link, and a busy host finds several at each read. So a link is only
//! [peeked](Unanswered) at, and is emptied when an acknowledgement is wanted.

use std::{
    io::{self, Read},
    mem,
    time::Duration,
};

use amalgam_core::Time;
use mio::event::Event;

use super::ConnectionId;
use crate::{poller::Poller, stream::Stream};

/// A little longer than the kernel waits for an answer.
const PERIOD: Duration = Duration::from_millis(50);

/// So many segments are acknowledged at once. A sender's congestion window may be no larger, and it would then stall.
const SEGMENTS_MAX: usize = 4;
/// Less than this stays in a socket, so that its receive window stays open. Each segment may take a page there.
const PEEKED_BYTES_MAX: usize = 2 << 10;
const PEEKED_SEGMENTS_MAX: usize = 8;
/// A socket that holds so much is emptied, since more may be behind it.
const PEEK_BYTES: usize = 2 * PEEKED_BYTES_MAX;

/// It needs no timer: a daemon that takes no turns has no packets worth saving.
#[derive(Default)]
pub struct Acks {
    period_ends: Time,
    heard_in_this_period: Vec<ConnectionId>,
    heard_in_the_last: Vec<ConnectionId>,
}

impl Acks {
    pub fn heard(&mut self, id: ConnectionId) {
        self.heard_in_this_period.push(id);
    }

    /// The connections whose kernel may have given up waiting since they were last returned, and whether each
    /// has been silent for a whole period.
    pub fn take_lapsed(&mut self, now: Time) -> Vec<(ConnectionId, bool)> {
        if now < self.period_ends {
            return Vec::new();
        }
        self.period_ends = now + PERIOD;
        let mut heard = mem::take(&mut self.heard_in_this_period);
        heard.sort_unstable();
        heard.dedup();
        let lapsed = mem::replace(&mut self.heard_in_the_last, heard).into_iter();
        lapsed.map(|id| (id, self.heard_in_the_last.binary_search(&id).is_err())).collect()
    }
}

/// What has come on a link since its kernel last acknowledged anything, as far as this end can tell.
#[derive(Default)]
pub struct Unanswered {
    segments: usize,
    /// These have been handed on, and are still at the front of the socket.
    peeked_bytes: usize,
    peeked_segments: usize,
}

impl Unanswered {
    /// Hands on what has newly arrived. `take` says how many segments that was.
    pub fn read(
        &mut self,
        stream: &Stream,
        event: &Event,
        scratch: &mut [u8],
        poller: &Poller,
        mut take: impl FnMut(&[u8]) -> io::Result<usize>,
    ) -> io::Result<()> {
        if self.segments < SEGMENTS_MAX - 1 && !event.is_read_closed() {
            let bytes = stream.peek(&mut scratch[..PEEK_BYTES])?;
            let segments = take(&bytes[mem::replace(&mut self.peeked_bytes, bytes.len())..])?;
            self.segments += segments;
            self.peeked_segments += segments;
            if self.segments < SEGMENTS_MAX && self.peeked_bytes < PEEK_BYTES {
                return self.make_room(stream, scratch);
            }
        }
        let bytes = stream.read(event, scratch, poller)?;
        let Self { segments, peeked_bytes, .. } = mem::take(self);
        self.segments = usize::from(segments + take(&bytes[peeked_bytes..])? == 1);
        Ok(())
    }

    /// If much has been peeked at, takes it out of the socket, all but the last byte.
    fn make_room(&mut self, stream: &Stream, scratch: &mut [u8]) -> io::Result<()> {
        if self.peeked_bytes >= PEEKED_BYTES_MAX || self.peeked_segments >= PEEKED_SEGMENTS_MAX {
            (&*stream.socket).read_exact(&mut scratch[..self.peeked_bytes - 1])?;
            (self.peeked_bytes, self.peeked_segments) = (1, 1);
        }
        Ok(())
    }

    /// This end has written, which acknowledges all.
    pub fn note_answered(&mut self) {
        self.segments = 0;
    }

    /// The kernel's own timer has acknowledged all. A silent link keeps nothing in its socket.
    pub fn note_silent(&mut self, stream: &Stream, scratch: &mut [u8]) -> io::Result<()> {
        (&*stream.socket).read_exact(&mut scratch[..mem::take(self).peeked_bytes])
    }
}

#[cfg(test)]
mod tests {
    use std::{
        io::Write,
        net::{TcpListener, TcpStream},
    };

    use rand::{Rng, SeedableRng, rngs::SmallRng};

    use super::*;
    use crate::poller::{Source, Turn};

    /// A connection, of which one end is read as a link is.
    struct Ends {
        far: TcpStream,
        near: Stream,
        unanswered: Unanswered,
        turn: Turn,
    }

    impl Ends {
        fn new() -> Self {
            let (listener, turn) =
                (TcpListener::bind("127.0.0.1:0").unwrap(), Turn::new().unwrap());
            let far = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
            let (near, _) = listener.accept().unwrap();
            far.set_nodelay(true).and(near.set_nonblocking(true)).unwrap();
            let near = Stream::new(near.into(), Source::Connection(1), &turn.poller).unwrap();
            Self { far, near, unanswered: Unanswered::default(), turn }
        }

        /// Reads whenever the socket is reported, until so many bytes have come.
        fn read(&mut self, len: usize) -> io::Result<Vec<u8>> {
            let (mut events, mut all) = (mio::Events::with_capacity(1), Vec::new());
            let Turn { poller, scratch, .. } = &mut self.turn;
            while all.len() < len {
                poller.wait(&mut events, None)?;
                let event = events.iter().next().unwrap();
                self.unanswered.read(&self.near, event, scratch, poller, |bytes| {
                    all.extend(bytes);
                    Ok(usize::from(!bytes.is_empty()))
                })?;
            }
            Ok(all)
        }

        /// Says whether the socket is empty afterwards.
        fn pass(&mut self, segment: &[u8]) -> bool {
            self.far.write_all(segment).unwrap();
            assert_eq!(self.read(segment.len()).unwrap(), segment);
            self.near.peek(&mut [0]).unwrap().is_empty()
        }
    }

    #[test]
    fn the_socket_is_emptied_only_after_the_fourth_segment_without_an_answer() {
        let mut ends = Ends::new();
        assert_eq!(
            [1, 2, 3, 4, 5, 6].map(|it| ends.pass(&[it])),
            [false, false, false, true, false, false]
        );
        ends.unanswered.note_answered();
        assert_eq!([7, 8, 9, 10].map(|it| ends.pass(&[it])), [false, false, false, true]);
    }

    #[test]
    fn a_socket_whose_segments_are_all_answered_is_never_emptied_and_never_holds_much() {
        for len in [1, 700] {
            let mut ends = Ends::new();
            for _ in 0..100 {
                assert!(!ends.pass(&vec![7; len]));
                ends.unanswered.note_answered();
                let held = ends.near.peek(&mut ends.turn.scratch).unwrap().len();
                assert!(held < PEEKED_BYTES_MAX.min(PEEKED_SEGMENTS_MAX * len), "{held}");
            }
        }
    }

    #[test]
    fn each_byte_is_handed_on_once_amid_answers_silences_and_large_segments() {
        let (mut ends, mut rng) = (Ends::new(), SmallRng::seed_from_u64(1));
        for _ in 0..2000 {
            let lens =
                [1, 300, PEEKED_BYTES_MAX - 1, PEEKED_BYTES_MAX, PEEK_BYTES - 1, PEEK_BYTES, 9000];
            let len = lens[rng.random_range(0..lens.len())];
            ends.pass(&Vec::from_iter((0..len).map(|_| rng.random::<u8>())));
            match rng.random_range(0..8) {
                0 => ends.unanswered.note_answered(),
                1 => ends.unanswered.note_silent(&ends.near, &mut ends.turn.scratch).unwrap(),
                _ => {}
            }
        }
    }

    #[test]
    fn the_end_of_a_connection_is_seen_behind_what_was_only_peeked_at() {
        let mut ends = Ends::new();
        assert_eq!([1, 2].map(|it| ends.pass(&[it])), [false, false]);
        ends.far.shutdown(std::net::Shutdown::Both).unwrap();
        assert_eq!(ends.read(1).unwrap_err().kind(), io::ErrorKind::UnexpectedEof);
    }
}
