//! What a file has that its table does not: other columns, or a last line that may be cut.

use xorcast_catalog::Rule;
use xorcast_model::CheckedPath;
use xorcast_model::engine::{FileNotes, TableInfo};

use crate::{Error, Ingester, Result};

impl Ingester {
    pub async fn examine(&self, table: &TableInfo, path: CheckedPath, name: String) -> Result<FileNotes> {
        let (engine, definition) = (self.engine.clone(), self.definition_for(table));
        let notes = self.cpu.brief(move || engine.examine_file(&definition, &path, &name)).await?;
        let is_new = self.first_reading().is_none() && self.catalog.rules().has(Rule::ThirdTableOptions);
        notes
            .misspelling
            .clone()
            .filter(|_| is_new)
            .map_or_else(|| self.check_gain(notes), |why| Err(Error::invalid(why)))
    }
}

pub fn unread_columns_advice<'a>(columns: impl IntoIterator<Item = &'a String>) -> String {
    let names = Vec::from_iter(columns.into_iter().map(|name| format!("{name:?}"))).join(", ");
    format!(
        "the table has no column {names}, so those values were not stored. To keep them, add the column with \
         `xorcast table alter`, and send the same files again. To do without them, SET (ignored_columns = ...). In a table \
         with a version_column, do either before you finalize an upgrade from 0.7.0: rows with such a name that also leave out \
         a column are then refused"
    )
}
