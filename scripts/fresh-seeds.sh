#!/usr/bin/env bash
# Runs the property tests on seeds that no earlier run has tried, one seed for each core at a time.
# It prints each seed, and keeps the log of one that fails.
#
# Usage: scripts/fresh-seeds.sh SEEDS [ARGUMENTS OF cargo test...]
set -euo pipefail
cd "$(dirname "$0")/.."

count=$1
shift
[ $# -gt 0 ] || set -- --workspace --lib --test trading --test suite --test store --test rules --test wire --test market
cargo test --locked --quiet --no-run "$@"
mkdir -p out/fresh-seeds

try() {
  local seed=$1 log=out/fresh-seeds/$1.log
  shift
  if PROPTEST_RNG_SEED=$seed RUST_TEST_THREADS=1 cargo test --locked --no-fail-fast "$@" >"$log" 2>&1; then
    rm "$log"
    echo "passed: PROPTEST_RNG_SEED=$seed"
  else
    echo "FAILED: PROPTEST_RNG_SEED=$seed, see $log"
    return 1
  fi
}
export -f try
# shellcheck disable=SC2016
shuf -i 2-4000000000 -n "$count" | xargs -P "$(nproc)" -I SEED bash -c 'try "$@"' - SEED "$@"
