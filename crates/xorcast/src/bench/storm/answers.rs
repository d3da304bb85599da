//! The results that stopped a clock. Each is checked at the end, against a reference run on the files that it names.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use anyhow::{Result, ensure};
use bytes::Bytes;
use parking_lot::Mutex;

use super::collectors::Collectors;
use crate::task::REFERENCE_MEMORY_MIB;

#[derive(PartialEq)]
pub struct Answer {
    pub id: String,
    pub window: usize,
    /// Each box's name with a file's. `None` for a final result, which must have them all.
    pub files: Option<BTreeSet<(String, String)>>,
    pub output: Bytes,
    /// It has the missing share as a further column.
    pub is_live: bool,
}

#[derive(Default)]
pub struct Answers(Mutex<Vec<Answer>>);

impl Answers {
    pub fn add(&self, answer: Answer) {
        self.0.lock().push(answer);
    }

    pub async fn check(&self, collectors: &Collectors<'_>, path: &Path) -> Result<()> {
        let mut answers = std::mem::take(&mut *self.0.lock());
        answers.sort_by(|a, b| (a.window, &a.id).cmp(&(b.window, &b.id)));
        answers.dedup();
        for Answer { id, window, files, output, is_live } in answers {
            let is_named =
                |node: &str, name: &str| files.as_ref().is_none_or(|it| it.contains(&(node.into(), name.into())));
            collectors.task_on(window, is_named).await?.reference(path, REFERENCE_MEMORY_MIB).await?;
            let output = str::from_utf8(&output)?;
            let output = if is_live { without_shares(output) } else { output.to_owned() };
            let expected = fs::read_to_string(path)?;
            let first_difference = || output.lines().zip(expected.lines()).find(|(given, right)| given != right);
            ensure!(output == expected, "WRONG ANSWER from {id}, of window {window}: {:?}", first_difference());
        }
        Ok(())
    }
}

/// Drops the last column, and the rows at the end that only give the share of a key of which nothing is in reach.
fn without_shares(live: &str) -> String {
    let mut lines = Vec::from_iter(live.lines().map(|line| line.rsplit_once(',').map_or(line, |(rest, _)| rest)));
    while lines.pop_if(|line| line.split(',').skip(1).all(str::is_empty)).is_some() {}
    lines.join("\n") + "\n"
}
