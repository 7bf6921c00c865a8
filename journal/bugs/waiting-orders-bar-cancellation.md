# waiting-orders-bar-cancellation: With 50 unsigned orders waiting, an offer can't be cancelled

- **State:** open
- **Test:** `tests/open-bugs/waiting-orders-bar-cancellation.py`
- **Found by:** a model that tested the operators' tools

No fix has been tried.

- **Promise:** X4. X5 states the limit of 50, so this is arguable.
- **Steps:** In a watch-only wallet list an offer, order 50 payments, and cancel the offer.
- **Got:** 409 "50 orders already wait". The owner must first discard a payment that may already be signed.
- **How often:** 2 of 2. With 49 it works.
- **Cause:** crates/wallet/src/outside/mod.rs, `place_or_prepare`, keeps no room for cancellations.
