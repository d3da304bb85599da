//! A refused file of which rows are listed: it was taken before and is refused when it comes again, or release 0.4.0
//! took a part of it. Its mended copy must not count beside those rows.

use xorcast_model::{Digest, NodeId, Window};

use super::tables::TableData;
use super::{File, Label, Refusal, State};

impl State {
    /// Before a window's refused files are dismissed. Listed rows go if their mended copy has come, and otherwise the
    /// operator must say what is to become of them.
    pub(super) fn withdraw_mended(&mut self, table: &str, window: Window) -> Result<bool, Refusal> {
        let (data, mut mended) = (&self.tables[table], Vec::new());
        for (node, sha256, file) in data.refused_listings(window) {
            if !data.has_mended_copy(window, &file) {
                return Err(Refusal::Invalid(format!(
                    "{} rows of the refused file {:?} of {node} still count in window {window}. If a mended file has \
                     them too, `table withdraw` this one. To keep them, run `table declare-lost` for that box and window",
                    file.rows,
                    Label::bare(&file.name)
                )));
            }
            mended.push((node, sha256, file.name));
        }
        mended
            .iter()
            .try_for_each(|(node, sha256, name)| self.withdraw_listing(table, *node, *sha256, window, name))?;
        Ok(!mended.is_empty())
    }
}

impl TableData {
    fn refused_listings(&self, window: Window) -> Vec<(NodeId, Digest, File)> {
        let refused = self.ledger.boxes().flat_map(|(node, ledger)| {
            ledger.rejections_in(window).filter_map(move |(sha256, _)| Some((node, sha256, ledger.content(sha256)?)))
        });
        let listed = refused.filter(|(.., content)| content.is_split && content.windows.contains(&window));
        let with_listing = listed.filter_map(|(node, sha256, content)| {
            Some((node, sha256, self.of_box(window, node).into_iter().find(|file| content.is_listed_as(file))?))
        });
        with_listing.collect()
    }

    /// A later file of the box that has no fewer rows, and the same name but for an addition: `07.csv`, `07-mended.csv`.
    fn has_mended_copy(&self, window: Window, refused: &File) -> bool {
        let name = Label::bare(&refused.name);
        let stem = [".csv", ".parquet"].iter().find_map(|it| name.split_once(it)).map_or(&*name, |(stem, _)| stem);
        let added_at = |file: &File| self.added_at(window, file.node, &file.name);
        self.of_box(window, refused.node).iter().any(|other| {
            let addition = other.name.strip_prefix(stem).and_then(|rest| rest.strip_prefix(['.', '-', '_', ' ']));
            let is_namesake =
                Label::bare(&other.name) == name || addition.is_some_and(|it| it.starts_with(char::is_alphabetic));
            is_namesake && other.rows >= refused.rows && added_at(other) > added_at(refused)
        })
    }
}
