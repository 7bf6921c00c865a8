# recanted-majority-spends-its-own-noes: a node confirmed a branch that most providers had signed and then rejected

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/noes.rs::a_majority_that_recants_one_by_one_has_not_outvoted_its_own_noes`
- **Found by:** a model that tried to break a fix

All five providers signed four invalid blocks. Three operators mended their full nodes, and the node heard all three reject the branch. A split then left it with the other two, and it confirmed the branch after 51 s.

**Cause.** Providers recant one at a time. Most of the roster still signed the block when the first two noes came, so those were marked as beaten for good.

**Fix.** A no keeps the names of the majority that beat it, and strikes out each that leaves the block. It stands again once the rest are no majority.
