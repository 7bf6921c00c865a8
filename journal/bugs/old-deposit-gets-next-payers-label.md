# old-deposit-gets-next-payers-label: A reused address shows the last payer's deposit as the next payer's

- **State:** open
- **Test:** `tests/open-bugs/old-deposit-gets-next-payers-label.py`
- **Found by:** a model that played a desk's week

No fix has been tried.

**Promise:** H1, H5, H6. docs/shops.md: "her payment shows with her label".

**Steps:** No fault. A shop hands out 500 labelled addresses. Ann pays hers, and the payment is final. The shop removes her label, as the manual tells it to. `receive --fresh --only token --label Bob` then gives Bob that address.

**Got:** Bob has paid nothing, but `kestrel history` shows `receive +40 KST final "Bob"`. `received[].label` and the CSV say Bob too. A shop that looks for Bob's payment finds one, and past accounts change. journal/shops.md rejects a design for this very outcome: it "gives the first payer's deposits to the second".

**How often:** Every run.

**Cause:** `crates/wallet/src/history.rs:202` gives every past deposit its address's present label. `crates/wallet/src/addresses.rs:44-50` labels a reused address without noting which deposits came before.
