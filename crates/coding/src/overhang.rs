//! Finds partners for bytes that have none in their own group.
//!
//! Where one want of a group is far longer than the others, its end would travel without XOR. Such ends from different
//! groups can share a packet, if each receiver holds all the others' and one more member holds them all.

use std::cmp::Reverse;

use crate::schedule::Piece;
use crate::{CELL_MEMBERS_MAX, Mask, members_of};

/// Of each receiver's pieces, so that a search takes linear time.
const CANDIDATES_MAX: usize = 256;

/// The receiver with the longest want, and how much of that XOR does not cover. Taking it away saves the group as much.
pub fn find(group: Mask, wanted: &[usize; CELL_MEMBERS_MAX]) -> Option<(u8, usize)> {
    let want = |member: u8| wanted[usize::from(member)];
    let longest = members_of(group).max_by_key(|&member| want(member))?;
    let others = members_of(group & !(1 << longest)).map(want);
    let senders = Some(others.clone().count() - 1).filter(|&senders| senders > 0)?;
    let covered = others.clone().sum::<usize>().div_ceil(senders).max(others.max()?);
    Some((longest, want(longest).checked_sub(covered)?))
}

/// Calls `send` with pieces of one length to XOR, and the members that hold them all, until every byte has gone once.
pub fn combine(pieces: Vec<Piece>, mut send: impl FnMut(Mask, &[Piece])) {
    let mut waiting = vec![Vec::new(); CELL_MEMBERS_MAX];
    pieces.into_iter().for_each(|piece| waiting[usize::from(piece.receiver)].push(piece));
    let (mut places, mut partners) = (Vec::new(), Vec::new());
    // The receiver with most pieces goes first, while the others still have partners for them.
    while let Some(first) =
        (0..CELL_MEMBERS_MAX).filter(|&it| !waiting[it].is_empty()).max_by_key(|&it| waiting[it].len())
    {
        places.clear();
        places.push((first, waiting[first].len() - 1));
        let (mut receivers, mut holders) = (1 << first, waiting[first][places[0].1].holders);
        for receiver in members_of(holders).map(usize::from) {
            if holders & 1 << receiver != 0
                && let Some(place) = best_partner(&waiting[receiver], receivers, holders)
            {
                places.push((receiver, place));
                receivers |= 1 << receiver;
                holders &= waiting[receiver][place].holders;
            }
        }

        let bytes = places.iter().map(|&(receiver, place)| waiting[receiver][place].bytes).min().expect("the first");
        partners.clear();
        for &(receiver, place) in &places {
            partners.push(waiting[receiver][place].split_off_front(bytes));
            if waiting[receiver][place].bytes == 0 {
                waiting[receiver].swap_remove(place);
            }
        }
        send(holders, &partners);
    }
}

/// A piece that all `receivers` hold, and as many as possible of `holders`, who can then be senders or further receivers.
fn best_partner(pieces: &[Piece], receivers: Mask, holders: Mask) -> Option<usize> {
    let candidates = pieces.iter().enumerate().rev().take(CANDIDATES_MAX);
    let fitting =
        candidates.filter(|(_, piece)| piece.holders & receivers == receivers && piece.holders & holders != 0);
    fitting.min_by_key(|(_, piece)| Reverse((piece.holders & holders).count_ones())).map(|(place, _)| place)
}
