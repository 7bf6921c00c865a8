# resumed-copy-gives-usual-address-to-payer: a copy that resumes after the last invoice gives a payer the original's usual address

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/addresses.rs::a_copy_that_resumes_after_the_last_invoice_gives_no_payer_the_originals_usual_address`
- **Found by:** a model that tested the wallet as a shop

A shop's last invoice had index 3. Its usual address was paid, and moved to index 4. After a restore, `receive --fresh --resume-from 4` gave that address to a customer, who would be credited with whatever others paid to it.

**Cause.** The shop's books hold only its invoices' indexes, and a plain `receive` prints none. The random test's shop also counted its usual addresses.

**Fix.** If a copy has no unpaid usual address when it resumes, the first unused one goes to no payer. A plain `receive --resume-from` already took that one as its usual address.
