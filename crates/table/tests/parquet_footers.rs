//! Footers that would overflow the stack, or fill the memory.

mod common;

use common::assert_refused;

/// No rows, and so many columns in the innermost of so many groups.
fn file(depth: usize, columns: usize) -> Vec<u8> {
    fn number(value: usize) -> Vec<u8> {
        if value < 128 { vec![value as u8] } else { [vec![value as u8 | 128], number(value >> 7)].concat() }
    }
    let group = |children: usize| [&b"\x35\x00\x18\x01g\x15"[..], &number(2 * children), b"\0"].concat();
    let footer = [
        &b"\x15\x02\x19\xfc"[..],
        &number(1 + depth + columns),
        b"\x48\x01r\x15\x02\x00",
        &group(1).repeat(depth - 1),
        &group(columns),
        &b"\x15\x02\x25\x00\x18\x01a\x00".repeat(columns),
        b"\x16\x00\x19\x0c\x00",
    ]
    .concat();
    [b"PAR1", &footer[..], &(footer.len() as u32).to_le_bytes(), b"PAR1"].concat()
}

#[test]
fn a_footer_is_measured_before_it_is_decoded() {
    assert_refused("(v INT)", file(50, 300), "no column is named");
    assert_refused("(v INT)", file(50_000, 1), "nested over the limit");
    assert_refused("(v INT)", file(90, 300_000), "footer is over the limit");
    assert_refused("(v INT)", file(1, 2_000_000), "footer is over the limit");
}

#[test]
fn a_schema_that_is_marked_as_text_is_not_passed_over() {
    let mut file = file(50_000, 1);
    file[6] = 0x18;
    assert_refused("(v INT)", file, "its footer cannot be read");
}
