//! The shelf's part in a [`Transplant`].

use std::mem::take;

use super::Shelf;
use crate::Transplant;

impl Shelf {
    pub fn transplant(&mut self, to: &Transplant) {
        self.tighten_to(0);
        for id in Vec::from_iter(self.blocks.keys().copied()) {
            self.files_mut(id).iter_mut().for_each(|file| to.file(file));
            let holder = &mut self.blocks[&id].holder;
            *holder = to.source(take(holder));
        }
        let begun = take(&mut self.begun).into_iter();
        self.begun = begun.map(|((window, holder), ids)| ((window, to.source(holder)), ids)).collect();
    }
}
