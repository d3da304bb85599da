//! What a file has that its table does not: other columns, or a last line that may be cut.

use std::collections::BTreeMap;
use std::path::PathBuf;

use futures::{StreamExt, TryStreamExt};
use xorcast_catalog::{Applied, Delivery, File, Intake, Refusal};
use xorcast_model::Window;
use xorcast_model::engine::{FileNotes, TableInfo, Timed};

use crate::{Error, Ingester, PUTS_AT_ONCE_MAX, Packer, Result, plausible_windows};

/// A longer history must come through the spool again, which takes it in passes.
const PUSHED_WINDOWS_MAX: usize = 256;

impl Ingester {
    pub async fn examine(&self, table: &TableInfo, path: PathBuf, name: String) -> Result<FileNotes> {
        let (engine, definition) = (self.engine.clone(), table.definition.clone());
        Ok(self.cpu.brief(move || engine.examine_file(&definition, &path, &name)).await?)
    }

    /// Goes before the listing of a file that has an optional column. True if the file was listed without that column.
    pub async fn reread(&self, table: &str, delivery: &Delivery) -> Result<bool> {
        Ok(self.take_in(table, Intake::Reread(delivery.clone())).await? == Applied::Changed)
    }

    /// The same for a pushed file. If a spool has put its rows into their windows, the new ones must go there too.
    pub async fn reread_pushed(
        &self,
        table: &TableInfo,
        path: PathBuf,
        pushed: &Delivery,
        check_is_unchanged: impl Fn() -> Result<()>,
    ) -> Result<bool> {
        let refusal = match self.reread(&table.name, pushed).await {
            Err(refusal @ Error::Refused(Refusal::Invalid(_))) => refusal,
            outcome => return outcome,
        };
        let mut parts = self.store_by_window(table, path, &pushed.parts[0].1).await?.ok_or(refusal)?;
        check_is_unchanged()?;
        self.vault.secure_input(parts.iter_mut().flat_map(|(_, file)| &mut file.objects).collect()).await?;
        self.reread(&table.name, &Delivery { parts, ..pushed.clone() }).await
    }

    /// `None` if it has rows of too many windows.
    async fn store_by_window(
        &self,
        table: &TableInfo,
        path: PathBuf,
        whole: &File,
    ) -> Result<Option<Vec<(Window, File)>>> {
        let (sender, filled) = self.turn_to_parse().await;
        let (engine, definition, scratch) = (self.engine.clone(), table.definition.clone(), self.scratch.for_job());
        let plausible = plausible_windows(self.host.grid_unix_ms().await? / 1000, table.window_s);
        let empty = File { rows: 0, objects: Vec::new(), ..whole.clone() };
        let parse = self.cpu.heavy(move || {
            let (mut parts, mut packers) = (BTreeMap::new(), BTreeMap::new());
            engine.read_by_window(&definition, &path, &empty.name, plausible.clone(), plausible, &mut |piece| {
                match piece {
                    Timed::Rows(window, rows) => parts.entry(window).or_insert_with(|| empty.clone()).rows += rows,
                    Timed::Chunk(window, chunk) if parts.len() <= PUSHED_WINDOWS_MAX => {
                        let new = || Packer::new(scratch.clone(), window, sender.clone());
                        packers.entry(window).or_insert_with(new).push(chunk)?;
                    }
                    Timed::Chunk(..) | Timed::Strays(..) => {}
                }
                Ok(())
            })?;
            packers.values_mut().try_for_each(Packer::flush).map(|()| parts)
        });
        let objects = filled.map(|filled| self.put(table, filled, |_| false)).buffered(PUTS_AT_ONCE_MAX).try_concat();
        let (mut parts, objects) = futures::try_join!(async { Result::Ok(parse.await?) }, objects)?;
        for (window, object) in objects {
            parts.get_mut(&window).expect("rows come before their chunks").objects.push(object);
        }
        Ok((parts.len() <= PUSHED_WINDOWS_MAX).then(|| Vec::from_iter(parts)))
    }
}

pub fn unread_columns_advice<'a>(columns: impl IntoIterator<Item = &'a String>) -> String {
    let names = Vec::from_iter(columns.into_iter().map(|name| format!("{name:?}"))).join(", ");
    format!(
        "the table has no column {names}, so those values were not stored. To keep them, add the column with \
         `xorcast table alter`, and send the same files again"
    )
}
