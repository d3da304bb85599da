//! The times that a client has been given, and so may send back.

use std::collections::BTreeSet;
use std::sync::Arc;

use arrow::array::{AsArray, RecordBatch};
use arrow::compute::cast;
use arrow::datatypes::{ArrowPrimitiveType, DataType, TimestampMicrosecondType};
use arrow::error::ArrowError;
use itertools::Itertools;
use parking_lot::Mutex;

const TIMES_MAX: usize = 1_024;

#[derive(Default)]
pub struct Times {
    first_us: BTreeSet<i64>,
    /// The least and the greatest of those for which there was no room.
    others_us: Option<(i64, i64)>,
}

impl Times {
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
}

#[derive(Clone, Default)]
pub struct AnsweredTimes {
    pub of_connection: Arc<Mutex<Times>>,
    /// A program may read on one connection, and write on another.
    pub of_token: Arc<Mutex<Times>>,
}

impl AnsweredTimes {
    pub fn note(&self, rows: &RecordBatch) -> Result<(), ArrowError> {
        for column in rows.columns().iter().filter(|it| matches!(it.data_type(), DataType::Timestamp(..))) {
            let column = cast(column, &TimestampMicrosecondType::DATA_TYPE)?;
            for mut times in self.both().into_iter().map(Mutex::lock) {
                column.as_primitive::<TimestampMicrosecondType>().iter().flatten().dedup().for_each(|it| times.add(it));
            }
        }
        Ok(())
    }

    pub fn has(&self, unix_us: i64) -> bool {
        self.both().iter().any(|it| it.lock().has(unix_us))
    }

    pub fn forget(&self) {
        self.both().iter().for_each(|it| *it.lock() = Times::default());
    }

    fn both(&self) -> [&Mutex<Times>; 2] {
        [&self.of_connection, &self.of_token]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_time_is_forgotten_for_lack_of_room() {
        let (mut times, all) = (Times::default(), (0..5_000).map(|it| it * 7_919 % 5_003));
        all.clone().for_each(|it| times.add(it));
        assert!(all.into_iter().all(|it| times.has(it)) && !times.has(5_003));
        assert_eq!(times.first_us.len(), TIMES_MAX);
    }
}
