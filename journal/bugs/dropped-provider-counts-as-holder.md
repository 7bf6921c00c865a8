# dropped-provider-counts-as-holder: A dropped provider counts as holding an ending, and the offer sells after its end

- **State:** open
- **Test:** `tests/open-bugs/dropped-provider-counts-as-holder.py`
- **Found by:** a model that tested the operators' tools

No fix has been tried.

- **Promise:** M37, and docs/wallet.md: `kestrel history ID` says how many providers hold an ending, "so look there before you shut the laptop".
- **Steps:** Sell with an end, and wait until the provider holds it. The maintainer publishes a roster that replaces that provider, which is switched off. After 30 s with no block, the seller reads the item and stops the node.
- **Got:** `end_held_by` is 1, though no provider of the roster has the ending. A buyer takes the offer 17 blocks after its end, and the purchase confirms. If the seller stays for a block, the item says 2, with one provider in the roster.
- **How often:** 3 of 3. It passes if the offer is made after the change.
- **Cause:** crates/market/src/trading/handover.rs:85 counts every key that ever accepted, listed or not. Line 50 begins a new round only at a new height, and not at a new roster.
