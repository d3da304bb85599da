//! How much a regular expression asks of whoever compiles and runs it.

/// What a compiled one may take for each letter or class in it.
const PART_BYTES: u64 = 4 << 10;

#[derive(Clone, Copy, Default)]
pub struct Pattern {
    pub parts: u64,
    pub groups: u64,
    pub has_endless_repeat: bool,
}

impl Pattern {
    pub fn of(text: &str) -> Self {
        let has_endless_repeat = text.contains(['*', '+']) || text.contains(",}");
        Self { parts: regex_parts(text), groups: text.matches('(').count() as u64, has_endless_repeat }
    }

    pub fn compiled_bytes(&self) -> u64 {
        self.parts * PART_BYTES
    }
}

/// At least how many letters and classes a pattern has, with its counted repeats written out. The compiler refuses more.
fn regex_parts(pattern: &str) -> u64 {
    const PARTS_MAX: u64 = 1 << 18;
    let count = |rest: &str| rest.split('}').next()?.split(',').filter_map(|it| it.trim().parse::<u64>().ok()).max();
    let (mut open, mut parts, mut last) = (Vec::new(), 0, 1_u64);
    for (place, letter) in pattern.char_indices().take(PARTS_MAX as usize) {
        match letter {
            '(' => open.push(parts),
            ')' => last = parts - open.pop().unwrap_or(parts),
            '{' => {
                let rest = &pattern[place + 1..pattern.floor_char_boundary(place + 32)];
                parts += last.saturating_mul(count(rest).unwrap_or(1)).min(PARTS_MAX);
            }
            _ => (parts, last) = (parts + 1, 1),
        }
    }
    parts.min(PARTS_MAX)
}
