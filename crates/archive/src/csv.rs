//! Cuts an output into lines and cells. Both keep their quotes, so joining them gives the same bytes.

use std::collections::BTreeSet;

/// Without their ends. A last one that has none is left out.
pub fn lines(mut rest: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        let mut is_quoted = false;
        let end = memchr::memchr2_iter(b'\n', b'"', rest).find(|&at| {
            is_quoted ^= rest[at] == b'"';
            rest[at] == b'\n' && !is_quoted
        })?;
        rest.split_off(..=end).map(|line| &line[..end])
    })
}

/// With its end.
pub fn header_of(output: &[u8]) -> &[u8] {
    &output[..lines(output).next().map_or(0, |line| line.len() + 1)]
}

pub fn cells(line: &[u8]) -> impl Iterator<Item = &[u8]> {
    let mut is_quoted = false;
    line.split(move |&byte| {
        is_quoted ^= byte == b'"';
        byte == b',' && !is_quoted
    })
}

/// The first column of this name in a CSV file.
pub fn place_of(output: &[u8], name: &String) -> Option<usize> {
    let named = spellings([name]);
    cells(lines(output).next()?).position(|it| named.contains(it))
}

/// Those of one column, below the header.
pub fn cells_at(output: &[u8], place: usize) -> impl Iterator<Item = &[u8]> {
    lines(output).skip(1).map(move |line| cells(line).nth(place).unwrap_or_default())
}

/// The cells that stand for any of these texts.
pub fn spellings<'a>(texts: impl IntoIterator<Item = &'a String>) -> BTreeSet<Vec<u8>> {
    texts
        .into_iter()
        .flat_map(|text| [text.clone(), format!("\"{}\"", text.replace('"', "\"\""))])
        .map(Vec::from)
        .collect()
}

/// The header of a CSV output, and the rows that have one of these texts at this place.
pub fn keep_rows(output: &[u8], place: usize, texts: &BTreeSet<String>) -> Vec<u8> {
    let (wanted, mut lines, mut kept) = (spellings(texts), lines(output), Vec::new());
    let header = lines.next();
    for line in
        header.into_iter().chain(lines.filter(|line| cells(line).nth(place).is_none_or(|it| wanted.contains(it))))
    {
        kept.extend_from_slice(line);
        kept.push(b'\n');
    }
    kept
}
