//! What one row can cost each function that SQL may call.

use datafusion::logical_expr::Expr;

use super::call::Row;

/// A constant count up to this adds little to a row.
const SMALL_COUNT: i64 = 64;

#[derive(Clone, Copy, Debug)]
pub struct Cost {
    /// The most that its result can be longer than its longest argument.
    pub added_bytes: Option<fn(&Row) -> u64>,
    /// Where its work grows faster than its arguments do.
    pub steps: Option<fn(&Row) -> u64>,
    /// Whether its second argument is a regular expression.
    pub has_pattern: bool,
    factor: Factor,
}

/// The argument that says how often something is repeated.
#[derive(Clone, Copy, Debug)]
enum Factor {
    None,
    At(usize),
    Any,
}

impl Cost {
    pub fn is_slight(&self) -> bool {
        self.added_bytes.is_none() && self.steps.is_none()
    }

    pub fn may_grow(&self) -> bool {
        self.added_bytes.is_some()
    }

    pub fn may_multiply(&self, args: &[Expr]) -> bool {
        match self.factor {
            Factor::None => false,
            Factor::At(place) => {
                !args.get(place).and_then(Expr::as_literal).is_some_and(|it| *it <= SMALL_COUNT.into())
            }
            Factor::Any => true,
        }
    }
}

/// Its result has a fixed size, or is about as long as one argument however often it is applied. Its work is in proportion.
pub const SLIGHT: Cost = Cost { added_bytes: None, steps: None, has_pattern: false, factor: Factor::None };
/// Its result holds each argument once.
pub const JOINS: Cost = adds(|row| row.all_bytes() - row.longest_bytes());
/// It may compare each part of its first argument with each of its second.
pub const PAIRS: Cost = Cost { steps: Some(|row| row.items(0).saturating_mul(row.items(1))), ..SLIGHT };
pub const MATCHES: Cost = Cost { steps: Some(steps_of_one_match), has_pattern: true, ..SLIGHT };

const fn adds(added_bytes: fn(&Row) -> u64) -> Cost {
    Cost { added_bytes: Some(added_bytes), ..SLIGHT }
}

const fn repeats(factor: Factor, added_bytes: fn(&Row) -> u64) -> Cost {
    Cost { factor, ..adds(added_bytes) }
}

/// Each entry has names with spaces between them.
const COSTS: &[(&str, Cost)] = &[
    (
        "abs acos acosh asin asinh atan atan2 atanh cbrt ceil cos cosh cot degrees exp factorial floor gcd isnan iszero lcm \
         ln log log10 log2 nanvl pi power radians random round signum sin sinh sqrt tan tanh trunc",
        SLIGHT,
    ),
    (
        "at_time_zone current_date current_time date_bin date_diff date_part date_trunc datediff datetrunc from_unixtime make_date \
         make_time now strptime time_bucket timezone to_date to_local_time to_time to_timestamp to_timestamp_micros \
         to_timestamp_millis to_timestamp_nanos to_timestamp_seconds to_unixtime try_strptime",
        SLIGHT,
    ),
    (
        "ascii bit_length character_length chr contains decode digest ends_with find_in_set initcap left lower md5 \
         octet_length reverse right sha224 sha256 sha384 sha512 split_part starts_with strpos substr substr_index to_hex \
         upper uuid version",
        SLIGHT,
    ),
    (
        "arrow_cast arrow_try_cast arrow_typeof coalesce get_field greatest least nullif nvl nvl2 named_struct struct map \
         map_entries map_extract map_keys map_values",
        SLIGHT,
    ),
    (
        "array_add array_any_value array_avg array_compact array_dims array_distance array_distinct array_element \
         array_except array_has array_intersect array_length array_max array_min array_ndims array_normalize array_pop_back \
         array_pop_front array_position array_product array_remove array_remove_all array_remove_n array_reverse array_scale \
         array_slice array_sort array_subtract array_sum cardinality cosine_distance empty flatten inner_product",
        SLIGHT,
    ),
    ("array_append array_concat array_prepend array_union concat make_array overlay", JOINS),
    ("array_has_all array_has_any btrim levenshtein ltrim rtrim", PAIRS),
    ("regexp_like", MATCHES),
    ("regexp_count regexp_instr", Cost { steps: Some(steps_of_all_matches), ..MATCHES }),
    ("array_positions", adds(|row| 8 * row.items(0))),
    ("array_replace array_replace_all array_replace_n", adds(|row| row.items(0).saturating_mul(row.bytes(2)))),
    ("array_to_string", adds(|row| row.items(0).saturating_mul(row.item_text_bytes(0) + row.bytes(1) + row.bytes(2)))),
    ("arrays_zip", adds(|row| row.all_bytes() + 16 * row.args() as u64 * row.most_items())),
    ("concat_ws", adds(|row| row.all_bytes() - row.longest_bytes() + row.bytes(0) * row.args() as u64)),
    ("date_format strftime to_char", adds(|row| 16 * row.bytes(1))),
    ("encode", adds(|row| row.bytes(0) + 4)),
    ("replace", adds(|row| row.bytes(0) / row.bytes(1).max(1) * row.bytes(2).saturating_sub(row.bytes(1)))),
    ("string_to_array", adds(|row| 4 * (row.bytes(0) + 2))),
    ("translate", adds(|row| if row.text(2).is_ascii() { 0 } else { 3 * row.bytes(0) })),
    ("regexp_match", Cost { added_bytes: Some(|row| (row.bytes(0) + 4) * (row.pattern.groups + 1)), ..MATCHES }),
    (
        "regexp_replace",
        Cost {
            added_bytes: Some(|row| (row.bytes(0) + 1).saturating_mul(row.bytes(2))),
            steps: Some(
                |row| if row.text(3).contains('g') { steps_of_all_matches(row) } else { steps_of_one_match(row) },
            ),
            ..MATCHES
        },
    ),
    ("repeat array_repeat", repeats(Factor::At(1), |row| row.bytes(0).max(1).saturating_mul(row.count(1)))),
    (
        "lpad rpad",
        repeats(Factor::At(1), |row| row.count(1).saturating_mul(if row.text(2).is_ascii() { 1 } else { 4 })),
    ),
    ("array_resize", repeats(Factor::At(1), |row| row.count(1).saturating_mul(row.bytes(2) + row.item_text_bytes(0)))),
    // They count their own rows.
    ("generate_series range", repeats(Factor::Any, |_| 0)),
];

pub fn of(function: &str) -> Option<Cost> {
    COSTS.iter().find(|(names, _)| names.split(' ').any(|name| name == function)).map(|(_, cost)| *cost)
}

fn steps_of_one_match(row: &Row) -> u64 {
    row.bytes(0).saturating_mul(row.pattern.parts)
}

/// With a repeat that has no end, the search for each match may read all the rest of the text, though quickly.
fn steps_of_all_matches(row: &Row) -> u64 {
    steps_of_one_match(row).max(if row.pattern.has_endless_repeat { row.bytes(0).saturating_pow(2) / 4 } else { 0 })
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;

    use super::*;
    use crate::sql::SESSION;

    /// They serve types, metadata and files that no table here has.
    const WITHHELD: &str = "arrow_field arrow_metadata cast_to_type file_row_index input_file_name try_cast_to_type union_extract union_tag \
         with_metadata";

    #[test]
    fn each_function_declares_its_cost_or_is_withheld() {
        let known = SESSION.scalar_functions().values().map(|function| function.name()).sorted().dedup().collect_vec();
        assert_eq!(known.iter().filter(|name| of(name).is_none()).join(" "), WITHHELD);
        let declared = COSTS.iter().flat_map(|(names, _)| names.split(' '));
        assert_eq!(declared.filter(|name| !known.contains(name)).join(" "), "");
    }
}
