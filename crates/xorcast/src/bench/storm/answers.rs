//! The results that stopped a clock. Each is checked at the end, against a reference run on the files that it names.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use anyhow::{Result, ensure};
use bytes::Bytes;
use parking_lot::Mutex;

use super::collectors::Collectors;
use crate::task::REFERENCE_MEMORY_MIB;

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
        let answers = std::mem::take(&mut *self.0.lock());
        for Answer { id, window, files, output, is_live } in answers {
            let is_named =
                |node: &str, name: &str| files.as_ref().is_none_or(|it| it.contains(&(node.into(), name.into())));
            collectors.task_on(window, is_named).await?.reference(path, REFERENCE_MEMORY_MIB).await?;
            let lines = str::from_utf8(&output)?.split_inclusive('\n');
            let without_share = |line: &str| line.rsplit_once(',').map_or(line, |(rest, _)| rest).to_owned() + "\n";
            let output: String = if is_live { lines.map(without_share).collect() } else { lines.collect() };
            ensure!(fs::read_to_string(path)? == output, "WRONG ANSWER from {id}");
        }
        Ok(())
    }
}
