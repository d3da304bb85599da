//! Raft's terms, chosen so that no two histories share one.
//!
//! Raft names an entry by term, leader and index, and trusts that a name is never given twice. Voters on old disks would
//! count through the same terms again. So an election without a running majority skips a random number of them.
//!
//! A term's high bits are the *recovery epoch*, which each forced recovery raises. Its log then outranks all earlier ones.

const EPOCH_SHIFT: u32 = 48;
/// An epoch has room for two million skips. Two histories of 1,000 elections each meet once in 100,000 forks.
const SKIP_MAX: u64 = 1 << 28;

pub fn epoch_of(term: u64) -> u64 {
    term >> EPOCH_SHIFT
}

pub fn skip_from(term: u64, random: u64) -> u64 {
    term.saturating_add(1 + random % SKIP_MAX)
}

pub fn last_in_epoch_of(term: u64) -> u64 {
    term | ((1 << EPOCH_SHIFT) - 1)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_forced_recovery_raises_the_epoch() {
        for random in [0, SKIP_MAX - 1, u64::MAX] {
            let forced = skip_from(last_in_epoch_of(skip_from(7, random)), random);
            assert_eq!([skip_from(7, random), forced, skip_from(forced, random)].map(epoch_of), [0, 1, 1]);
        }
    }
}
