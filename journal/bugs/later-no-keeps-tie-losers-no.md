# later-no-keeps-tie-losers-no: a second dead provider's no keeps that of a tie's loser standing

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/rivals.rs::nor_one_that_a_second_dead_provider_has_lacked`
- **Found by:** a model that tried to break a fix; no release had it

One of four providers died on the loser of a tie. A second lacked the block two above the winner, and died too. Nobody lied. The node stayed unsynced 41 blocks behind the other two, and had recovered 111 blocks on. It also happens if the second stays up with a hung full node.

**Cause.** [A fix](tie-spends-noes-to-withheld-block.md) keeps the loser's no while another provider opposes a later block. Two noes then tie with two votes, and [hold the node](dead-providers-no-holds-node.md) for up to 102 blocks.

**Fixed** by [certificates and polls](../certificates-and-polls.md). A note covers one block, so the loser is no no to the later blocks, which it never saw.
