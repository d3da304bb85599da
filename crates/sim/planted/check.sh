#!/bin/sh
# Plants each bug in turn in a copy of the source, and fails unless the simulator reports the promise that it breaks.
# A patch may name another program to catch it, and a seed to try first. The search stops at the first catch.
# One that only wastes work names a test program and a test, which must then fail.
# Usage: crates/sim/planted/check.sh [SEEDS [PATCH...]]
set -eu
here=$(cd "$(dirname "$0")" && pwd)
root=$(cd "$here/../../.." && pwd)
seeds=${1:-500}
if [ $# -gt 1 ]; then shift; else set -- "$here"/*.patch; fi

copy=$root/target/planted
rm -rf "$copy/source"
mkdir -p "$copy/source"
(cd "$root" && git ls-files -z | xargs -0 tar -cf -) | tar -xmf - -C "$copy/source"

# Runs COUNT seeds from FIRST on, and prints one that breaks the expected promise.
catch() {
    # shellcheck disable=SC2046
    "$copy/target/release/$program" $(sed -n 's/^Run: //p' "$bug") --from "$1" --seeds "$2" >"$log" || true
    grep -B1 -E "^  ($(sed -n 's/^Expect: //p' "$bug")):" "$log" | sed -n 's/^FAILED seed \([0-9]*\).*/\1/p' | head -n 1
}

# Prints what catches the bug that is planted now.
search() {
    test=$(sed -n 's/^Test: //p' "$bug")
    if [ -n "$test" ]; then
        # shellcheck disable=SC2086
        (cd "$copy/source" && cargo test --quiet --release --package xorcast-sim --target-dir "$copy/target" --test $test) >"$log" 2>&1 || true
        if grep -q '^test result: FAILED' "$log"; then echo "the test $test"; fi
        return
    fi
    seed=$(sed -n 's/^Seed: //p' "$bug")
    [ -z "$seed" ] || seed=$(catch "$seed" 1)
    from=0
    while [ -z "$seed" ] && [ "$from" -lt "$seeds" ]; do
        count=$((seeds - from < 40 ? seeds - from : 40))
        seed=$(catch "$from" "$count")
        from=$((from + count))
    done
    echo "${seed:+seed $seed}"
}

missed=0
for bug in "$@"; do
    log=$copy/$(basename "$bug" .patch).log
    program=$(sed -n 's/^Program: //p' "$bug")
    program=${program:-xorcast-sim}
    patch --silent --no-backup-if-mismatch -p1 -d "$copy/source" <"$bug"
    (cd "$copy/source" && cargo build --quiet --release --package "$program" --target-dir "$copy/target" 2>"$copy/build.log") ||
        { cat "$copy/build.log"; exit 2; }
    catcher=$(search)
    outcome=${catcher:+caught by $catcher}
    printf '%-40s %s\n' "$(basename "$bug" .patch)" "${outcome:-MISSED}"
    [ -n "$catcher" ] || missed=1
    patch --silent --no-backup-if-mismatch --reverse -p1 -d "$copy/source" <"$bug"
done
exit $missed
