#!/usr/bin/env bash
# Runs every check: format, lints and tests.
set -euo pipefail
cd "$(dirname "$0")"
# Debian keeps nft there, outside an ordinary user's path.
PATH=$PATH:/usr/sbin:/sbin

# Installs Debian packages that are missing, given as PROGRAM:PACKAGE.
need() {
  local missing=() pair root=()
  for pair in "$@"; do
    command -v "${pair%%:*}" >/dev/null || missing+=("${pair#*:}")
  done
  [ ${#missing[@]} -eq 0 ] && return
  if ! command -v apt-get >/dev/null; then
    echo "The tests need these programs; please install them: ${missing[*]}" >&2
    exit 1
  fi
  [ "$(id -u)" -eq 0 ] || root=(sudo)
  "${root[@]}" apt-get update
  "${root[@]}" env DEBIAN_FRONTEND=noninteractive apt-get install --yes "${missing[@]}"
}
need litecoind:litecoind jq:jq shellcheck:shellcheck npm:npm ip:iproute2 nft:nftables unshare:util-linux \
  "${CHROMIUM:-chromium}":chromium
# Debian's Python makes no virtual environments without this package, which has no program.
python3 -c 'import ensurepip' 2>/dev/null || need python3-venv:python3-venv

shellcheck test.sh .ci/run audit/run fuzz/run scripts/*.sh
audit/run test
for patch in scripts/planted-faults/*.patch; do git apply --check "$patch"; done
cargo fmt --all --check
cargo clippy --workspace --all-targets --locked -- -D warnings
npm ci --no-audit --no-fund
npm run --silent lint

# The page's tests drive the binary that this builds.
cargo test --workspace --locked --no-run
if [ "$(nproc 2>/dev/null || echo 1)" -lt 8 ]; then
  cargo test --workspace --locked
  npm test --silent
else
  # Both mostly wait for networks of their own, so with cores to spare they run side by side.
  # The page's results wait in the pipe.
  npm test --silent 2>&1 | {
    cargo test --workspace --locked </dev/null || status=$?
    cat
    exit "${status:-0}"
  }
fi
