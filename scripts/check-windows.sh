#!/usr/bin/env bash
# Lints and builds for Windows, and runs the crates' tests and the main job under Wine.
# Usage: check-windows.sh [lint] [job] [tests]
set -euo pipefail
cd "$(dirname "$0")/.."
target=x86_64-pc-windows-gnu program=kestrel.exe
# shellcheck source=scripts/cross.sh
. scripts/cross.sh

need x86_64-w64-mingw32-gcc:gcc-mingw-w64-x86-64-win32 x86_64-w64-mingw32-g++:g++-mingw-w64-x86-64-win32
# The tests' `bitcoinconsensus` does not link without these.
settings+=(CXXFLAGS_x86_64_pc_windows_gnu=-DSECP256K1_STATIC CFLAGS_x86_64_pc_windows_gnu=-DENABLE_MODULE_ELLSWIFT=1)

# Wine refuses an option that quinn-udp reads on IPv4 sockets, and has no power requests.
beyond_emulator='test(a_batch_arrives_as_its_datagrams) + test(the_system_grants_a_request_to_stay_awake)'
# It gives a file's last write as its time of birth.
beyond_emulator+=' + test(a_copy_of_an_earlier_releases_folder_has_other_event_numbers)'
# These run whole networks in one process, which takes minutes each and outlasts their time limits.
beyond_emulator+=' + binary(together)'

# A prefix's server has one thread, which every call on a file or a socket goes through. So each test that
# runs at one time has a new prefix of its own. They share one drive C.
start_emulator() {
  need wine:wine
  WINEPATH=$(dirname "$(x86_64-w64-mingw32-g++ -print-file-name=libstdc++-6.dll)")
  export WINEPATH WINEDEBUG=-all WINEDLLOVERRIDES='mscoree=;mshtml=;winemenubuilder.exe=d'
  export NEXTEST_TEST_THREADS=${NEXTEST_TEST_THREADS:-$((($(nproc) + 2) / 3))}
  prefixes=$(mktemp -d "$cache/wine-XXXXXX")
  trap stop_emulator EXIT
  local slot random=$prefixes/0/drive_c/windows/system32/bcryptprimitives.dll
  boot 0
  # With this driver, a hidden window needs no display.
  WINEPREFIX=$prefixes/0 wine reg add 'HKCU\Software\Wine\Drivers' /v Graphics /d null >/dev/null
  # The server saves the registry as it ends.
  WINEPREFIX=$prefixes/0 wineserver --wait
  [ -f "$random" ] || x86_64-w64-mingw32-gcc -shared -O2 -o "$random" scripts/wine-random.c -ladvapi32
  for ((slot = NEXTEST_TEST_THREADS - 1; slot >= 0; slot--)); do
    if ((slot > 0)); then
      mkdir "$prefixes/$slot"
      cp -a "$prefixes"/0/{*.reg,.update-timestamp,dosdevices} "$prefixes/$slot"
      ln -s ../0/drive_c "$prefixes/$slot"
    fi
    WINEPREFIX=$prefixes/$slot wineserver --persistent
    boot "$slot"
  done
  runner=$prefixes/run
  cat >"$runner" <<'END'
#!/bin/sh
WINEPREFIX=${0%/*}/${NEXTEST_TEST_GLOBAL_SLOT:-0} exec wine "$@"
END
  chmod +x "$runner"
}

boot() {
  local log=$prefixes/boot.log
  WINEPREFIX=$prefixes/$1 wineboot </dev/null >"$log" 2>&1 || { cat "$log" >&2 && exit 1; }
}

stop_emulator() {
  local prefix
  for prefix in "$prefixes"/[0-9]*; do WINEPREFIX=$prefix wineserver --kill || true; done
  rm -rf "$prefixes"
}

run_steps "$@"
