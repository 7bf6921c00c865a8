# stolen-roster-key-certifies-invalid-block: a thief of the roster key and a third of the providers get an invalid deposit credited

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/votes.rs::a_roster_that_the_roster_key_has_cut_certifies_only_what_most_of_the_approved_back`
- **Found by:** a model that reviewed 0.7.0

The thief dropped four honest providers of nine. Three liars were then most of the roster, and certified an invalid block against two dissents.

**Cause.** A certificate needed most of the listed providers, and the roster key alone can cut those to a bare majority.

**Fix.** It needs most of the providers that the root keys approved. The liars can still win the vote and get the block shown, as [K11](K11.md) says, but it is never certified, and so never final.

**Cost.** Dropping dead providers with the roster key alone no longer lowers the count. With 14 approved, 8 must back a block until the root keys approve the smaller roster.
