# shellcheck shell=bash
# Runs named steps, keeps each one's output apart, and reports their times and exit codes.

logs=target/ci-logs
rm -rf "$logs"
mkdir -p "$logs"

# step NAME COMMAND...: a failure is only recorded, so that one run shows them all.
step() {
  local name=$1 began=$SECONDS verdict=ok
  shift
  # Overwritten below, so a step whose shell dies has failed.
  echo "FAILED $name did not end" >"$logs/$name.verdict"
  "$@" >"$logs/$name.log" 2>&1 </dev/null || verdict=FAILED
  printf '%-6s %-20s from %4d s, for %4d s\n' $verdict "$name" "$began" $((SECONDS - began)) >"$logs/$name.verdict"
  flock "$logs" cat "$logs/$name.log" "$logs/$name.verdict"
}

# beside NAME COMMAND...: in the background and on a network of its own, once fewer than $lanes steps run.
beside() {
  while (($(jobs -pr | wc -l) >= ${lanes:?})); do sleep 1; done
  step "$1" unshare --net sh -c 'ip link set lo up && exec "$@"' - "${@:2}" &
}

has_failed() { (($(grep -L ^ok "$logs"/*.verdict | wc -l))); }

report() {
  wait
  echo
  sort -n -k4 "$logs"/*.verdict
  echo "$SECONDS s in all"
  ! has_failed
}
