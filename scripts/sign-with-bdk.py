"""Signs Kestrel's PSBTs with BDK (`pip install bdkpython`). Each NAME.psbt gives a NAME.bdk.psbt.

Usage: sign-with-bdk.py WORDS_FILE COIN_TYPE PSBT_FILE...

COIN_TYPE is the number after `86h/` in the wallet's descriptors.
It signs whatever it is given, and shows nothing: BDK does not know the token rules.
"""

import sys
from pathlib import Path

import bdkpython as bdk

CHAINS = ("0h/0", "0h/1", "4936532h/0", "4936532h/1", "4936532h/2")
RING_KEYS = 500
# An offer is signed with SINGLE|ANYONECANPAY, which BDK refuses by default.
OPTIONS = bdk.SignOptions(
    trust_witness_utxo=True,
    assume_height=None,
    allow_all_sighashes=True,
    try_finalize=True,
    sign_with_tap_internal_key=True,
    allow_grinding=True,
)


def wallet(words: str, coin_type: str, chain: str) -> bdk.Wallet:
    """A BDK wallet has at most two chains of keys, so each of Kestrel's five gets its own."""
    # The network decides only how BDK writes keys and addresses, and none leaves this script.
    kind = bdk.NetworkKind.TEST
    root = bdk.DescriptorSecretKey(kind, bdk.Mnemonic.from_string(words), None)
    descriptor = bdk.Descriptor(f"tr({root}/86h/{coin_type}h/{chain}/*)", kind)
    store = bdk.Persister.new_in_memory()
    return bdk.Wallet.create_single(descriptor, bdk.Network.REGTEST, store, RING_KEYS)


def main(words_file: str, coin_type: str, *files: str) -> None:
    words = Path(words_file).read_text().strip()
    wallets = [wallet(words, coin_type, chain) for chain in CHAINS]
    for file in map(Path, files):
        psbt = bdk.Psbt(file.read_text().strip())
        for signer in wallets:
            signer.sign(psbt, OPTIONS)
        file.with_suffix(".bdk.psbt").write_text(psbt.serialize())


if __name__ == "__main__":
    if not sys.argv[3:]:
        sys.exit(__doc__)
    main(*sys.argv[1:])
