# reused-address-goes-by-height: a deposit to a reused address got another payer's label

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/addresses.rs::no_address_comes_again_however_it_is_paid`, since [no address is given twice](../one-payer-per-address.md) any more
- **Found by:** a model that tested the operators' tools and shops

An address went from Ann to Bob, and a rival of the newest block took Bob's payment, which then had Ann's label. An unsynced node also gave away an address whose payer had paid it again.

**Cause.** The wallet parted the two payers at its own tip, which could be replaced or stale.

**Fix.** It parts them at the newest final block, since an address is free only once its deposits are final. It reuses an address only while it is synced and has searched up to its tip.

**Cost.** Once all 500 addresses have been out, a fresh one gets `unsynced` or `rescanning` until then. A request for addresses waits up to 1.5 s for the search.
