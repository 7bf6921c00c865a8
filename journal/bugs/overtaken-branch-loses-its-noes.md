# overtaken-branch-loses-its-noes: An invalid branch that is overtaken for a while loses its noes

- **State:** open
- **Test:** `tests/open-bugs/overtaken-branch-loses-its-noes.py`
- **Found by:** a model that tried to break a fix

No fix has been tried.

- **Promise:** B3, C23, C26.
- **Steps:** Four of five providers reject a block, and the node hears them. The valid chain gains two blocks. A split leaves the node with the backer, whose branch gains two.
- **Got:** The node is synced on the invalid branch after 10 to 23 s, at a lead of 1.
- **How often:** 2 of 2. The control passes, as does a gain of one block. Not tried on 9d3468a4.
- **Cause, by reading:** Providers stop naming the dissent once their chain is heavier, and `latest_noes` in `crates/protocol/src/check/roster.rs` takes that for a withdrawal. docs/cross-check.md describes that rule, but promise 3 counts those that the node "has heard say no".
