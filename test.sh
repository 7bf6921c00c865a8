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
if [ "$(nproc 2>/dev/null || echo 1)" -lt 8 ]; then
  cargo test --workspace --locked --no-fail-fast
  npm test --silent
else
  # Both mostly wait for networks of their own, so with cores to spare they run side by side.
  # The page's results wait in the pipe.
  npm test --silent 2>&1 | {
    cargo test --workspace --locked --no-fail-fast </dev/null || status=$?
    cat
    exit "${status:-0}"
  }
fi
tests/open-bugs/run "${CARGO_TARGET_DIR:-target}/debug/kestrel"
scripts/planted-faults.sh --quick
