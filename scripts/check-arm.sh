#!/usr/bin/env bash
# Lints and builds for aarch64 Linux, and runs the crates' tests and the main job under qemu.
# Usage: check-arm.sh [lint] [job] [tests]
set -euo pipefail
cd "$(dirname "$0")/.."
target=aarch64-unknown-linux-gnu runner=qemu-aarch64 program=kestrel
# shellcheck source=scripts/cross.sh
. scripts/cross.sh

need aarch64-linux-gnu-gcc:gcc-aarch64-linux-gnu aarch64-linux-gnu-g++:g++-aarch64-linux-gnu
set_for_target LINKER aarch64-linux-gnu-gcc

start_emulator() {
  need qemu-aarch64:qemu-user
  export QEMU_LD_PREFIX=${QEMU_LD_PREFIX:-/usr/aarch64-linux-gnu}
}

run_steps "$@"
