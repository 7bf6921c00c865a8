#!/usr/bin/env bash
# Lints and builds for Windows, and runs the crates' tests and the main job under Wine.
# Usage: check-windows.sh [lint] [job] [tests]
set -euo pipefail
cd "$(dirname "$0")/.."
target=x86_64-pc-windows-gnu runner=wine program=kestrel.exe
# shellcheck source=scripts/cross.sh
. scripts/cross.sh

need x86_64-w64-mingw32-gcc:gcc-mingw-w64-x86-64-win32 x86_64-w64-mingw32-g++:g++-mingw-w64-x86-64-win32
# The tests' `bitcoinconsensus` does not link without these.
settings+=(CXXFLAGS_x86_64_pc_windows_gnu=-DSECP256K1_STATIC CFLAGS_x86_64_pc_windows_gnu=-DENABLE_MODULE_ELLSWIFT=1)

# Wine refuses an option that quinn-udp reads on IPv4 sockets, and has no power requests.
beyond_emulator='test(a_batch_arrives_as_its_datagrams) + test(the_system_grants_a_request_to_stay_awake)'
# It gives a file's last write as its time of birth.
beyond_emulator+=' + test(a_copy_of_an_earlier_releases_folder_has_other_event_numbers)'

# Each run has a new prefix, and so a server that nothing else uses.
start_emulator() {
  need wine:wine
  WINEPREFIX=$(mktemp -d "$cache/wine-XXXXXX")
  WINEPATH=$(dirname "$(x86_64-w64-mingw32-g++ -print-file-name=libstdc++-6.dll)")
  export WINEPREFIX WINEPATH WINEDEBUG=-all WINEDLLOVERRIDES='mscoree=;mshtml=;winemenubuilder.exe=d'
  trap 'wineserver --kill || true; wineserver --wait; rm -rf "$WINEPREFIX"' EXIT
  wineserver --persistent
  wineboot --init </dev/null >"$cache/wineboot.log" 2>&1 || { cat "$cache/wineboot.log" >&2 && exit 1; }
  local random=$WINEPREFIX/drive_c/windows/system32/bcryptprimitives.dll
  [ -f "$random" ] || x86_64-w64-mingw32-gcc -shared -O2 -o "$random" scripts/wine-random.c -ladvapi32
}

run_steps "$@"
