#!/bin/sh
# Plants each bug in turn in a copy of the source, and fails unless the simulator reports the promise that it breaks.
# A patch may name another program to catch it.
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

missed=0
for bug in "$@"; do
    log=$copy/$(basename "$bug" .patch).log
    program=$(sed -n 's/^Program: //p' "$bug")
    program=${program:-xorcast-sim}
    patch --silent --no-backup-if-mismatch -p1 -d "$copy/source" <"$bug"
    (cd "$copy/source" && cargo build --quiet --release --package "$program" --target-dir "$copy/target" 2>"$copy/build.log") ||
        { cat "$copy/build.log"; exit 2; }
    # shellcheck disable=SC2046
    "$copy/target/release/$program" $(sed -n 's/^Run: //p' "$bug") --seeds "$seeds" >"$log" || true
    caught=$(grep -cE "^  ($(sed -n 's/^Expect: //p' "$bug")):" "$log" || true)
    failed=$(grep -c '^FAILED' "$log" || true)
    printf '%-24s %4d of %d seeds fail, %d as expected\n' "$(basename "$bug" .patch)" "$failed" "$seeds" "$caught"
    [ "$caught" -gt 0 ] || missed=1
    patch --silent --no-backup-if-mismatch --reverse -p1 -d "$copy/source" <"$bug"
done
exit $missed
