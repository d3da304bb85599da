//! What a file has that its table does not: other columns, or a last line that may be cut.

use std::path::PathBuf;

use xorcast_model::engine::{FileNotes, TableInfo};

use crate::{Ingester, Result};

impl Ingester {
    pub async fn examine(&self, table: &TableInfo, path: PathBuf, name: String) -> Result<FileNotes> {
        let (engine, definition) = (self.engine.clone(), self.definition_for(table));
        self.check_gain(self.cpu.brief(move || engine.examine_file(&definition, &path, &name)).await?)
    }
}

pub fn unread_columns_advice<'a>(columns: impl IntoIterator<Item = &'a String>) -> String {
    let names = Vec::from_iter(columns.into_iter().map(|name| format!("{name:?}"))).join(", ");
    format!(
        "the table has no column {names}, so those values were not stored. To keep them, add the column with \
         `xorcast table alter`, and send the same files again"
    )
}
