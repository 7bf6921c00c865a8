# dropping-proofs-skips-release: a node that drops its run proofs goes back past the pinned release

- **State:** fixed
- **Test:** `crates/store/tests/store/trail.rs::dropping_the_proofs_goes_back_no_further_than_a_later_release`
- **Found by:** a model that tested the core

A node with a proof of blocks 30 to 59, and a release at block 200, went back to the genesis. Beside pruned providers it stayed unsynced until it was restarted.

The store treated the first proven block as a fork, and so took the release for a part of the branch that it was leaving. It now goes to the release if that is on its chain and above that block, since a release rests on no proof.
A table of the node's own may end at the very same block, so a tie between such snapshots goes to the one without proofs.
