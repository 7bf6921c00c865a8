# One final height

## The problem

A node may show an invalid branch that only a minority backs. In 0.7.0 the history, keys, sweeps, spares and outside signers' orders called a block final at depth 6, and only the feed of deposits also asked for a certificate.
So such a branch [expired a key](bugs/uncertified-branch-expires-key.md), and the payee was paid twice.

## The options

None was timed, since they differ in what they call final and not in their work.

| Option | Why not |
|---|---|
| Depth 6, and a certificate for the item's own block, as the feed had it | The six blocks on top may be the invalid ones, and then bury nothing |
| Keep the states by depth, and add `certified` to the CSV and the events | Each reader and each call site would still decide for itself |
| Six certified blocks on top, by the node's present certificate | A start in an outage may know no certificate, so every item would stop being final |
| The same, with the certified block saved in the wallet (chosen) | |

`facts/finality.rs` has the rule. The certified block goes with writes that happen anyway, so it costs no sync.

## Forks and steps back

A height alone is not enough. A node that has stepped back from a certified block can go on along another branch, and the wallet then sees no fork.
So the wallet saves two blocks: the highest certified one on its chain, and a higher one that it has stepped back from. The second counts again once the chain holds it.
A fork cuts both back to what the two chains share. While the history is held at its horizon, the final height counts from there.

## Upgrades

An old file has final items and no certificate. Presuming one six blocks above the highest would have let the feed credit a deposit that 0.7.0 held back, if the upgrade came on an uncertified branch.
So those items only keep their state, and keys, sweeps and the feed wait for the node's first real certificate. That comes with the first sync, unless half of the roster are away.

## What it costs

Nothing new becomes final while half of the roster are away. Meanwhile no deposit can be credited or swept, a key whose coin is gone stays `key_undecided`, and the items that wait are read again at each block.
A wallet that is restored in such an outage may have no final item until it ends.
