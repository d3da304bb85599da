//! Tells of the columns and lines of spooled files that were not stored. A table need not want them, so that is nothing to mend.

use std::collections::BTreeMap;

use xorcast_node::unread_columns_advice;

use super::{Survey, about};

impl Survey {
    pub(super) fn unread_parts(&self) -> Vec<String> {
        [self.unread_columns(), self.doubtful_titles()].concat()
    }

    /// One box's file stands for the others' of that folder. Each box's log has all.
    fn doubtful_titles(&self) -> Vec<String> {
        let mut folders = BTreeMap::<_, (_, Vec<_>)>::new();
        for diagnosis in self.answers.iter().map(|it| &it.diagnosis) {
            for (folder, warning) in &diagnosis.doubtful_titles {
                folders.entry(folder).or_insert((warning, Vec::new())).1.push(&diagnosis.name);
            }
        }
        let note = |(folder, (warning, names))| about(names, format!("folder {folder:?}, as in {warning}"));
        folders.into_iter().filter_map(note).collect()
    }

    fn unread_columns(&self) -> Vec<String> {
        let mut boxes = BTreeMap::<_, Vec<_>>::new();
        for diagnosis in self.answers.iter().map(|it| &it.diagnosis) {
            diagnosis.unread_columns.iter().for_each(|it| boxes.entry(it).or_default().push(&diagnosis.name));
        }
        let note =
            |((folder, columns), names)| about(names, format!("folder {folder:?}: {}", unread_columns_advice(columns)));
        boxes.into_iter().filter_map(note).collect()
    }
}
