#!/usr/bin/env bash
# Makes a release's packages, and prints the path of the archive for this machine. The others lie beside it:
# a Debian package, and an installer and an archive for Windows. docs/operate/launching.md says what each needs.
#
#   scripts/release.sh [--out DIR] [--binary FILE] [--windows-binary FILE] [--network FILE [--snapshot FILE]]
#
# With --binary nothing is built: the script packs the binaries that are named, and any kestrel-prover-* beside them.
# A token's maintainer adds the network file and its snapshot.
set -euo pipefail
shopt -s nullglob
umask 022

repo=$(cd "$(dirname "$0")/.." && pwd)
out=$repo/target/dist binary='' windows_binary='' network='' snapshot=''
say() { echo "release.sh: $1" >&2; }
fail() { say "$1" && exit 2; }
while [ $# -gt 0 ]; do
  [ $# -ge 2 ] || fail "$1 needs a value; the top of this script lists the options"
  case $1 in
    --out) out=$2 ;;
    --binary) binary=$2 ;;
    --windows-binary) windows_binary=$2 ;;
    --network) network=$2 ;;
    --snapshot) snapshot=$2 ;;
    *) fail "unknown option $1" ;;
  esac
  [ "$1" = --out ] || [ -f "$2" ] || fail "$1 names $2, which is not a file"
  shift 2
done
[ -z "$snapshot" ] || [ -n "$network" ] || fail "--snapshot needs the --network file that pins it"

host=$(rustc -vV | sed -n 's/^host: //p') windows=x86_64-pc-windows-gnu
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT

# Whether the program $1 is installed. If not, says that $2 is left out.
has() {
  command -v "$1" >/dev/null || { say "leaving out $2, since $1 is not installed" && false; }
}

build_provers() {
  local file features
  "$binary" provider prover-builds | while read -r file features; do
    # With --target, the features stay out of the build scripts, which must run on this machine.
    RUSTFLAGS="-C target-feature=$features" cargo install --locked --force --target "$host" \
      --path "$repo/crates/prover" --root "$work/prover"
    cp "$work"/prover/bin/kestrel-prover* "$(dirname "$binary")/$file"
  done
}

build_for_windows() (
  cd "$repo"
  target=$windows
  # shellcheck source=scripts/cross.sh
  . scripts/cross.sh
  need_rust
  cross cargo build --release --locked --no-default-features --bin kestrel --target "$target"
  x86_64-w64-mingw32-strip -o "$1" "$builds/$target/release/kestrel.exe"
)

# Copies the files that are named into $work/common, and every file that their links lead to.
copy_with_links() (
  cd "$repo"
  files=("$@")
  for ((next = 0; next < ${#files[@]}; next++)); do
    path=${files[next]}
    [ ! -f "$work/common/$path" ] || continue
    [ -e "$path" ] || fail "the manual links to $path, which does not exist"
    if [ -d "$path" ]; then
      while read -r file; do files+=("$file"); done < <(find "$path" -type f)
      continue
    fi
    folder=./$path && folder=${folder%/*}
    [ -d "$work/common/$folder" ] || mkdir -p "$work/common/$folder"
    cp "$path" "$work/common/$path"
    [[ $path == *.md ]] || continue
    while read -r link; do files+=("$folder/${link:2}"); done < <(grep -oE '\]\([^)# ]+' "$path" | grep -v :)
  done
)

# Fills the folder $1 with what every package holds, and with the binary $2 under the name $3.
stage() {
  cp -R "$work/common" "$1"
  cp "$2" "$1/$3"
  local prover
  for prover in "$(dirname "$2")"/kestrel-prover-*; do cp "$prover" "$1"; done
  chmod -R a+rX,go-w "$1"
}

# dpkg ranks 1.0.0-rc.1 above 1.0.0, and 1.0.0~rc.1 below it.
debian_version() {
  tr - '~' <<<"$1"
}

# The package's files stay together in one folder, where the program finds them beside itself.
pack_debian() {
  local tree=$work/debian architecture glibc
  architecture=$(dpkg --print-architecture)
  glibc=$(objdump -p "$binary" | grep -oE 'GLIBC_[0-9.]+' | sort -V | tail -1)
  mkdir -p "$tree"/{DEBIAN,usr/{bin,lib,share/doc/kestrel}}
  cp -R "$1" "$tree/usr/lib/kestrel"
  ln -s ../lib/kestrel/kestrel "$tree/usr/bin/kestrel"
  install -Dm644 "$1/LICENSE" "$tree/usr/share/doc/kestrel/copyright"
  install -Dm644 "$repo/packaging/kestrel.desktop" "$tree/usr/share/applications/kestrel.desktop"
  install -Dm644 "$1/completions/kestrel.bash" "$tree/usr/share/bash-completion/completions/kestrel"
  install -Dm644 "$1/completions/_kestrel" "$tree/usr/share/zsh/vendor-completions/_kestrel"
  install -Dm644 "$1/completions/kestrel.fish" "$tree/usr/share/fish/vendor_completions.d/kestrel.fish"
  cat >"$tree/DEBIAN/control" <<END
Package: kestrel
Version: $(debian_version "$package_version")
Architecture: $architecture
Maintainer: The Kestrel developers
Installed-Size: $(du -sk "$tree/usr" | cut -f1)
Depends: libc6 (>= ${glibc#GLIBC_}), libgcc-s1, libstdc++6
Recommends: xdg-utils
Section: net
Priority: optional
Description: peer-to-peer token ledger for lite nodes that trust no server
END
  dpkg-deb --root-owner-group -Zgzip -z6 --build "$tree" "$work/made/kestrel_${package_version}_$architecture.deb" >/dev/null
}

# The uninstaller removes files by name, so that it leaves whatever a user has put among them.
pack_installer() {
  (cd "$1" && find . -mindepth 1 -depth \( -type d -printf RMDir -o -printf Delete \) -printf " \"\$INSTDIR/%P\"\n") |
    tr / '\134' >"$work/removals.nsh"
  makensis -V2 -WX "-DVERSION=$package_version" "-DFILES=$1" "-DREMOVALS=$work/removals.nsh" \
    "-DOUT=$work/made/kestrel-$number-setup.exe" "$repo/packaging/kestrel.nsi" >&2
}

if [ -z "$binary" ]; then
  cargo install --locked --path "$repo" --root "$work/built" >&2
  binary=$(echo "$work"/built/bin/kestrel*)
  build_provers >&2
  if [ -z "$windows_binary" ] && has x86_64-w64-mingw32-gcc "the packages for Windows"; then
    windows_binary=$work/kestrel.exe
    build_for_windows "$windows_binary" >&2
  fi
fi
[[ $binary == */* ]] || binary=./$binary
number=$("$binary" --version)
number=${number##* }
package_version=$number

mkdir -p "$work"/{common/completions,made} "$out"
copy_with_links README.md CHANGELOG.md LICENSE docs packaging scenarios
"$binary" completions bash >"$work/common/completions/kestrel.bash"
"$binary" completions zsh >"$work/common/completions/_kestrel"
"$binary" completions fish >"$work/common/completions/kestrel.fish"
if [ -n "$network" ]; then
  # This fails unless every provider has signed, since nodes would then replay the whole history.
  if grep -Eq '^[[:space:]]*\[?release[]. =]' "$network"; then
    "$binary" snapshot gather --network "$network" >&2
  fi
  cp "$network" "$work/common/network.toml"
  # With this version, a new snapshot is an upgrade even if the program is the same.
  package_version=$("$binary" release version --network "$network")
  # No package that holds a revoked snapshot may pass for its correction.
  [[ $package_version != *+correction* ]] || number=$package_version
fi
if [ -n "$snapshot" ]; then
  "$binary" snapshot verify --network "$network" "$snapshot" >&2
  cp "$snapshot" "$work/common/release.snapshot"
fi

name=kestrel-$number-$host
stage "$work/$name" "$binary" "kestrel$([[ $host != *windows* ]] || echo .exe)"
tar -C "$work" -czf "$work/made/$name.tar.gz" "$name"
if [[ $host == *linux-gnu ]] && has dpkg-deb "the Debian package"; then pack_debian "$work/$name"; fi
if [ -n "$windows_binary" ]; then
  windows_name=kestrel-$number-$windows
  stage "$work/$windows_name" "$windows_binary" kestrel.exe
  if has zip "the archive for Windows"; then (cd "$work" && zip -qr "made/$windows_name.zip" "$windows_name"); fi
  if has makensis "the installer for Windows"; then pack_installer "$work/$windows_name"; fi
fi

for package in "$work"/made/*; do
  (cd "$work/made" && shasum -a 256 "${package##*/}" >"$package.sha256")
  mv "$package" "$package.sha256" "$out"
  say "made $out/${package##*/}"
done
[ -z "$network" ] || say "sign them with: kestrel release sign '$out' --network '$network' --text TEXT"
echo "$out/$name.tar.gz"
