# stranded-coin-cannot-be-spent: no command spends base coin that was sent to a token key

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/outputs.rs::base_coin_that_was_sent_to_a_token_key_is_freed_by_a_merge`
- **Found by:** a model that tested the wallet, as a lead

A block explorer shows a token output under a base address, and anyone can pay that. The coin counted in the total and read `stranded`, but no order could spend it, and other BIP86 wallets don't look in the token account.

Orders take base coin only from the coin chains, so that they never detach tokens. A merge or a split of base coin now also takes a confirmed output on a token key whose transaction has no payload, since that can hold no tokens on any fork.
A merge takes one such output even alone. What a void transfer left on a token key stays where it is, because a fork could give it tokens.
