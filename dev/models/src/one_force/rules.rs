//! The rules of the protocol. Each is a switch, so that a test can show what happens without it.

macro_rules! rules {
    ($($(#[$doc:meta])* $rule:ident,)*) => {
        #[derive(Clone, Copy, Debug, PartialEq)]
        pub enum Rule {
            $($(#[$doc])* $rule,)*
        }

        pub const ALL: &[Rule] = &[$(Rule::$rule,)*];
    };
}

rules! {
    // Proofs.

    /// An entry is proved once three of the four replicas have it in memory.
    ProofTakesThree,
    /// A replica rejects a log that forks from its own within one term.
    Checksum,
    /// Memory proves nothing in a term until a `Witnesses` record of that term is forced.
    WitnessesAreForcedFirst,
    /// That record counts only in the term that wrote it, not when it is proposed again.
    WitnessesCountInTheirTerm,
    /// A ward forces a `Closing` record before it writes that it has no witnesses.
    ClosingIsForcedFirst,
    /// A guardian takes only appends that are meant for its present incarnation.
    AppendNamesIncarnation,
    /// The ward sends nothing to a guardian that has restarted, and does not count it.
    RestartedGuardianIsMasked,
    /// That lasts until the other two hold a new entry. A poll would not keep out an append that is late.
    MaskEndsWithEntry,
    /// Only then does the ward record the new incarnation as a witness.
    WitnessesFollowMask,

    // Groups of six.

    /// The last two guardians never prove an entry from memory.
    OnlyWitnessesProve,
    /// Their evidence closes no gap.
    OnlyWitnessesGiveEvidence,
    /// A force or an election takes four replicas, of which three are among the first four.
    QuorumHasThreeWitnesses,
    /// That holds for an election without the ward too.
    TakeoverHasThreeWitnesses,

    // Leading again without a restart.

    /// The ward stops if the elected log has records that it does not know.
    ElectedLogIsOwn,
    /// It proposes the records that the election dropped again, in order.
    TailIsProposedAgain,
    /// A decision counts only if it lands in the term of its transaction.
    DecisionCountsInItsTerm,
    /// So a root that outlives its term takes the outcome from the ledger.
    RootAsksLedger,

    // Calls and returns.

    /// One run of a host runs each call at most once.
    CallRunsOnce,
    /// The root writes a record of each call, and shows no reply until its latest record is proved.
    CallsAreRecorded,
    /// That holds for the calls of its first turn too.
    FirstCallsAreRecorded,
    /// It also writes one for the reply to a call that names no term, if any news has come since the call.
    ReplyAfterNewsIsRecorded,
    /// It shows no reply while a branch has taken calls that their caller has not confirmed.
    Accounting,
    /// A ballot's id covers its content.
    BallotIdHasDigest,

    // Votes.

    /// A host whose latest ballot is not a vote gets one more call before the commit, `Prepare`.
    CommitNeedsEveryVote,
    /// Its branch takes no call after that.
    PreparedBranchTakesNoCalls,
    /// The ballot that answers it is accounted for like any other.
    PrepareIsAccountedFor,
    /// That ballot is forced if it has redo, since the redo does not travel.
    PreparedRedoIsForced,
    /// A branch that has voted keeps its locks until it hears the outcome.
    BoundBranchNeverEndsAlone,
    /// After a restart it takes its read locks again too.
    ReadLocksOutlastRestart,
    /// It commits only if the outcome names one of its votes.
    UnnamedBranchIsUndone,
    /// A store undoes whatever it has done after that vote.
    LaterWorkIsUndone,

    // Decisions.

    /// A commit that has changed something is forced before anybody hears of it.
    WritersDecisionIsForced,
    /// A commit that has only read is proved first. It needs no disk.
    ReadersDecisionIsProved,
    /// An abort is forced first.
    AbortIsForced,
    /// The owner waits for that force too.
    OwnerHearsOfAbortOnceForced,
    /// A refused or cancelled call is over only once its return is proved.
    RefusalIsProved,
    /// A ward that is asked about an id that it has yet to issue ends its term.
    UnissuedIdEndsTerm,

    // News.

    /// The first entry of a term publishes that the earlier terms are closed.
    NewTermIsNews,
    /// Each entry holds the news, so a restart keeps it.
    NewsIsLogged,
    /// A root that stops waiting for a cancelled call declares the transaction dead.
    RootPublishesGivingUp,
    /// So does a handler.
    HandlerPublishesGivingUp,
    /// So does a branch that learns its outcome by asking.
    AskerPublishesEnd,
    /// So does a branch that ends alone after a return.
    QuitterWithReturnPublishes,
    /// So does one that ends alone after it has made a call.
    QuitterWithCallPublishes,
    /// A root aborts when the term of a callee's ballot closes.
    RootDependsOnTerms,
    /// That holds for the ballots that come from further below too.
    RootDependsOnTermsBelow,
    /// A branch's handlers stop when the term of its own host closes.
    BranchDependsOnOwnTerm,
    /// They also stop when the term of a ballot that has reached one of them closes.
    HandlerDependsOnTerms,
    /// A root's call carries the terms that the root depends on.
    CallCarriesTerms,
    /// A handler's call carries those of its branch.
    NestedCallCarriesTerms,

    // Calls that name their callee's term.

    /// A call is given up without a death only if the term that it names is closed.
    OnlyClosedTermCoversCall,
    /// A callee in a later term runs the call only after its caller has renewed it.
    StaleCallWaitsForRenewal,
    /// A caller renews only a call that it still waits for.
    OnlyAwaitedCallIsRenewed,
    /// From then on the call names the new term.
    RenewalChangesTerm,
    /// A root writes a record of a renewal, as it does of a call.
    RenewalIsRecorded,

    // Custody.

    /// A decision holds the redo of the votes that it names.
    DecisionHoldsRedo,
    /// A voter reports a vote as settled only once the end of its branch is forced.
    SettledMeansForced,
    /// It reports nothing in a gap.
    NothingSettlesInGap,
    /// For that, the gap lasts until the record that closes it is forced.
    GapLastsUntilForced,

    // Gaps.

    /// In a gap the ward takes no calls.
    NoCallsInGap,
    /// A ward that never stopped has gaps too, since it may have been rolled back.
    LiveWardHasGapsToo,
    /// Evidence closes a gap if three replicas give it.
    EvidenceTakesThree,
    /// Each must be the incarnation that the ledger names.
    EvidenceIsFromWitnesses,
    /// A guardian gives it only once its log ends in the new term.
    EvidenceIsOfNewTerm,
    /// It gives none if an entry that it acknowledged has been truncated.
    TruncationVoidsEvidence,
    /// A fence asks only the hosts in the forced news, so returns for any other birth host are forced.
    UnknownBirthHostGetsForce,
    /// It asks the ward's own group too.
    FenceAsksOwnGroup,
    /// A ward answers only once it has forced the news of the asker's new term.
    FenceIsForced,
    /// An answer counts only for the term that asked.
    FenceAnswerNamesTerm,
    /// The missing redo is applied in the order of its first positions.
    RedoInOrder,
    /// A vote at or below the ledger's mark is not missing, unless it is in doubt.
    Mark,
    /// The ledger lists the votes beyond the mark that have committed. They are not missing either.
    CommitsBeyondMarkAreListed,
    /// The mark is the position of a vote that was known to be forced.
    MarkIsForced,
}

/// All rules, less those that a test has removed.
#[derive(Clone, Copy, Default)]
pub struct Rules {
    removed: u128,
}

impl Rules {
    pub fn without(self, rule: Rule) -> Self {
        Self { removed: self.removed | 1 << rule as u32 }
    }

    pub fn has(self, rule: Rule) -> bool {
        self.removed & 1 << rule as u32 == 0
    }
}
