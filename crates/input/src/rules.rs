//! The one place that knows which cluster version brought which rule. Voters of two releases must come to the same
//! state, so until an upgrade is finalized they decide as the older release does, down to the texts of refusals.
//!
//! Other code asks for a [`Rule`] by its name. What only an older version runs lies in modules that are named `older`.

use crate::Input;

/// Named after the cluster version that brings them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Rules {
    /// Those of 0.6.0.
    V1,
    /// Those of 0.7.0.
    V2,
    /// Those of 0.8.0.
    V3,
    #[default]
    V4,
}

/// What a cluster version changed. It covers the commands, messages and stored fields that the rule needs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// A file that comes again is known in any packing, is read as it first was, and refills only what had expired.
    KnownResends,
    /// A withdrawal takes a file's copies, and can be repeated.
    WholeWithdrawals,
    /// A load says which time it covers.
    LoadSpans,
    /// Receipts are owed by folders and silent boxes, and not for a pause.
    OwedReceipts,
    /// A stream's word carries its meters' front and its marks, and outlives its source's stop.
    StreamFronts,
    /// Rows that were set aside are counted for lookups, first readings and left-out files too.
    SetAsideCounts,
    /// Boxes keep cautions about what a forced recovery may lose.
    KeptCautions,
    /// A restored grid doubts its lookups, its open windows and unknown job IDs.
    RestoreDoubts,
    /// A result is judged by the table, the input and the other results that it read.
    JudgedResults,
    /// A job or a schedule records the ranges that it reads.
    StatedRanges,

    /// A withdrawn load leaves a debt that only a later word pays.
    LoadDebts,
    /// A schedule's SQL is proved to stay in its window, or states its reach both ways.
    StatedReach,
    /// Two values under one key and version make a result provisional.
    Conflicts,
    /// Refused rows, and those without a time, count against a table's tolerance by every route.
    SkippedRows,
    /// A missing share is known, or null.
    KnownShares,
    /// After a restore or a forced recovery, a table's results are provisional until it is confirmed.
    ConfirmedTables,
    /// A table says who feeds its spools.
    DeclaredSources,
    /// A stream vouches only for what was witnessed, and for no break in a broker's connection.
    ProvedStreams,
    /// Expired late rows keep their position, and a copy is known by its rows, also across an upgrade.
    RememberedInput,
    /// A lookup's version can take effect from an earlier time.
    BackdatedLookups,
    /// Voters tell which SQL made a schedule's results, and so whether their instants have one zone.
    ZonesOfResults,
    /// Definitions may have the options that these rules bring.
    ThirdTableOptions,
    /// Boxes send and ask for less between a window's close and its result.
    ShortPath,
    /// A schedule can be an alert, and the log keeps its warnings and their receivers.
    Warnings,
    /// A query can read each window's first result.
    FirstResults,

    /// An all-clear rests on what the schedules' options state, and on nothing that is inferred from their SQL.
    StatedAllClears,
    /// Highest counts are looked for in all results, and anew for other columns.
    WholeExaminations,
    /// Jobs travel compressed between the leader and the holders of their outputs.
    CompressedHoldings,
    /// No entry takes time that grows with the state.
    BoundedEntries,
    /// A recovery begins its epoch before it recalls anything, and deletes nothing by an unconfirmed setting.
    OrderedRecovery,
    /// Every doubt about a job's input is in its pin, and a payment names the files that paid.
    PinnedDoubts,
    /// A client's change does nothing once another has been made to the same table, schedule, job or setting.
    OrderedRequests,
    /// An ended job's lists of windows are stored as runs.
    PinsInRuns,
}

impl Rule {
    fn since(self) -> Rules {
        use Rule::*;
        match self {
            KnownResends | WholeWithdrawals | LoadSpans | OwedReceipts | StreamFronts | SetAsideCounts
            | KeptCautions | RestoreDoubts | JudgedResults | StatedRanges => Rules::V2,
            LoadDebts | StatedReach | Conflicts | SkippedRows | KnownShares | ConfirmedTables | DeclaredSources
            | ProvedStreams | RememberedInput | BackdatedLookups | ZonesOfResults | ThirdTableOptions | ShortPath
            | Warnings | FirstResults => Rules::V3,
            OrderedRequests | PinsInRuns => Rules::V4,
            StatedAllClears | WholeExaminations | BoundedEntries | OrderedRecovery | PinnedDoubts => Rules::V4,
            CompressedHoldings => Rules::V4,
        }
    }
}

impl Rules {
    /// A box that has yet to learn the version gives 0.
    pub fn of(cluster_version: u32) -> Self {
        match cluster_version {
            0 | 1 => Self::V1,
            2 => Self::V2,
            3 => Self::V3,
            _ => Self::V4,
        }
    }

    pub fn has(self, rule: Rule) -> bool {
        self >= rule.since()
    }
}

impl Input {
    pub fn rules(&self) -> Rules {
        self.rules
    }

    pub fn set_rules(&mut self, rules: Rules) {
        self.rules = rules;
        self.adopt_rules();
    }
}
