#!/usr/bin/env bash
# Runs the main job over a private Tor network: one trader sleeps, wakes and buys from another, through its SOCKS port.
# One provider has only an onion address, and the other is reached through an exit. It takes about two minutes.
#
#   scripts/check-tor.sh PROGRAM
set -Eeuo pipefail
trap 'echo "check-tor.sh: line $LINENO failed: $BASH_COMMAND" >&2' ERR
[[ $# -eq 1 && -x $1 ]] || { echo "Usage: $0 PROGRAM, such as target/debug/kestrel" >&2 && exit 2; }
repo=$(cd "$(dirname "$0")/.." && pwd) program=$(realpath "$1") PATH=$PATH:/usr/sbin

# The namespaces keep Tor from any real network, and end every process with this script.
if [ $$ -ne 1 ]; then
  # shellcheck source=scripts/need.sh
  . "$repo/scripts/need.sh"
  need tor:tor litecoind:litecoind jq:jq ip:iproute2
  exec unshare --map-root-user --net --pid --mount-proc --kill-child "$0" "$program"
fi
[ -z "$(ip -o address show up)" ] || { echo "check-tor.sh: this is no new network namespace" >&2 && exit 2; }
ip link set lo up

work=$(mktemp -d)
finish() {
  [ $? -eq 0 ] || { echo "The logs are in $work" >&2 && return; }
  jobs -p | xargs kill
  wait
  rm -rf "$work"
}
trap finish EXIT
cd "$work"
mkdir bin tor
ln -s "$program" bin/kestrel
export PATH=$work/bin:$PATH KESTREL_PASSPHRASE='what a user would type'
unset KESTREL_DATA_DIR KESTREL_API KESTREL_NETWORK KESTREL_CONFIG

# Runs a Tor process named $1, with the other arguments as lines of its settings.
start_tor() {
  printf '%s\n' 'TestingTorNetwork 1' "${authorities[@]}" 'UseDefaultFallbackDirs 0' "DataDirectory $work/tor/$1" \
    "Nickname $1" 'PathsNeededToBuildCircuits 0.67' 'VanguardsLiteEnabled 0' "${@:2}" >"tor/$1.rc"
  tor --defaults-torrc tor/empty -f "tor/$1.rc" >"tor/$1.log" &
}

start_relay() {
  start_tor "relay$1" "ORPort 127.0.0.1:500$1" 'SocksPort 0' 'Address 127.0.0.1' 'AddressDisableIPv6 1' 'AssumeReachable 1' \
    'ExitRelay 1' 'ExitPolicy accept *:*' 'ServerDNSDetectHijacking 0' 'ServerDNSResolvConfFile /dev/null' "${@:2}"
}

: >tor/empty
authorities=()
for i in 0 1 2; do
  folder=$work/tor/relay$i
  mkdir -m 700 "$folder" "$folder/keys"
  (cd "$folder/keys" && tor-gencert --create-identity-key -a "127.0.0.1:700$i" --passphrase-fd 0 <<<none)
  tor --quiet --defaults-torrc tor/empty -f tor/empty --list-fingerprint --DataDirectory "$folder" --ORPort "127.0.0.1:500$i" >/dev/null
  identity=$(awk '/^fingerprint/ { print $2 }' "$folder/keys/authority_certificate")
  authorities+=("DirAuthority relay$i orport=500$i no-v2 v3ident=$identity 127.0.0.1:700$i $(cut -d' ' -f2 "$folder/fingerprint")")
done
for i in 0 1 2; do
  start_relay $i 'AuthoritativeDirectory 1' 'V3AuthoritativeDirectory 1' "DirPort 127.0.0.1:700$i" \
    {V3Auth,TestingV3AuthInitial}{'VotingInterval 20','VoteDelay 4','DistDelay 4'} TestingDirAuthVote{Guard,HSDir,Exit}' *'
done
for i in 3 4; do start_relay $i; done
start_tor service 'SocksPort 0' "HiddenServiceDir $work/tor/onion" 'HiddenServicePort 7411 127.0.0.1:7411'
proxy=127.0.0.1:9050
start_tor client "SocksPort $proxy"

# The full node and the genesis are those of the manual's walk-through.
# shellcheck disable=SC1090
. <(awk '/^### 3/ { exit } /^```$/ { on = 0 } on; /^```sh$/ { on = 1 }' "$repo/docs/operate/launching.md") >launch.log
key_of() { kestrel provider init --data-dir "$1" --json | jq -r .key; }
until [ -s tor/onion/hostname ] || ((SECONDS > 120)); do sleep 1; done
kestrel network new --name Tor --private-addresses \
  --provider "onion,$(key_of onion),$(cat tor/onion/hostname):7411" --provider "plain,$(key_of plain),127.0.0.1:7421"
kestrel provider run --data-dir onion --network launch/network.toml --listen 127.0.0.1:7411 2>onion.log &
kestrel provider run --data-dir plain --network launch/network.toml --listen 127.0.0.1:7421 2>plain.log &

# Waits until the filter $2 holds for the output of a command of the trader $1.
await() {
  local deadline=$((SECONDS + 300))
  until kestrel "${@:3}" --data-dir "$1" --json >reply 2>&1 && jq -e "$2" reply >/dev/null; do
    ((SECONDS < deadline)) || { cat reply >&2 && echo "$1 never had: $2" >&2 && return 1; }
    sleep 0.5
  done
}

# Waits until the trader $1 has both balances at the last block, and $2 tokens.
await_tokens() {
  local height
  height=$(ltc getblockcount)
  await "$1" ".block.height == $height and .coin.block.height == $height and .tokens.total == \"$2\"" balance
}

declare -A process
for trader in seller buyer; do
  mkdir $trader
  echo "proxy = \"$proxy\"" >$trader/kestrel.toml
  kestrel node --data-dir $trader --network launch/network.toml 2>$trader.log &
  process[$trader]=$!
done
for trader in seller buyer; do await $trader '[.providers[].standing] == ["current", "current"]' providers; done
echo "Both traders hear both providers after $SECONDS s."

kestrel wallet restore --data-dir seller launch/issuer.words
kestrel wallet create --data-dir buyer >/dev/null
ltc sendtoaddress "$(kestrel receive --data-dir buyer --json | jq -r .coin_address)" 1
mine 1
await buyer '.coin.total == "100000000"' balance
await_tokens seller 21000000

kill -STOP "${process[buyer]}"
kestrel sell 250 --for 0.06 --yes --data-dir seller
mine 20
await_tokens seller 21000000
sleep 5
kill -CONT "${process[buyer]}"
await_tokens buyer 0
await buyer '.asks != []' offer list
kestrel buy 250 --for 0.06 --yes --data-dir buyer
mine 1
await_tokens buyer 250
await_tokens seller 20999750

kestrel wallet unlock --data-dir seller
kestrel sell 100 --for 0.025 --live --yes --data-dir seller
await buyer '.asks != []' offer list
kestrel buy 100 --for 0.025 --yes --data-dir buyer
mine 1
await_tokens buyer 350
await_tokens seller 20999650

# A trader's only sockets are its API's, and those to the proxy.
for trader in seller buyer; do
  ss --tcp --udp --all --numeric --processes | grep "pid=${process[$trader]}," >sockets
  grep -qF "$proxy " sockets
  if grep -vF -e "$proxy " -e "$(grep -oE '127[0-9.:]+' $trader/api.address) " sockets; then false; fi
done
echo "The main job works over Tor, after $SECONDS s."
