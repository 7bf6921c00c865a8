# resumed-wallet-gives-usual-address-as-fresh: a restore gives the original's usual address to another payer

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/addresses.rs::a_copy_gives_no_payer_the_usual_address_that_followed_a_labelled_one`
- **Found by:** a model that tested orders on the real programs

A shop labelled its usual address, so `receive` moved on to the next unused one. After a restore and `--resume-from`, `--fresh` gave that one to a second payer.

**Cause.** A copy skipped that address only if it saw the old one paid or labelled, and only if the same request asked for a fresh one. Words bring no labels.

**Fix.** Every resumption from above 0 skips it, and saves that. Each label can move the usual address on once more, so the manual now asks for a number above the labelled addresses too.
