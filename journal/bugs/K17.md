# K17: an offer whose opening was replaced or lost named that opening, and so read as a swap

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/cancelling.rs::an_offer_never_names_its_opening`
- **Found by:** a model, in the project's own journal

An offer's `txid` is now only ever its sale or its cancellation. The lab's two readers of histories no longer excuse an opening.
