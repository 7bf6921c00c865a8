# descriptor-gives-sparrow-other-addresses: Sparrow derives other addresses from Kestrel's descriptors

- **State:** open
- **Test:** `tests/open-bugs/descriptor-gives-sparrow-other-addresses.py`
- **Found by:** a model that checked outside systems

No fix has been tried.

- **Promise:** docs/wallet.md:264 and crates/wallet/src/descriptor.rs:1: other software can watch the wallet, and hand out addresses within its range.
- **Steps:** Take the first descriptor. Derive the first receiving address as Sparrow does, at `/0/0` under the descriptor's key. Pay it.
- **Got:** Kestrel counts 0. The coin is at `m/86'/COIN'/0'/0/0/0`, where no BIP86 restore looks. Sparrow's file import gives no warning up to 2.5.6, and refuses the file from 2.5.7. Its editor warns and goes on. The script imitates Sparrow from its source; Sparrow was not run.
- **How often:** 3 of 3 on 9d3468a4; the control passed.
- **Cause:** crates/wallet/src/descriptor.rs:22,32 writes each chain's own key with `/*`. That is valid BIP380, but such wallets expect the account's key with `/0/*`.
