#!/usr/bin/env bash
# Shows that each promise's checker can fail: plants one fault at a time in the product, and
# requires the random fault scenarios to report the promise that it breaks. It edits the checkout
# and restores it.
set -euo pipefail
cd "$(dirname "$0")/.."

original=$(mktemp)
planted=
restore() {
  if [ -n "$planted" ]; then cat "$original" >"$planted"; fi
  planted=
}
trap 'restore; rm -f "$original"' EXIT

# plant PROMISE FILE OLD NEW
plant() {
  local text output
  text=$(<"$2")
  if [[ $text != *"$3"* ]]; then
    echo "$2 no longer holds '$3': update $0" >&2
    exit 1
  fi
  cp "$2" "$original"
  planted=$2
  printf '%s\n' "${text/"$3"/"$4"}" >"$2"
  output=$(cargo test -q -p kestrel-model --test model every_promise_holds 2>&1) || true
  restore
  if ! grep -m 1 "promise $1 " <<<"$output"; then
    printf '%s\nA fault in %s broke promise %s, and no checker said so.\n' "$output" "$2" "$1" >&2
    exit 1
  fi
}

# Every node and provider skips one block's transfers, so they all agree.
plant 1 crates/worker/src/worker.rs \
  'Ok(Ok(delta)) => Arc::new(delta)' \
  'Ok(Ok(delta)) => Arc::new(if block.height() == 25 { Default::default() } else { delta })'
# A node stays synced long after the last provider has gone.
plant 2 crates/protocol/src/limits.rs 'SILENCE: Duration = secs(45)' 'SILENCE: Duration = secs(450)'
# Any ledger hash counts as agreement.
plant 3 crates/protocol/src/check/audit.rs 'if claim.ledger == replayed.ledger {' 'if true {'
# A snapshot is called complete before its bytes are safe.
plant 4 crates/store/src/disk/mod.rs 'file.sync()?;' ''
# The history forgets a swap once it is final.
plant 5 crates/wallet/src/history.rs \
  'pub fn activity(&self, id: u64) -> Result<api::Activity, Error> {' \
  'pub fn activity(&self, id: u64) -> Result<api::Activity, Error> {
     self.planted(id).and_then(|it| if it.depth > Some(8) { Err(Error::Unsynced) } else { Ok(it) })
   }
   fn planted(&self, id: u64) -> Result<api::Activity, Error> {'
echo "Every planted fault was caught."
