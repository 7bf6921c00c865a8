#!/usr/bin/env bash
# Launches a token as docs/operate/launching.md says, packs and signs two releases of it, and uses each package outside the checkout
# as a new trader would. It installs no package on this machine: the Debian one is unpacked, and the installer runs under Wine.
#
#   scripts/check-install.sh [--binary FILE [--windows-binary FILE]]
#
# Without --binary it installs the last commit with `cargo install --git`, and also runs the demo from that and from the
# archive. That builds the release profile from nothing, so it is not part of ./test.sh.
set -Eeuo pipefail
trap 'echo "check-install.sh: line $LINENO failed: $BASH_COMMAND" >&2' ERR

repo=$(cd "$(dirname "$0")/.." && pwd) caller=$PWD options=("$@")
work=$(mktemp -d)
# The command of the package under test.
trader=(true)
clean_up() {
  "${trader[@]}" stop >/dev/null 2>&1 || true
  [ ! -d "$work/wine" ] || WINEPREFIX=$work/wine wineserver --kill || true
  jobs -p | xargs -r kill 2>/dev/null || true
  wait
  rm -rf "$work"
}
trap clean_up EXIT
cd "$work"

if [[ " $* " != *" --binary "* ]]; then
  cargo install --locked --git "file://$repo" --rev "$(git -C "$repo" rev-parse HEAD)" --root installed kestrel
  installed/bin/kestrel demo --for 90
  options+=(--binary "$work/installed/bin/kestrel")
fi

pack() {
  (cd "$caller" && "$repo/scripts/release.sh" "${options[@]}" --out "$work/$1" "${@:2}")
  (cd "$1" && shasum -a 256 --check ./*.sha256)
}

unpack_archive() {
  mkdir -p "$2"
  tar -C "$2" --strip-components 1 -xzf "$1"/*.tar.gz
}

pack plain
unpack_archive plain maintainer
[ ! -d installed ] || maintainer/kestrel demo --for 90
grep -roE --include='*.md' '\]\([^)#: ]+[)#]' maintainer | while IFS=: read -r page link; do
  [ -e "${page%/*}/${link:2:-1}" ] || { echo "$page has the dead link $link" >&2 && exit 1; }
done

export PATH=$work/maintainer:$work/browser:$PATH KESTREL_PASSPHRASE='what a user would type'
unset XDG_DATA_HOME XDG_CONFIG_HOME KESTREL_DATA_DIR KESTREL_API KESTREL_NETWORK KESTREL_CONFIG
# shellcheck disable=SC1090
. <(awk '/^```$/ { on = 0 } on; /^```sh$/ { on = 1 }' maintainer/docs/operate/launching.md)
release_files=(--network "$work/launch/network.toml" --snapshot "$work/launch/release.snapshot")
pack first "${release_files[@]}"
kestrel release sign first
first_height=$(kestrel snapshot verify launch/release.snapshot --network launch/network.toml --json | jq -e .block.height)
mine 200
until [ "$(kestrel status --data-dir provider --json | jq .block.height)" = "$(ltc getblockcount)" ]; do sleep 1; done
kestrel snapshot build --data-dir provider --out launch/release.snapshot --pin-in launch/network.toml
kestrel provider attest launch/network.toml --data-dir provider >first.txt
kestrel snapshot gather --network launch/network.toml first.txt
pack second "${release_files[@]}"
kestrel release sign second --text 'It has a newer snapshot.'
kestrel release publish second --data-dir provider
kestrel release key --network launch/network.toml >first/maintainer.txt
sed -n '/^ssh-keygen/,/^```$/p' maintainer/docs/operate/releases.md | sed '$d' | (cd first && bash)

mkdir browser
printf '#!/bin/sh\necho "$@" >"%s"\n' "$work/opened" >browser/xdg-open
chmod +x browser/xdg-open

# Requires the filter $1 to hold for the output of the trader's command.
expect() {
  "${trader[@]}" "${@:2}" --json </dev/null | tee reply | jq -e "$1" >/dev/null || { cat reply >&2 && false; }
}

# Tries the package whose steps are the functions $1_install, $1_click and $1_remove, and whose data folder is $2.
try_package() {
  local release
  for release in first second; do
    "$1_install" $release
    rm -f opened
    "$1_click"
    timeout 300 sh -c 'until grep -qs page.html opened; do sleep 0.2; done'
    expect '.state == "synced"' status --wait --timeout 300
    if [ $release = first ]; then
      expect ".resumed.block.height == $first_height" status
      for _ in {1..600}; do if expect .update status 2>/dev/null; then break; else sleep 0.5; fi; done
      expect '.update.text == "It has a newer snapshot."' status
      for package in second/*.sha256; do expect .version release verify "${package%.sha256}"; done
      expect . wallet create
      expect .autostart autostart on
      # The installer stops the node by itself.
      [ "$1" = installer ] || expect .stopped stop
    fi
  done
  kestrel snapshot verify launch/release.snapshot --network "$2/network.toml"
  expect '.update == null' status
  [[ $("${trader[@]}" release verify first/*.tar.gz 2>&1 </dev/null || true) == *"older than your"* ]]
  expect '.started | not' start
  expect .autostart autostart
  expect . wallet info
  expect '.lines != []' log
  "$1_remove"
  ls "$2"/wallet*
  [ ! -e "$2/api.address" ]
  echo "The $1 works."
}

turn_off() {
  expect '.autostart | not' autostart off
  expect .stopped stop
}

archive_install() { unpack_archive "$1" "$HOME/my programs"; }
archive_click() { "${trader[@]}" open; }
archive_remove() { turn_off; rm -r "$HOME/my programs"; }
export HOME=$work/archive-home
trader=("$HOME/my programs/kestrel")
try_package archive "$HOME/.local/share/kestrel"

deb_install() { dpkg-deb --extract "$1"/*.deb root; }
deb_click() { PATH=$work/root/usr/bin:$PATH gio launch root/usr/share/applications/kestrel.desktop; }
deb_remove() { turn_off; rm -r root; }
if compgen -G 'first/*.deb'; then
  dpkg --compare-versions "$(dpkg-deb --field first/*.deb Version)" lt "$(dpkg-deb --field second/*.deb Version)"
  HOME=$work/deb-home trader=("$work/root/usr/bin/kestrel")
  try_package deb "$HOME/.local/share/kestrel"
fi

[[ " $* " == *" --windows-binary "* ]] || exit 0
export WINEPREFIX=$work/wine WINEDEBUG=-all WINEDLLOVERRIDES='mscoree=;mshtml=;winemenubuilder.exe=d'
wineboot </dev/null
# Without its own browser engine, Wine does not know that browsers open such files.
wine reg add 'HKCR\.html' /ve /d htmlfile /f
random=wine/drive_c/windows/system32/bcryptprimitives.dll
[ -f $random ] || x86_64-w64-mingw32-gcc -shared -O2 -o $random "$repo/scripts/wine-random.c" -ladvapi32
app_data=$WINEPREFIX/drive_c/users/$(id -un)/AppData
menu="$app_data/Roaming/Microsoft/Windows/Start Menu/Programs/Kestrel"

installer_install() { wine "$1"/*-setup.exe /S; }
installer_click() { wine start /unix "$menu/Kestrel.lnk"; }
installer_remove() {
  local folder=$app_data/Local/Programs/Kestrel
  echo "a backup that the user saved here" >"$folder/docs/wallet.backup"
  wine "$folder/uninstall.exe" /S
  # The uninstaller hands its work to a copy of itself, which removes the original last.
  for _ in {1..300}; do [ ! -e "$folder/uninstall.exe" ] || sleep 1; done
  [ "$(find "$folder" -type f)" = "$folder/docs/wallet.backup" ]
  [ ! -e "$menu" ]
  [[ $(wine reg query 'HKCU\Software\Microsoft\Windows\CurrentVersion\Run') != *Kestrel* ]]
}
trader=(wine "$app_data/Local/Programs/Kestrel/kestrel.exe")
try_package installer "$app_data/Local/kestrel/data"

zip_install() { unzip -qo "$1"/*.zip -d unzipped && trader=(wine "$work"/unzipped/*/kestrel.exe); }
zip_click() { "${trader[@]}" open; }
zip_remove() { turn_off; rm -r unzipped; }
rm -r "$app_data/Local/kestrel"
try_package zip "$app_data/Local/kestrel/data"
