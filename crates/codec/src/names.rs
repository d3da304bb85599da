//! The names in a sparse run. They are sorted, so each takes only its distance from the last.

use fearless_simd::{Level, dispatch};

use crate::Decoded;
use crate::bits::{BitReader, BitWriter};
use crate::integers::BLOCK_LEN_MAX;
use crate::lane::{Kind, Lane};
use crate::scatter::Rice;

/// A stable sort of consecutive rows, which have these names.
pub fn sort(rows: &mut [u32], kind: Kind, names: &Lane) {
    let first = rows[0];
    if kind == Kind::Bytes {
        return rows.sort_by_key(|&row| names.bytes_at((row - first) as usize));
    }
    let mut entries =
        Vec::from_iter(names.values.iter().zip(first..).map(|(&name, row)| i128::from(name) << 32 | i128::from(row)));
    entries.sort_unstable();
    rows.iter_mut().zip(entries).for_each(|(row, entry)| *row = entry as u32);
}

/// With `first_bits`, no name has more.
pub fn write(out: &mut BitWriter, first_bits: Option<u32>, names: &[i64]) {
    match first_bits {
        Some(bits) => out.put(names[0] as u64, bits),
        None => out.signed(names[0]),
    }
    if names.len() == 1 {
        return;
    }
    let (mut gaps, mut repeats, mut count) = ([0; BLOCK_LEN_MAX], [0_u8; BLOCK_LEN_MAX], 0);
    for (at, pair) in names.windows(2).enumerate() {
        (gaps[count], repeats[at - count]) = (pair[1].wrapping_sub(pair[0]).wrapping_sub(1) as u64, at as u8);
        count += usize::from(pair[0] != pair[1]);
    }
    out.positions(repeats[..names.len() - 1 - count].iter().map(|&at| at.into()), names.len() - 1);
    if count > 0 {
        dispatch!(Level::new(), _ => {
            let (rice, _) = Rice::fitting(&gaps[..count]);
            rice.write(out);
            rice.write_each(out, gaps[..count].iter().copied());
        });
    }
}

/// `names` must be zeros.
#[inline(always)]
pub fn read(source: &mut BitReader<'_>, first_bits: Option<u32>, names: &mut [i64]) -> Decoded<()> {
    let mut bits = *source;
    let mut name = first_bits.map(|first_bits| bits.take(first_bits) as i64).unwrap_or_else(|| bits.signed());
    names[0] = name;
    let later = &mut names[1..];
    if !later.is_empty() {
        let mut gaps = later.len();
        bits.positions(later.len(), |repeat| (later[repeat], gaps) = (1, gaps - 1))?;
        let rice = (gaps > 0).then(|| Rice::read(&mut bits));
        for place in later {
            if let (0, Some(rice)) = (*place, rice) {
                name = name.wrapping_add(1).wrapping_add_unsigned(rice.read_one(&mut bits));
            }
            *place = name;
        }
    }
    *source = bits;
    Ok(())
}
