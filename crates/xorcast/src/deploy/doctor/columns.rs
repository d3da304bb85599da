//! Tells of spooled columns that no table has. A table need not want them, so that is nothing to mend.

use std::collections::BTreeMap;

use xorcast_node::unread_columns_advice;

use super::{Survey, about};

impl Survey {
    pub(super) fn unread_columns(&self) -> Vec<String> {
        let mut boxes = BTreeMap::<_, Vec<_>>::new();
        for diagnosis in self.answers.iter().map(|it| &it.diagnosis) {
            diagnosis.unread_columns.iter().for_each(|it| boxes.entry(it).or_default().push(&diagnosis.name));
        }
        let note =
            |((folder, columns), names)| about(names, format!("folder {folder:?}: {}", unread_columns_advice(columns)));
        boxes.into_iter().filter_map(note).collect()
    }
}
