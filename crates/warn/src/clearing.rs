//! The rule for an all-clear, for the grid and for an island alike. It goes by options and results, and never looks at SQL.
//! docs/reference/warnings.md states it, and tests/clearing.rs has its naive twin.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use xorcast_model::{SegmentId, Window};

use crate::ledger::{Mark, WHOLE};
use crate::{Counting, Finding, Input, Ledger, Statement, Statements, Tally, Terms};

/// An alert's newest result, and those behind it.
#[derive(Clone, Debug, Default)]
pub struct Chain {
    /// The name of the alert's.
    pub top: String,
    /// By name.
    pub records: BTreeMap<String, Record>,
    /// The segments whose readings its newest results may lack, since those are out of reach.
    pub unread: BTreeSet<SegmentId>,
    /// Those of them of which the results have some.
    pub partly_read: BTreeSet<SegmentId>,
}

/// One result.
#[derive(Clone, Debug, Default)]
pub struct Record {
    pub schedule: String,
    /// An author's word is only for the present SQL.
    pub is_of_earlier_sql: bool,
    /// Why nothing may rest on it, as "is void".
    pub flaw: Option<String>,
    pub tally: Arc<Tally>,
    /// If readings that it lacks may merely be late, the results of the windows just before.
    pub before: Option<Vec<Arc<Tally>>>,
    /// If the chain has unread segments, the last results that lacked no segment.
    pub before_cut: Vec<Arc<Tally>>,
    /// By table.
    pub reads: BTreeMap<String, Read>,
}

#[derive(Clone, Debug)]
pub struct Read {
    pub input: Input,
    /// Of a table with windows: it is not known to be whole in the result's own time, and in the rest of its reach.
    pub is_short: [bool; 2],
    /// The grid has forecasts that the result could not read, or a box is delivering readings that it looks back on.
    pub is_out_of_reach: bool,
    /// Of results: each window that should have one.
    pub links: Vec<Link>,
}

#[derive(Clone, Debug)]
pub struct Link {
    pub window: Window,
    /// The name of the one that was read.
    pub result: Option<String>,
    pub kind: LinkKind,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum LinkKind {
    /// It lies in the reader's own time.
    Own,
    Other,
    /// Another window, for which rows are on their way.
    Growing,
    /// Its present result could not be read.
    OutOfReach,
}

/// What follows for each key that does not fire.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Judgement {
    pub clear: BTreeSet<String>,
    /// The other keys of the newest results, each with the reason.
    pub doubts: BTreeMap<String, Arc<str>>,
    /// Those of the doubts that are only by the cut, and lack no more than before it. See [`Self::excuses`].
    pub unmoved: BTreeSet<String>,
    /// See [`Chain::unread`].
    pub unread: BTreeSet<SegmentId>,
    /// Those of them on which no key's firing can rest.
    pub wholly_unread: BTreeSet<SegmentId>,
    /// A reason that holds for any key.
    pub holds_all: Option<Arc<str>>,
    /// Those of which the newest results count any readings, firing or not. `None` if none of them counts by the key.
    pub heard: Option<BTreeSet<String>>,
    /// Why it says nothing of its window. It then does not keep its alert from going stale.
    pub blind: Option<String>,
    /// Its newest results lack readings, with which a key may have gone.
    pub may_lack_keys: bool,
}

impl Read {
    /// It lacks nothing.
    pub fn of(input: Input) -> Self {
        Self { input, is_short: [false; 2], is_out_of_reach: false, links: Vec::new() }
    }
}

impl Record {
    /// Those of its links that the rule looks at, each with its table. No other result need be read.
    pub fn examined<'a>(&'a self, statements: &'a Statements) -> impl Iterator<Item = (&'a String, &'a Link)> {
        let (own, is_counted) = (statements.of(&self.schedule), statements.is_counted(&self.schedule));
        self.reads.iter().flat_map(move |(table, read)| {
            let is_handled = own.is_some_and(|it| self.is_handled(it, table));
            let has_shares = matches!(&read.input, Input::Results(source) if statements.is_counted(source));
            let is_examined = move |link: &&Link| match link.kind {
                LinkKind::Own | LinkKind::OutOfReach => true,
                LinkKind::Growing => is_counted && has_shares,
                LinkKind::Other => is_counted && has_shares && !is_handled,
            };
            read.links.iter().filter(is_examined).map(move |link| (table, link))
        })
    }

    fn is_handled(&self, own: &Statement, table: &str) -> bool {
        !self.is_of_earlier_sql && own.handles(table)
    }

    /// Why it answers for no key.
    fn fault(&self, statements: &Statements, is_newest: bool) -> Option<String> {
        let Some(own) = statements.of(&self.schedule) else { return Some("is of a schedule that has gone".into()) };
        let is_sole = self.reads.values().filter(|it| it.input != Input::Lookup).count() == 1;
        let of_table = |(table, read): (&String, &Read)| match read {
            Read { is_out_of_reach: true, .. } => Some(format!("could not read the present rows of {table}")),
            _ if self.is_handled(own, table) || !statements.is_counted(&self.schedule) => None,
            // That an earlier result has the key shows that its lookup tables had.
            Read { input: Input::Lookup, .. } if !is_newest => None,
            Read { input, .. } if statements.needs_word(own, input) => {
                Some(format!("is by SQL that is not said to handle gaps in {table}"))
            }
            Read { is_short: [in_own_time, elsewhere], .. } => (*elsewhere || (*in_own_time && !is_sole))
                .then(|| format!("may lack rows of {table}, and cannot tell of which keys")),
        };
        let of_link = |(table, Link { window, result, kind }): (&String, &Link)| match (kind, result) {
            (LinkKind::OutOfReach, _) => Some(format!("could not read the present rows of {table} for {window}")),
            (_, None) => Some(format!("had no rows of {table} for {window}")),
            _ => None,
        };
        let of_tables = self.reads.iter().find_map(of_table);
        self.flaw.clone().or(of_tables).or_else(|| self.examined(statements).find_map(of_link))
    }

    /// Why it shows nothing of its window.
    fn blindness(&self, counts: bool, may_be_empty: bool) -> Option<String> {
        let lacks_own = |read: &Read| read.links.iter().all(|it| it.kind != LinkKind::Own || it.result.is_none());
        let unfed = self.reads.iter().find(|it| matches!(it.1.input, Input::Results(_)) && lacks_own(it.1));
        let has = |is_meant: fn(&Mark) -> bool| self.tally.marks.as_ref().map(|it| it.iter().any(is_meant));
        match unfed {
            Some((table, _)) => Some(format!("had no rows of {table} for its window")),
            None if may_be_empty => None,
            None if counts && has(|it| it.is_heard()) != Some(true) => Some("has no readings".into()),
            None => (has(|it| *it != Mark::Absent) == Some(false)).then(|| "has no rows".into()),
        }
    }
}

/// Gives a reason for a key and its place.
type Doubt<'a> = &'a dyn Fn(&String, usize) -> Option<Arc<str>>;

const OUT_OF_REACH: &str = "which may lie on a segment out of reach";

/// One result that a key must pass.
struct Test<'a> {
    name: &'a str,
    record: &'a Record,
    counting: Counting,
    is_newest: bool,
}

impl Test<'_> {
    fn doubt(&self, place: usize, missing_max: f64, is_cut_off: bool) -> Option<String> {
        let Self { name, record, counting, is_newest } = *self;
        let is_allowed = |share: u16| f64::from(share) / f64::from(WHOLE) <= missing_max;
        let as_short = |share: u16, earlier: &[Arc<Tally>]| {
            let marks = earlier.iter().map(|it| it.mark(place));
            marks.filter(|it| matches!(*it, Mark::Lacks(then) if then >= share && is_allowed(then))).count()
        };
        let lacks = |share: u16| format!("lacks {:.2}% of its readings", f64::from(share) / 100.0);
        let what = match record.tally.mark(place) {
            Mark::Absent if record.tally.marks.is_none() && counting != Counting::Stated => return None,
            Mark::Absent => "has no row for it".into(),
            _ if counting != Counting::Stated => return None,
            Mark::Lacks(0) => return None,
            Mark::Lacks(share) if !is_allowed(share) => lacks(share),
            Mark::Lacks(_) if !is_newest => return None,
            Mark::Lacks(share) if is_cut_off && 2 * as_short(share, &record.before_cut) <= record.before_cut.len() => {
                format!("{}, {OUT_OF_REACH}", lacks(share))
            }
            Mark::Lacks(share) if record.before.as_ref().is_none_or(|it| as_short(share, it) > 0) => return None,
            Mark::Lacks(_) => "lacks readings that may yet come".into(),
            Mark::Excess => "counts more of its readings than are due".into(),
            Mark::Named | Mark::Unstated { .. } => "does not say how many of its readings are due".into(),
        };
        Some(if is_newest { format!("{name} {what}") } else { format!("the alert looks back on {name}, which {what}") })
    }
}

impl Chain {
    /// Each once. The newest come first, and of those the nearest to the readings. The error names one that it lacks.
    fn tests(&self, statements: &Statements) -> Result<Vec<Test<'_>>, String> {
        let (mut tests, mut seen) = (Vec::new(), BTreeSet::new());
        let (mut newest, mut earlier) = (vec![&self.top], Vec::new());
        while let Some((name, is_newest)) = newest.pop().map(|it| (it, true)).or_else(|| Some((earlier.pop()?, false)))
        {
            let (name, record) = self.records.get_key_value(name).ok_or_else(|| format!("{name} has gone"))?;
            if seen.insert(name) {
                let counting = statements.of(&record.schedule).map_or(Counting::Nothing, |it| it.counting);
                tests.insert(if is_newest { 0 } else { tests.len() }, Test { name, record, counting, is_newest });
                for (_, link) in record.examined(statements) {
                    let ahead = if is_newest && link.kind == LinkKind::Own { &mut newest } else { &mut earlier };
                    ahead.extend(link.result.as_ref().filter(|_| link.kind != LinkKind::OutOfReach));
                }
            }
        }
        Ok(tests)
    }
}

impl Judgement {
    /// Whether a key's warning ends in spite of the cut. As far as counts show, the other side has none of its readings,
    /// and the result that last had the warning did not read that side either.
    pub fn excuses(&self, key: &str, unread_when_fired: &BTreeSet<SegmentId>) -> bool {
        self.unmoved.contains(key) && self.unread.is_subset(unread_when_fired)
    }

    pub(crate) fn why_keys_may_lack(&self) -> Option<&str> {
        self.blind.as_deref().or(self.may_lack_keys.then_some("it has no row while readings are missing"))
    }

    /// For a result whose chain cannot be examined.
    pub fn blind(reason: String, finding: &Finding) -> Self {
        let holds_all = Arc::<str>::from(&*reason);
        let doubts =
            finding.safe.iter().chain(&finding.undecided).map(|key| (key.clone(), holds_all.clone())).collect();
        Self { doubts, holds_all: Some(holds_all), blind: Some(reason), ..Self::default() }
    }
}

/// `finding` has the rows of the chain's top, and `ledger` has made all of its tallies.
pub fn judge(terms: &Terms, statements: &Statements, chain: &Chain, ledger: &Ledger, finding: &Finding) -> Judgement {
    let tests = match chain.tests(statements) {
        Ok(tests) => tests,
        Err(reason) => return Judgement::blind(reason, finding),
    };
    let newest = || tests.iter().take_while(|it| it.is_newest);
    let counts = |it: &Test| matches!(it.counting, Counting::Learnt | Counting::Stated);
    let of = |test: &Test, what: Option<String>| Some(format!("{} {}", test.name, what?));
    // Without --when, an alert has rows only for the keys that fire.
    let only_fires = |it: &Test| terms.when.is_none() && it.name == chain.top;
    let decides_none = terms.when.is_some() && finding.firing.is_empty() && finding.safe.is_empty();
    let blind = newest().find_map(|it| of(it, it.record.blindness(counts(it), only_fires(it))));
    let blind = blind.or_else(|| decides_none.then(|| format!("{} is neither true nor false for any key", chain.top)));
    let omission = statements.omissions(terms).into_iter().find(|it| it.holds_all).map(|it| it.advice);
    let fault = || tests.iter().find_map(|it| of(it, it.record.fault(statements, it.is_newest)));
    let holds_all = omission.or(blind.clone()).or_else(fault).map(Arc::<str>::from);

    let heard = newest().any(counts).then(|| {
        let is_heard = |place| newest().any(|it| counts(it) && it.record.tally.mark(place).is_heard());
        ledger.places.iter().filter(|it| is_heard(*it.1)).map(|it| it.0.clone()).collect()
    });
    let is_present = |place| newest().any(|it| it.record.tally.mark(place) != Mark::Absent);
    let keys = ledger.places.iter().filter(|it| is_present(*it.1) && !finding.firing.contains_key(it.0));
    let (mut open, mut doubts) = (Vec::from_iter(keys.map(|(key, &place)| (key, place))), BTreeMap::new());
    let mut strike = |doubt: Doubt| {
        let struck = open.extract_if(.., |(key, place)| {
            doubt(key, *place).map(|reason| doubts.insert(String::clone(key), reason)).is_some()
        });
        BTreeSet::from_iter(struck.map(|it| it.0.clone()))
    };
    let is_cut_off = !chain.unread.is_empty();
    strike(&|_, _| holds_all.clone());
    for test in &tests {
        strike(&|_, place| test.doubt(place, terms.missing_max, is_cut_off).map(Arc::from));
    }
    strike(&|key, _| (!finding.safe.contains(key)).then(|| "the alert's condition is NULL for it".into()));
    let unmoved = strike(&|_, place| {
        let is_short = |it: &&Test| matches!(it.record.tally.mark(place), Mark::Lacks(1..));
        Some(format!("{} lacks readings, {OUT_OF_REACH}", newest().find(is_short).filter(|_| is_cut_off)?.name).into())
    });
    let may_lack_keys = newest().any(|it| it.record.reads.values().any(|read| read.is_short[0]));
    let clear = open.into_iter().map(|it| it.0.clone()).collect();
    let (unread, wholly_unread) = (chain.unread.clone(), &chain.unread - &chain.partly_read);
    Judgement { clear, doubts, unmoved, unread, wholly_unread, holds_all, heard, blind, may_lack_keys }
}
