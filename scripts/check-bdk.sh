#!/usr/bin/env bash
# Has BDK sign each kind of order for a watch-only node. It needs litecoind, and installs BDK under target/.
set -euo pipefail
cd "$(dirname "$0")/.."
venv=$PWD/target/bdk
python3 -m venv "$venv"
"$venv/bin/pip" install --quiet --disable-pip-version-check bdkpython==3.1.1
BDK_PYTHON=$venv/bin/python cargo test --workspace --locked --test launch -- --ignored bdk_signs
