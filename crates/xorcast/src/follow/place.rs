//! How far a copy has come, as its destination keeps it.

use anyhow::{Result, ensure};
use xorcast_node::api::Change;

use super::delivery::Delivery;
use crate::exit::bad_input;

const OWED_MAX: usize = 10_000;

#[derive(Default)]
pub struct Place {
    pub cursor: Option<String>,
    /// Changes before the cursor whose results were written off.
    pub owed: Vec<Change>,
}

impl Place {
    /// It is saved behind its schedule's name, since the windows of two would replace each other.
    pub fn read(saved: Option<&str>, name: &str) -> Result<Self> {
        let Some(saved) = saved.map(str::trim) else { return Ok(Self::default()) };
        let (head, owed) = saved.split_once('\n').unwrap_or((saved, "[]"));
        match (head.split_once(' '), serde_json::from_str(owed)) {
            (Some((owner, cursor)), Ok(owed)) if owner == name => Ok(Self { cursor: Some(cursor.to_owned()), owed }),
            _ => Err(bad_input(format!("the destination already follows another schedule: {head:?}"))),
        }
    }

    pub fn text(&self, name: &str) -> Result<String> {
        let head = format!("{name} {}", self.cursor.as_deref().unwrap_or_default());
        Ok(if self.owed.is_empty() { head } else { format!("{head}\n{}", serde_json::to_string(&self.owed)?) })
    }

    pub fn pass(&mut self, Delivery { change, cursor, is_written_off, .. }: &Delivery) -> Result<()> {
        if !self.owed.contains(change) {
            self.cursor = Some(cursor.clone());
        }
        self.owed.retain(|it| it.window != change.window);
        self.owed.extend(is_written_off.then(|| change.clone()));
        ensure!(
            self.owed.len() <= OWED_MAX,
            "over {OWED_MAX} results were written off: backfill them, or let them expire"
        );
        Ok(())
    }

    pub fn warning(&self) -> Option<String> {
        let (count, first) = (self.owed.len(), &self.owed.first()?.window);
        Some(format!("the copy lacks {count} results that were written off, such as that of {first}: backfill them"))
    }
}
