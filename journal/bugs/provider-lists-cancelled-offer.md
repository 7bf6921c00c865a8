# provider-lists-cancelled-offer: after a fork, a provider listed an offer that had read cancelled

- **State:** fixed
- **Test:** `tests/market/providers.rs::an_offer_that_was_stopped_with_its_parent_is_not_listed_if_a_fork_mines_it`
- **Found by:** a model that tested the market

An offer's fee came from a payment's change. The payment was cancelled, which stopped the offer. A fork then mined the payment and the opening, and the provider
listed the offer, which sold.

A provider holds a new offer until its opening is mined. It forgot one only if it accepted a spend of the offer's output or of the opening's first input, and a
replaced ancestor is neither. After each block it now asks its full node for each such output, and forgets the offers whose outputs are gone.
