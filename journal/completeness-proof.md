# Proving that a block's token data is complete

## The problem

A lite node must work with one honest provider and must show nothing wrong when its one provider lies.
It can't tell those two cases apart by counting, so the bytes themselves have to prove the ledger.

A Merkle branch proves that a transaction is in a block. It says nothing of what else is there. The test
`inclusion_proofs_let_an_omission_through_and_a_bundle_does_not` (crates/ledger) plays it out. A block has
two transfers, and `a` sells all of its 100 tokens in the first. The provider sends only the second, with a
valid branch. Every check passes, and the node shows `a` with 100 tokens where the truth is 0. Had `a` been
a counterparty, the node would have judged a second sale of those tokens to be covered.

## Options

Bytes for one block, from `kestrel lab bench bytes`. Generated blocks are means of 20 (`--load mean` or
`full`, seed 1, 2,000,000 outputs). Real ones are Bitcoin mainnet blocks (`--block FILE`), where the only
marked transactions are those marked by chance.

| | Complete | Mean | Full | 702,861 | 481,829 |
|---|---|---|---|---|---|
| Transactions (marked) | | about 2,140 (148) | about 5,000 (3,008) | 2,500 (11) | 2,020 (7) |
| Marked transactions and one merged inclusion proof | no | 50,005 | 776,738 | 4,434 | 4,475 |
| **Bundle, uncompressed** | yes | 98,763 | 790,572 | 81,938 | 66,843 |
| Bundle, in the compact form | yes | 90,131 | 595,916 | 81,524 | 66,607 |
| Block without witnesses | yes | 221,990 | 913,447 | 870,323 | 998,199 |
| Whole block | yes | 256,941 | 1,047,002 | 1,381,836 | 998,318 |

The generator's other transactions are the smallest real ones, so that 2,000 fit beside a full load. Its mean
block is therefore far smaller than a real one, and the real blocks give the fairer comparison: 2,000 others
take 700 KB to 1 MB without witnesses.

Completeness costs twice the inclusion proofs on a mean block and 2% more on a full one, where nearly every
sibling is needed anyway. It is about a tenth of a real block. A quorum of providers would cost no bytes, but
fails one of the two promises whatever its size.

## What a bundle's check must refuse

| Trap | Rule | Test (crates/chain) |
|---|---|---|
| A marked transaction sent as a bare txid | Full exactly if marked | `hiding_adding_reordering_and_altering_all_fail` |
| An upper level of the tree sent as the list | The first leaf is a coinbase in full | `an_upper_level_has_the_true_root_and_still_fails` |
| A repeated tail | No equal real siblings | `a_repeated_tail_has_the_true_root_and_still_fails` |
| Slices that stop early | The outline proves the count | `an_outline_proves_one_count_only` |

Banning 64-byte transactions would also stop the second trap, but a miner could then halt every node with
one valid block. The coinbase rule refuses no valid block.

The first idea for slices let each branch show the end of the block by an equal sibling on its right. Proving
the count once, in an outline, is simpler: a node knows at once how many slices to ask for, and branches
leave those siblings out. Outline and branches add 3.7% to a mean block and 1.3% to a full one.

A Litecoin block with an MWEB extension has bytes after its last transaction, which the Merkle root does not
cover. Refusing them would have halted a node on Litecoin's main network. A regtest block with a peg-in,
from `litecoind` 0.21, passes `kestrel inspect block`.
