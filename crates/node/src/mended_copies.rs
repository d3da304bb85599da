//! Knows the mended copy of a refused file by its rows.

use std::collections::BTreeSet;
use std::time::Duration;

use tokio::time::{Instant, timeout_at};
use xorcast_catalog::{Command, File, Intake, Label, Mending, PossibleCopy};
use xorcast_model::Window;
use xorcast_net::Class;

use crate::{Error, Node, Result};

/// Half of what the command waits for an answer.
const COMPARING_TIME_MAX: Duration = Duration::from_secs(10);

impl Node {
    /// Withdraws each refused file of the window whose listed rows are all in one other file. Where the rows cannot be read
    /// in time, the file stays, and the log leaves the decision to the operator.
    pub(crate) async fn withdraw_mended_files(
        &self,
        who: &str,
        table: &str,
        window: Window,
        keeps_rows: bool,
    ) -> Result<()> {
        let (end, mut withdrawn) = (Instant::now() + COMPARING_TIME_MAX, BTreeSet::new());
        for possible in self.catalog.possible_copies(table.to_owned(), window, self.deadline()).await? {
            if withdrawn.contains(&possible.mending.refused) || (possible.needs_operator && keeps_rows) {
                continue;
            }
            match timeout_at(end, self.has_every_row(&possible)).await {
                Ok(Ok(true)) if possible.needs_operator => return Err(self.ask_about(&possible.mending)),
                Ok(Ok(true)) => {
                    withdrawn.insert(possible.mending.refused.clone());
                    let intake = Intake::Supersede { mending: possible.mending, by: self.stamp(who) };
                    self.propose(Command::Intake { table: table.to_owned(), intake }).await?;
                }
                Ok(Ok(false)) => {}
                Ok(Err(error)) => tracing::warn!(table, %window, %error, "could not compare a refused file's rows"),
                Err(_) => break,
            }
        }
        Ok(())
    }

    fn ask_about(&self, Mending { sha256, refused, copy, .. }: &Mending) -> Error {
        let [refused, copy] =
            [refused, copy].map(|(node, name)| format!("{:?} of {}", Label::bare(name), self.link.grid().name(*node)));
        Error::invalid(format!(
            "rows of the refused file {refused} still count, and {copy} has them all. If that is its mended copy, run \
             `table withdraw --file {sha256}`. If no row has come twice, run `table dismiss --keep-rows`"
        ))
    }

    async fn has_every_row(&self, possible: &PossibleCopy) -> Result<bool> {
        for (refused, copy) in &possible.listings {
            let (wanted, held) = futures::try_join!(self.hash_rows(possible, refused), self.hash_rows(possible, copy))?;
            if !self.cpu.heavy(move || is_among(wanted, held)).await {
                return Ok(false);
            }
        }
        Ok(true)
    }

    async fn hash_rows(&self, possible: &PossibleCopy, file: &File) -> Result<Vec<u128>> {
        let mut hashes = Vec::new();
        for object in &file.objects {
            let (chunks, engine) = (self.vault.fetch_all(Class::Output, object).await?, self.engine.clone());
            let (now, then) = (possible.definition.clone(), possible.definition_then.clone());
            hashes.extend(self.cpu.heavy(move || engine.hash_rows(&now, &then, &chunks)).await?);
        }
        Ok(hashes)
    }
}

/// Each at least as often as it is wanted.
fn is_among(mut wanted: Vec<u128>, mut held: Vec<u128>) -> bool {
    wanted.sort_unstable();
    held.sort_unstable();
    let mut held = held.into_iter();
    wanted.into_iter().all(|row| held.any(|it| it == row))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_row_that_a_file_has_twice_must_be_twice_in_its_copy() {
        assert!(is_among(vec![7, 3, 7], vec![7, 1, 3, 9, 7]));
        assert!(!is_among(vec![7, 3, 7], vec![7, 1, 3, 9, 3]));
    }
}
