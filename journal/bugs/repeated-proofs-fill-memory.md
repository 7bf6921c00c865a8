# repeated-proofs-fill-memory: one provider's repeated proofs fill a node's memory

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/figures/oversized.rs::a_provider_that_repeats_proofs_or_pages_is_asked_once`
- **Found by:** a model that tested bad peers

A liar answered each call for proofs with one true proof, repeated to 4.8 MB, and said that more were to come. The node grew to 2.5 GB.

**Cause.** Nothing checked a page's size, its repeats or its progress, and the pool kept every verified reply whole.

**Fix.** `Proofs::is_page` accepts only what an honest provider can send, for lookups and filters alike. Listings have such a bound too. A provider that breaks one is asked nothing more in that run, and no figure waits for it.
The pool keeps each transaction and coinbase of a block once. The same case now peaks at 53 MB. [The wire's bounds](../wire-bounds.md) lists the other replies.
