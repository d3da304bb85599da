//! Streams that are split by the slots of their tokens.
//!
//! Where keys have a time, a slot holds one minute of each key. A new file then touches few slots, and the results of the
//! others stand. A split stream is pieces end to end, each a slot's number, a length and an ordinary stream.

use xorcast_model::engine::{EngineError, SLOTS, Slots};

use crate::protocol::{Failure, Outcome};

const HEADER_BYTES: usize = 4;
const PIECE_BYTES_MAX: usize = 1 << 27;

pub fn each(slots: Slots) -> impl Iterator<Item = usize> + Clone {
    (0..SLOTS).filter(move |slot| slots >> slot & 1 == 1)
}

/// Appends what `write` appends as a piece of this slot, unless that is nothing.
pub fn write_piece(
    slot: usize,
    out: &mut Vec<u8>,
    write: impl FnOnce(&mut Vec<u8>) -> Result<(), EngineError>,
) -> Result<(), EngineError> {
    let start = out.len();
    out.extend([0; HEADER_BYTES]);
    write(out)?;
    match out.len() - start - HEADER_BYTES {
        0 => out.truncate(start),
        PIECE_BYTES_MAX.. => return Err(EngineError::Local("a stream is too long to keep".into())),
        length => out[start..][..HEADER_BYTES].copy_from_slice(&((length * SLOTS + slot) as u32).to_le_bytes()),
    }
    Ok(())
}

/// Gives each piece's slot and its ordinary stream.
pub fn visit(mut stream: &[u8], mut visit: impl FnMut(usize, &[u8])) -> Outcome<()> {
    while !stream.is_empty() {
        let piece = stream.split_first_chunk().and_then(|(&header, rest)| {
            let header = u32::from_le_bytes(header) as usize;
            Some((header % SLOTS, rest.split_at_checked(header / SLOTS)?))
        });
        let (slot, (piece, rest)) = piece.ok_or_else(|| Failure::of_box("a split stream is cut short"))?;
        visit(slot, piece);
        stream = rest;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pieces_come_back_in_their_slots_and_an_empty_one_takes_no_bytes() {
        let (mut stream, mut by_slot) = (Vec::new(), <[Vec<u8>; SLOTS]>::default());
        for (slot, piece) in [(31, "ab"), (4, ""), (0, "c"), (31, "d")] {
            write_piece(slot, &mut stream, |out| Ok(std::io::Write::write_all(out, piece.as_bytes())?)).unwrap();
        }
        visit(&stream, |slot, piece| by_slot[slot].extend(piece)).unwrap();
        assert_eq!((stream.len(), &by_slot[0][..], &by_slot[31][..]), (16, &b"c"[..], &b"abd"[..]));
        assert!(visit(&stream[..15], |_, _| {}).is_err());
    }
}
