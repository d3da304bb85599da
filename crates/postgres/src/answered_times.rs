//! The times that a client has lately been given, and so may send back to their table.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use arrow::array::{AsArray, RecordBatch};
use arrow::compute::cast;
use arrow::datatypes::{ArrowPrimitiveType, DataType, TimestampMicrosecondType};
use arrow::error::ArrowError;
use itertools::Itertools;
use parking_lot::Mutex;

const ANSWERS_MAX: usize = 16;
const TIMES_MAX: usize = 128;
const WORDS_BYTES_MAX: usize = 1_024;

/// Those of one answer.
#[derive(Default)]
pub struct Times {
    /// Those of its SQL, among which are its tables. If they are too many, it may have read any.
    words: Option<String>,
    first_us: BTreeSet<i64>,
    /// The least and the greatest of those for which there was no room.
    others_us: Option<(i64, i64)>,
}

impl Times {
    pub fn of(sql: &str) -> Self {
        let words = sql.split(|it: char| !it.is_alphanumeric() && it != '_').filter(|it| it.parse::<u64>().is_err());
        let words = words.unique().take(WORDS_BYTES_MAX).join(" ").to_lowercase();
        Self { words: Some(words).filter(|it| it.len() < WORDS_BYTES_MAX), ..Self::default() }
    }

    fn add(&mut self, unix_us: i64) {
        if self.first_us.len() < TIMES_MAX {
            self.first_us.insert(unix_us);
        } else if !self.has(unix_us) {
            let (least, greatest) = self.others_us.unwrap_or((unix_us, unix_us));
            self.others_us = Some((least.min(unix_us), greatest.max(unix_us)));
        }
    }

    fn has(&self, unix_us: i64) -> bool {
        self.first_us.contains(&unix_us) || self.others_us.is_some_and(|it| (it.0..=it.1).contains(&unix_us))
    }

    fn may_be_of(&self, table: &str) -> bool {
        self.words.as_ref().is_none_or(|words| words.split(' ').contains(&table.to_lowercase().as_str()))
    }
}

pub type Latest = Arc<Mutex<VecDeque<Arc<Mutex<Times>>>>>;

#[derive(Clone, Default)]
pub struct AnsweredTimes {
    pub of_connection: Latest,
    /// A program may read on one connection, and write on another.
    pub of_token: Latest,
}

impl AnsweredTimes {
    /// `answer` is the same for all the rows of one.
    pub fn note(&self, answer: &Arc<Mutex<Times>>, rows: &RecordBatch) -> Result<(), ArrowError> {
        let was_empty = answer.lock().first_us.is_empty();
        for column in rows.columns().iter().filter(|it| matches!(it.data_type(), DataType::Timestamp(..))) {
            let (column, mut times) = (cast(column, &TimestampMicrosecondType::DATA_TYPE)?, answer.lock());
            column.as_primitive::<TimestampMicrosecondType>().iter().flatten().dedup().for_each(|it| times.add(it));
        }
        if was_empty && !answer.lock().first_us.is_empty() {
            for mut latest in self.both().map(|it| it.lock()) {
                latest.push_front(answer.clone());
                latest.truncate(ANSWERS_MAX);
            }
        }
        Ok(())
    }

    pub fn has(&self, table: &str, unix_us: i64) -> bool {
        let has = |times: &Times| times.has(unix_us) && times.may_be_of(table);
        self.both().any(|latest| latest.lock().iter().any(|it| has(&it.lock())))
    }

    pub fn forget(&self, table: &str) {
        self.both().for_each(|latest| latest.lock().retain(|it| !it.lock().may_be_of(table)));
    }

    fn both(&self) -> impl Iterator<Item = &Latest> {
        [&self.of_connection, &self.of_token].into_iter()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_time_of_a_long_answer_is_forgotten() {
        let (mut times, all) = (Times::of("SELECT ts FROM public.\"R\";"), (0..5_000).map(|it| it * 7_919 % 5_003));
        all.clone().for_each(|it| times.add(it));
        assert!(all.into_iter().all(|it| times.has(it)) && !times.has(5_003));
        assert!(times.first_us.len() == TIMES_MAX && times.may_be_of("r") && !times.may_be_of("t"));
    }
}
