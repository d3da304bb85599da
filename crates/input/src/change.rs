//! A file of a year is listed in over a hundred steps. Each must cost as much as the windows that it changes, not as the year.

use std::collections::BTreeSet;

use itertools::Itertools;
use xorcast_model::Window;

use crate::effect::Effect;
use crate::file::FileFacts;
use crate::listing::Listing;
use crate::window::Expiries;

/// The effects of the facts before and after a change, less some that both have.
pub(crate) fn effects_around(
    mut old: FileFacts,
    new: &mut FileFacts,
    expiries: &Expiries,
) -> [Vec<(Window, Effect)>; 2] {
    let (before, after) = (std::mem::take(&mut old.listings), std::mem::take(&mut new.listings));
    let near = after.strip_prefix(&before[..]).filter(|_| old == *new).and_then(|added| {
        let near = affected_by(added, &before, expiries)?;
        Some((near.clone(), [near, added.to_vec()].concat()))
    });
    let Some(near) = near else {
        (old.listings, new.listings) = (before, after);
        return [old.effects(expiries), new.effects(expiries)];
    };
    (old.listings, new.listings) = near;
    let effects = [old.effects(expiries), new.effects(expiries)];
    new.listings = after;
    effects
}

/// A window's effects depend on its own parts, on the live window before it, and on whether an object is used again later.
/// `None` if that may be so for any.
fn affected_by(added: &[Listing], listings: &[Listing], expiries: &Expiries) -> Option<Vec<Listing>> {
    let Some((first, last)) = added.iter().flat_map(Listing::parts).map(|it| it.window).minmax().into_option() else {
        return Some(Vec::new());
    };
    let objects = BTreeSet::from_iter(added.iter().flat_map(|it| &it.objects).map(|it| it.id));
    if listings.iter().flat_map(|it| &it.objects).any(|it| objects.contains(&it.id)) {
        return None;
    }
    let (mut from, mut to) = (None, None::<Window>);
    for part in listings.iter().flat_map(Listing::parts) {
        if part.window < first && from < Some(part.window) && expiries.is_live(&part) {
            from = Some(part.window);
        } else if part.window > last && to.is_none_or(|it| part.window < it) && expiries.is_live(&part) {
            to = Some(part.window);
        }
    }
    let range = from.unwrap_or(first)..=to.unwrap_or(last);
    Some(listings.iter().filter(|it| it.parts().any(|part| range.contains(&part.window))).cloned().collect())
}
