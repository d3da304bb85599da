//! A sealed datagram that is too long for its path travels in two pieces.
//!
//! Each piece has a short header, whose counter is twice the datagram's, plus one for the second piece. Pieces are not
//! sealed themselves: wrong ones make a datagram that does not open.

use std::collections::VecDeque;

use xorcast_model::NodeId;

use super::header::{DATAGRAM_BYTES_MAX, Header};

/// The longest piece.
pub const PIECE_BYTES_MAX: usize = Header::len(true, false) + DATAGRAM_BYTES_MAX / 2;
/// Pieces are sent back to back, so most that wait have lost their other half.
const WAITING_MAX: usize = 256;

pub fn split(header: Header, datagram: &[u8]) -> [Vec<u8>; 2] {
    let (first, second) = datagram.split_at(datagram.len().div_ceil(2));
    [(0, first), (1, second)].map(|(place, half)| {
        let mut piece = Vec::with_capacity(PIECE_BYTES_MAX);
        Header { is_piece: true, counter: header.counter << 1 | place, introduction: None, ..header }.write(&mut piece);
        piece.extend_from_slice(half);
        piece
    })
}

#[derive(Default)]
pub struct Pieces(VecDeque<(NodeId, u64, Vec<u8>)>);

impl Pieces {
    /// Returns the datagram that this piece completes.
    pub fn join(&mut self, header: &Header, half: &[u8]) -> Option<Vec<u8>> {
        let is_other_half =
            |(sender, counter, _): &(_, _, _)| (*sender, *counter) == (header.sender, header.counter ^ 1);
        let Some((_, _, other)) = self.0.iter().position(is_other_half).and_then(|at| self.0.remove(at)) else {
            self.0.truncate(WAITING_MAX - 1);
            self.0.push_front((header.sender, header.counter, half.to_vec()));
            return None;
        };
        Some(if header.counter & 1 == 0 { [half, &other] } else { [&other, half] }.concat())
    }
}
