#!/usr/bin/env bash
# Shows that each promise's checker can fail. It plants one fault at a time in a copy of the last
# commit, and requires each `kestrel lab` command that the patch names to pass without the fault
# and to report the patch's promise with it. A patch's name starts with that promise's number,
# or with `trading`.
#
# With --quick it builds as the tests do, and plays only the `lab faults` commands, which are the same in every run.
#
# Usage: scripts/planted-faults.sh [--quick] [PATCH...]
set -euo pipefail

profile=release folder=release kind=
if [ "${1:-}" = --quick ]; then
  profile=dev folder=debug kind=faults
  shift
fi

root=$(cd "$(dirname "$0")/.." && pwd)
[ $# -gt 0 ] || set -- "$root"/scripts/planted-faults/*.patch
mapfile -t patches < <(realpath "$@")
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
git -C "$root" archive HEAD | tar -xm -C "$work"
cd "$work"
# A faulty node may never get ready, and a real run would wait that long for it.
sed -i 's/^give_up_s = .*/give_up_s = 60/' scenarios/*.toml
# Apart from the checkout's own, so that no faulty program is left where a sound one is expected.
export CARGO_TARGET_DIR=$root/target/planted-faults

build() { cargo build --profile "$profile" --locked --quiet 2>build.log || { cat build.log >&2; exit 1; }; }
commands() { sed -n "s/^Caught by: \($kind\)/\1/p" "$@" | sort -u; }
lab() {
  local words
  read -ra words <<<"$1"
  [ "${words[0]}" = faults ] || words+=(--out "$(mktemp -d -p "$work")")
  "$CARGO_TARGET_DIR/$folder/kestrel" lab "${words[@]}" >lab.log 2>&1 </dev/null
}

build
while read -r command; do
  lab "$command" || { cat lab.log; echo "FAILS WITH NO FAULT: lab $command"; exit 1; }
  echo "passes with no fault: lab $command"
done < <(commands "${patches[@]}")

missed=0
for patch in "${patches[@]}"; do
  name=$(basename "$patch" .patch)
  [ -n "$(commands "$patch")" ] || { echo "MISSED $name: it names no command to play"; missed=1; continue; }
  git apply "$patch"
  build
  while read -r command; do
    if ! lab "$command" && violation=$(grep -m 1 -E "(promise|VIOLATION|seed [0-9]+:) ${name%%-*}( \(|:)" lab.log); then
      printf 'caught %s: lab %s\n    %s\n' "$name" "$command" "$violation"
    else
      tail -n 5 lab.log
      echo "MISSED $name: lab $command"
      missed=1
    fi
  done < <(commands "$patch")
  git apply --reverse "$patch"
done
exit "$missed"
