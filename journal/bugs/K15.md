# K15: a taker can evade a maker's least fee rate with a cheap parent

- **State:** open
- **Test:** `crates/wallet/tests/trading/claims.rs::a_taker_cannot_evade_the_least_fee_rate_with_a_cheap_parent`
- **Found by:** a model that read the project's journal and docs

The maker checks the swap's own rate. Miners weigh it with its unconfirmed ancestors, which the taker need not show, and whose fees a lite node can't
see. The swap then lingers, and the taker can back out if the price moves. The maker never trades at another price than it quoted.

Three designs were worked through, and none was built, since each makes honest takers pay:

- Providers report the ancestors' fees, and the maker refuses a swap that falls short. An honest taker that pays with the change of an unconfirmed swap does not
  know what that swap's ancestors paid. It would be refused after it has signed, and pay for a cancellation. If it asks the providers too, one liar can tell the two sides different fees.
- The taker pays for all of its ancestors as if they had paid nothing. Behind a chain of 20 swaps, that is ten times the usual fee.
- A quote that names its rate takes only mined coins. Tokens that were just bought could then not be sold to it, and the default rate could still be evaded.

A fourth design needs nobody's word. The taker shows each unconfirmed ancestor with the outputs that it spends, whose values taproot signatures cover, and a Merkle proof for each mined one. Wallets keep no such
proofs, and don't know what other people's ancestors spent, so it was not built either.
