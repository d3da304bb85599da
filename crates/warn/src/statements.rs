//! What the authors of an alert's chain have stated with the options of `schedule set`, and what they have yet to.

use std::collections::{BTreeMap, BTreeSet};

use crate::Terms;

/// One schedule's options, as far as they concern an alert.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Statement {
    pub counting: Counting,
    /// By table.
    pub inputs: BTreeMap<String, Input>,
    /// It looks back or ahead.
    pub reads_other_windows: bool,
    /// The inputs for which its SQL gives NULL or a short count where they lack too much. `None` if nobody has said.
    pub handled: Option<BTreeSet<String>>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Counting {
    #[default]
    Nothing,
    ByAnotherKey,
    /// By the alert's key, but without `--expected`.
    Learnt,
    Stated,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Input {
    Readings,
    /// Any table with windows, in a schedule that has `--forecasts`.
    Forecasts,
    Lookup,
    /// Those of this schedule.
    Results(String),
}

/// Something that an author has yet to state.
#[derive(Debug, PartialEq)]
pub struct Omission {
    /// It ends with the command.
    pub advice: String,
    /// Or else it holds only the keys that are short in a lookback.
    pub holds_all: bool,
    /// It cannot be stated before an upgrade is finalized.
    pub must_wait: bool,
}

#[derive(Clone, Debug)]
pub struct Statements {
    pub alert: String,
    /// The log cannot record an author's word yet.
    pub is_half_way: bool,
    by_schedule: BTreeMap<String, Statement>,
    /// Those whose rows rest on a stated count by the alert's key: their own, or one below them.
    counted: BTreeSet<String>,
}

impl Statement {
    pub fn handles(&self, table: &str) -> bool {
        self.handled.as_ref().is_some_and(|it| it.contains(table))
    }

    pub fn counts_by_key(&self) -> bool {
        matches!(self.counting, Counting::Learnt | Counting::Stated)
    }

    fn sources(&self) -> impl Iterator<Item = &String> {
        self.inputs.values().filter_map(|it| if let Input::Results(source) = it { Some(source) } else { None })
    }
}

impl Statements {
    /// `by_schedule` has the alert, and all whose results reach it.
    pub fn new(alert: String, by_schedule: BTreeMap<String, Statement>) -> Self {
        let mut counted = BTreeSet::<String>::new();
        loop {
            let is_counted = |it: &Statement| match it.counting {
                Counting::Stated => true,
                Counting::ByAnotherKey => false,
                _ => it.sources().any(|source| counted.contains(source)),
            };
            let more = BTreeSet::from_iter(by_schedule.iter().filter(|it| is_counted(it.1)).map(|it| it.0.clone()));
            if std::mem::replace(&mut counted, more).len() == counted.len() {
                return Self { alert, is_half_way: false, by_schedule, counted };
            }
        }
    }

    pub fn of(&self, schedule: &str) -> Option<&Statement> {
        self.by_schedule.get(schedule)
    }

    pub fn is_counted(&self, schedule: &str) -> bool {
        self.counted.contains(schedule)
    }

    /// Whether nothing but its author's word can answer for this input of a schedule.
    pub(crate) fn needs_word(&self, reader: &Statement, input: &Input) -> bool {
        match input {
            Input::Readings => reader.counting != Counting::Stated,
            Input::Forecasts | Input::Lookup => true,
            Input::Results(source) => !self.is_counted(source),
        }
    }

    pub fn omissions(&self, Terms { key, when, .. }: &Terms) -> Vec<Omission> {
        let omission = |holds_all, name: &str, what: String, options: String| {
            let command = format!("`xorcast schedule set --name {name} --sql FILE {options}`");
            let must_wait = self.is_half_way && options.starts_with("--handles-gaps");
            let first = if must_wait { "`xorcast cluster upgrade --finalize` and then " } else { "" };
            Omission { advice: format!("schedule {name:?} {what} {first}{command}"), holds_all, must_wait }
        };
        let mut found = Vec::from_iter(when.is_none().then(|| {
            let what = format!(
                "does not say which {key} is safe. Give a row for every one, with a BOOLEAN that is NULL if it cannot \
                 tell, and run"
            );
            omission(true, &self.alert, what, "--when COLUMN".into())
        }));
        if !self.is_counted(&self.alert) {
            let what = format!(
                "cannot tell a {key} that is safe from one whose readings are missing. Have it count them, and say how \
                 many are due, and run"
            );
            let options = format!("--key {key} --count COLUMN --expected COLUMN");
            found.push(omission(true, self.best_to_count(), what, options));
        }
        for (name, own) in self.heard() {
            let is_asked = |input: &Input| own.reads_other_windows && own.handled.is_none() && *input != Input::Lookup;
            let open = own.inputs.iter().filter(|(table, _)| !own.handles(table));
            let (needed, rest): (Vec<_>, Vec<_>) = open.partition(|it| self.needs_word(own, it.1));
            let asked = Vec::from_iter(rest.into_iter().filter(|it| is_asked(it.1)).map(|it| &it.0[..]));
            let needed = Vec::from_iter(needed.into_iter().map(|it| &it.0[..]));
            let word = |more: &[&str]| {
                let all = own.handled.iter().flatten().map(String::as_str).chain(more.iter().copied());
                Vec::from_iter(all.map(|it| format!("--handles-gaps {it}"))).join(" ")
            };
            let sql = "gives NULL or a short count where that lacks too much";
            if !needed.is_empty() {
                let tables = needed.join(" and ");
                let what = format!("reads {tables}, in which the grid cannot see a gap. Once its SQL {sql}, run");
                found.push(omission(true, name, what, word(&needed)));
            }
            if !asked.is_empty() {
                let no = if needed.is_empty() { "--handles-gaps ''" } else { "no word for it" };
                let what = format!(
                    "reads other windows of {}, and a key is held while any of those is short. To keep that, give {no}. \
                     If its SQL {sql}, run",
                    asked.join(" and ")
                );
                found.push(omission(false, name, what, word(&[needed, asked].concat())));
            }
        }
        found
    }

    /// Those whose inputs are checked. For all below them, a reader's word answers.
    fn heard(&self) -> BTreeMap<&String, &Statement> {
        let (mut heard, mut ahead) = (BTreeMap::new(), vec![&self.alert]);
        while let Some(name) = ahead.pop() {
            if let Some(own) = self.of(name).filter(|_| self.is_counted(name))
                && heard.insert(name, own).is_none()
            {
                ahead.extend(own.sources());
            }
        }
        heard
    }

    /// One that counts by the key already, or else one that reads readings, unless another key hides it from the alert.
    fn best_to_count(&self) -> &str {
        let find = |is_fit: fn(&Statement) -> bool| self.by_schedule.iter().find(|it| is_fit(it.1)).map(|it| it.0);
        find(|it| it.counting == Counting::Learnt)
            .or_else(|| find(|it| it.counting == Counting::ByAnotherKey).and(Some(&self.alert)))
            .or_else(|| find(|it| it.inputs.values().any(|it| *it == Input::Readings)))
            .unwrap_or(&self.alert)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Of an alert that has neither `--when` nor the word for its ratings, before an upgrade is finalized.
    fn omissions_half_way() -> Vec<Omission> {
        let inputs = [("r".into(), Input::Readings), ("ratings".into(), Input::Lookup)].into();
        let own = Statement { counting: Counting::Stated, inputs, ..Statement::default() };
        let statements = Statements { is_half_way: true, ..Statements::new("a".into(), [("a".into(), own)].into()) };
        let terms =
            Terms { key: "k".into(), when: None, missing_max: 0.0, window_s: 1, stale_after_ms: 0, defined_unix_ms: 0 };
        statements.omissions(&terms)
    }

    #[test]
    fn known_issue_an_alert_that_needs_a_word_holds_all_keys_until_an_upgrade_is_finalized() {
        assert!(omissions_half_way().iter().any(|it| it.must_wait && it.holds_all));
    }

    #[test]
    fn before_an_upgrade_is_finalized_the_advice_says_so() {
        let told = omissions_half_way().into_iter().map(|it| (it.must_wait, it.advice.contains("--finalize")));
        assert_eq!(Vec::from_iter(told), [(false, false), (true, true)]);
    }
}
