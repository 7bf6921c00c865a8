# signer-omits-void-payment: the signer does not show that a payment of tokens can detach them

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/watching.rs::the_signer_says_that_a_payment_which_counts_out_too_many_tokens_detaches_them`
- **Found by:** a model that read the code

A lying node states more change than the inputs hold. The transfer is then void, and the owner's tokens are detached. The signer showed an ordinary payment, although it promises to show the worst outcome.

**Cause.** It named that outcome only for a purchase and for a plain spend.

**Fix.** It names it for every transfer that spends from the token account and counts out an amount.

The signer can't rule the outcome out. A parent's payload proves no amount, since the node can pay the wallet a void transfer first. Leaving the change to the remainder does not help either: the node can still choose inputs that hold less than the payee's amount.
