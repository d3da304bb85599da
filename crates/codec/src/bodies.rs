//! The columns of runs' bodies, with each group's rows moved together.
//!
//! Series arrive interleaved, so each move is a write far from the last. A row's values are therefore packed into as few
//! words as hold them, and for most readings that is one.

use fearless_simd::{Level, dispatch};

use crate::bits::width;
use crate::lane::{Kind, Lane, Numbers};
use crate::packed::{BLOCK_ROWS, Packed};

/// Where a row has one number, as its distance from the least.
#[derive(Clone, Copy)]
struct Field {
    word: usize,
    shift: u32,
    mask: u64,
    least: i64,
}

enum Column {
    Numbers {
        values: Field,
        high: Option<Field>,
        is_null: Option<Field>,
    },
    /// Text stays where it is, and the field has the row's old number.
    Text(Lane<Packed>, Field),
}

pub struct Bodies {
    columns: Vec<Column>,
    /// For each word of a row, those of all rows.
    words: Vec<Vec<u64>>,
}

/// Fills one word of every row at a time, and frees the columns that went into it.
struct Mover<'a> {
    places: &'a [u32],
    words: Vec<Vec<u64>>,
    waiting: Vec<(Field, Packed)>,
    used_bits: u32,
}

impl Mover<'_> {
    fn add(&mut self, values: Packed) -> Field {
        let (least, most) = values.bounds();
        let bits = width(most.abs_diff(least)).max(1);
        if self.used_bits + bits > u64::BITS {
            self.move_word();
        }
        let field = Field { word: self.words.len(), shift: self.used_bits, mask: u64::MAX >> (64 - bits), least };
        self.waiting.push((field, values));
        self.used_bits += bits;
        field
    }

    fn add_each(&mut self, fill: impl Fn(usize, &mut [i64])) -> Field {
        let (mut values, mut block) = (Packed::default(), [0; BLOCK_ROWS]);
        for (start, places) in (0..).step_by(BLOCK_ROWS).zip(self.places.chunks(BLOCK_ROWS)) {
            fill(start, &mut block[..places.len()]);
            values.extend(&block[..places.len()]);
        }
        self.add(values)
    }

    fn move_word(&mut self) {
        let (mut moved, mut buffer) = (vec![0; self.places.len()], [0; BLOCK_ROWS]);
        dispatch!(Level::new(), _ => for (start, places) in (0..).step_by(BLOCK_ROWS).zip(self.places.chunks(BLOCK_ROWS)) {
            let mut words = [0; BLOCK_ROWS];
            for &(Field { least, shift, .. }, ref values) in &self.waiting {
                for (word, value) in words.iter_mut().zip(values.block_at(start, &mut buffer)) {
                    *word |= (value.wrapping_sub(least) as u64) << shift;
                }
            }
            for (&place, &word) in places.iter().zip(&words) {
                moved[place as usize] = word;
            }
        });
        self.words.push(moved);
        (self.waiting, self.used_bits) = (Vec::new(), 0);
    }
}

impl Bodies {
    /// Moves each row to its place.
    pub fn new(lanes: impl Iterator<Item = (Kind, Lane<Packed>)>, places: &[u32]) -> Self {
        let mut mover = Mover { places, words: Vec::new(), waiting: Vec::new(), used_bits: 0 };
        let columns = Vec::from_iter(lanes.map(|(kind, lane)| {
            if kind == Kind::Bytes {
                let rows =
                    mover.add_each(|start, rows| rows.iter_mut().zip(start as i64..).for_each(|(it, row)| *it = row));
                return Column::Text(lane, rows);
            }
            let is_null = (!lane.nulls.is_empty()).then(|| {
                mover.add_each(|start, flags| {
                    flags.fill(0);
                    lane.nulls_in(&(start..start + flags.len()))
                        .iter()
                        .for_each(|&row| flags[row as usize - start] = 1);
                })
            });
            let high = (lane.high.count() > 0).then(|| mover.add(lane.high));
            Column::Numbers { values: mover.add(lane.values), high, is_null }
        }));
        if !mover.waiting.is_empty() {
            mover.move_word();
        }
        Self { columns, words: mover.words }
    }

    #[inline(always)]
    fn read(&self, field: Field, rows: &[u32]) -> impl Iterator<Item = i64> + Clone {
        let Field { word, shift, mask, least } = field;
        let words = &self.words[word][..];
        rows.iter().map(move |&row| least.wrapping_add_unsigned(words[row as usize] >> shift & mask))
    }

    /// Replaces `lane` with these rows of a column.
    #[inline]
    pub fn gather(&self, column: usize, rows: &[u32], lane: &mut Lane) {
        lane.clear();
        match self.columns[column] {
            Column::Text(ref text, old) => lane.gather(Kind::Bytes, text, self.read(old, rows).map(|row| row as usize)),
            Column::Numbers { values, high, is_null } => {
                lane.values.extend(self.read(values, rows));
                high.inspect(|&high| lane.high.extend(self.read(high, rows)));
                // A NULL's value is 0, which most runs do not have.
                if let Some(is_null) = is_null.filter(|_| lane.values.contains(&0)) {
                    let flags = (0..).zip(self.read(is_null, rows));
                    lane.nulls.extend(flags.filter(|&(_, flag)| flag == 1).map(|(row, _)| row));
                }
            }
        }
    }

    pub fn has_text(&self) -> bool {
        self.columns.iter().any(|column| matches!(column, Column::Text(..)))
    }

    pub fn text_bytes(&self, row: u32) -> usize {
        let bytes = |column: &Column| match column {
            Column::Text(text, old) => self.read(*old, &[row]).map(|row| text.bytes_at(row as usize).len()).sum(),
            Column::Numbers { .. } => 0,
        };
        self.columns.iter().map(bytes).sum()
    }
}
