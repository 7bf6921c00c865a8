# late-payments-skip-addresses: late payments make the second lap begin in the middle of the ring

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/addresses.rs::no_address_comes_again_however_it_is_paid`, since [no address is given twice](../one-payer-per-address.md) any more
- **Found by:** a model that tried [another fix](second-lap-restore-repeats-awaited-address.md) on real nodes

A shop's 500 invoices were paid in a random order, and its next address lay about 200 keys into the ring. A restore took the skipped ones for unpaid invoices, and had one address left.

**Cause.** Once the last key was paid, a late payment to one of the next 20 counted as a payment of the second lap.

**Fix.** An awaited payment moves the wallet's place no further than it has handed keys out.
