//! What the hosts know of a transaction's part in contention for locks.

bitflags::bitflags! {
    /// The `marks` of a call, a return or an invocation. A mark stays until the transaction ends,
    /// except that a hand-over takes away those that speak of its first owner. None affects what may commit.
    #[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
    pub struct Marks: u32 {
        /// Somebody has waited for one of its locks.
        const BLOCKER = 1;
        /// Its owner has tries to spare.
        const CAN_YIELD = 2;
        /// It is a retry that has been failing for long, and must not keep fresh work out.
        const BACKLOG = 4;
        /// It is a retry.
        const RETRY = 16;
        /// It has had to wait for a lock.
        const WAITED = 64;
        /// It has made another call before this one, and so may hold locks elsewhere.
        const MAY_HOLD_LOCKS = 128;
        /// It cannot yield, and its birth host will hold new work back if it meets a full queue. So it may join one.
        const PACED = 256;
        /// It has joined a lock's queue that was full.
        const CROWDED = 512;
        /// Its parallel calls have raced in an earlier try, so its owner and handlers make them one by one.
        const HAS_RACED = 2048;
        /// It is a snapshot. Unlike the others, this mark decides what the transaction sees.
        const SNAPSHOT = 1 << 20;
        /// It is a retry that has waited in a lock's line until its turn came.
        const INVITED = 1 << 16;
        /// Only from a lock to a birth host: the try that it has turned away still has its place in line.
        const IN_LINE = 1 << 19;
        /// Only from a lock to a birth host, with `INVITED`: the lock invites no more than it would stand idle for.
        const AWAITED = 1 << 21;
        /// It can yield, and locks turn much of its birth host's work away. So it waits behind no holder that is stuck,
        /// and lines leave the queues to such tries.
        const WARY = 1 << 17;
        /// Only on a call between hosts, and of its sender: that host's round trips have lately been long.
        const SEES_JAM = 1 << 18;
    }
}

impl From<Option<u32>> for Marks {
    fn from(field: Option<u32>) -> Self {
        Self::from_bits_truncate(field.unwrap_or_default())
    }
}

impl From<Marks> for Option<u32> {
    fn from(marks: Marks) -> Self {
        (!marks.is_empty()).then_some(marks.bits())
    }
}
