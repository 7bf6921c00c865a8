# stray-branch-holds-node: a stranger's heavier branch holds a node in conflict, although no provider backs it

- **State:** no fix possible
- **Test:** `crates/protocol/tests/rules/dissent.rs::a_strangers_branch_that_every_provider_lacks_holds_a_node_only_while_it_is_heavier`
- **Found by:** a model that traced a [failure of the operator's tests](operator-tests-fail-by-chance.md)

Two networks had one genesis and one provider each, and their chains forked. A node of the second took the port that a node of the first had left, and so the first network heard of a branch that led by 30 blocks.
Its provider could not get those blocks, and dissented. Its node went to `disputed_branch` in 5 of 5 runs, and in none with branches of equal work.
The node stayed there after the stranger had gone, and was synced again as soon as the lead fell to 2.

A stranger needs the same chain, mark and genesis, or it is turned away at the greeting. It also needs headers that outweigh the providers' chain by 3 blocks. That is free on a test chain, and takes more work than all honest miners do on a real one.

The refusal is right. In one world the branch is invalid or withheld. In the other it is the true chain, and every provider that the node hears is stalled or lying.
The node has the same headers and dissents in both, and in the second the brief requires it to refuse.
