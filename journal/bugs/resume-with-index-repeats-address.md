# resume-with-index-repeats-address: resuming with `--index` repeats an address

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/addresses.rs::a_copy_that_resumes_as_it_shows_an_old_invoice_gives_no_payer_the_originals_usual_address`
- **Found by:** a model that tested the clients on the real programs

After a restore, `receive --index 2 --resume-from 3` and then `--fresh` gave a payer the original's usual address.

**Cause.** Only a call that chose a fresh address as it resumed skipped that one.

**Fix.** That of [resumed-wallet-gives-usual-address-as-fresh](resumed-wallet-gives-usual-address-as-fresh.md): every resumption saves the skip. The test was written after that fix.
