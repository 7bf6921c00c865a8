# frozen-provider-holds-totals-six-blocks: a frozen provider holds base-coin totals back for six blocks

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/annexes.rs::a_frozen_provider_whose_dissent_is_overruled_is_stuck`
- **Found by:** a model that tested the fixes to the wallet's figures

One of three full nodes stood still while four blocks came. After 130 s the total was still for the block before them, and a deposit read `waiting`. The figure was true for its block.

Such a provider dissents, and a dissenter counts as keeping up until it is 6 blocks behind, though it is overruled at 3. So the wallet's 45 s never began. It came with the fix of [hidden-coin-total-claims-to-be-right](hidden-coin-total-claims-to-be-right.md).

The 45 s now begin as soon as the node shows a block from which the provider dissents. Its standing and its say on blocks are as before.

On three `litecoind`s the total was still behind after 75 s before, and is at the tip after 44 s now.
