# undone-sale-reads-closed-for-good: an offer whose sale a fork has removed reads closed, although buyers can take it

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/cancelling.rs::an_offer_whose_sale_a_fork_has_removed_reads_open_and_is_listed`
- **Found by:** a model that tested the wallet

A fork removed a sale, and the buyer then cancelled its parent. The seller's item stayed `reorged` with `open` false, and its node stopped renewing the listing. A third wallet took the offer.

The wallet called an offer open only in the state `signed`. It now also does so in `reorged`, as long as the ledger has the offer's tokens, and goes on listing it.
The state stays `reorged` until the offer is taken or cancelled, since the seller can't see whether the removed sale will return.
