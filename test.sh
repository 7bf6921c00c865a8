#!/usr/bin/env bash
# Runs every check: format, lints and tests.
set -euo pipefail
cd "$(dirname "$0")"
# Debian keeps nft there, outside an ordinary user's path.
PATH=$PATH:/usr/sbin:/sbin

# shellcheck source=scripts/need.sh
. scripts/need.sh
need litecoind:litecoind jq:jq shellcheck:shellcheck npm:npm ip:iproute2 nft:nftables microsocks:microsocks unshare:util-linux \
  ssh-keygen:openssh-client shasum:perl strace:strace faketime:faketime "${CHROMIUM:-chromium}":chromium
need_venv

shellcheck test.sh .ci/run audit/run fuzz/run tests/open-bugs/run scripts/*.sh
audit/run test
for patch in scripts/planted-faults/*.patch; do git apply --check "$patch"; done
cargo fmt --all --check
cargo clippy --workspace --all-targets --locked -- -D warnings
scripts/check-windows.sh lint
npm ci --no-audit --no-fund
npm run --silent lint

# The page's tests drive the binary that this builds.
cargo test --workspace --locked --no-run

# The planted faults are builds and modelled runs, which no delay can change. They get what the tests leave of the cores.
planted=$(mktemp)
set -m
nice -n 19 scripts/planted-faults.sh --quick </dev/null >"$planted" 2>&1 &
planting=$!
set +m
trap 'kill -- "-$planting" 2>/dev/null || true; rm "$planted"' EXIT

status=0
cargo test --workspace --locked --no-fail-fast || status=$?
npm test --silent || status=$?
tests/open-bugs/run "${CARGO_TARGET_DIR:-target}/debug/kestrel" || status=$?
wait "$planting" || status=$?
cat "$planted"
exit "$status"
