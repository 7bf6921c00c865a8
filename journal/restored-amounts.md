# Which amounts a restore believes

## The problem

A restore has no replay of the past, and the ledger holds only unspent entries. So the wallet believed a payload's amount if the output had gone into a transfer, because Kestrel puts only outputs with entries into one.
It never checked that Kestrel had signed that transfer. A model had other software pass on a void output, and [the history listed 500,000 KST that never moved](bugs/void-output-passed-on-reads-as-receipt.md).

## Options

| Option | Verdict |
|---|---|
| Call every spent amount unknown | Every restored wallet loses most of its history |
| Replay from the genesis | It takes every token transaction that was ever mined, at about 30 KB a block |
| Ask providers which transfers were void | A provider that started from a release does not know. One liar could blank every restored history, and each restore would tell all 14 its transactions. Making a lie provable changes the ledger hash |
| Start the nonce's search from a value keyed by the seed and the inputs | It can't be matched by accident. But the taker grinds a swap's nonce, so a maker would lose the amounts of its fills. No transfer of an earlier release has it, so those would need the next row anyway, and a transfer could then pass by that |
| **Recognise Kestrel's layout, and otherwise ask the ledger** | Chosen for 0.6.0, and [since replaced](#claims-apart-from-facts). It changes no transaction, and covers makers and all earlier releases |

## The rule of 0.6.0

An output's amount is believed if its transaction is known to have been valid. Any of these shows that:

- The transaction has Kestrel's layout around this wallet's inputs. Kestrel runs the token rules before it signs.
- Such a transfer spent one of its outputs, and spells out at least what the wallet brought.
- The ledger or a replay has an entry on one of its outputs.
- A valid transfer of the wallet's own inputs could not have been valid without it. The wallet follows up to 100 of those.

The layout is the order of the outputs, the value of each carrier, the branch of each change output, the version, the lock time, and the lowest nonce that marks the txid. The builders of all three releases agree on it.
Since one order can pay a list, a payment may have any number of payees.
A transfer with that layout is still not believed if the ledger lacks the tokens that it names for an unspent output of the wallet's.

| Shared transfer | What vouches for it |
|---|---|
| A live swap, on either side | Both sides ran the rules on the whole of it. The wallet's outputs are on its change branches |
| The taking of another's offer | The same, since the wallet built it |
| The sale of the wallet's offer | Nothing, since the offer's signature covers none of what the buyer builds. The lot has its amount from the transfer that opened the offer |
| Any other transfer with a stranger's input | Nothing. That input may have held the tokens, so even a valid one says nothing of the wallet's inputs |

The same assumption was in three more places. A remainder was read as zero if any transfer's sums added up. A recovery was believed if its output went into any transfer. A void transfer was said to have
moved an entry that was later recovered.

## What it costs

A restore no longer states what other software has passed on, unless an entry of the wallet's descends from it. The same holds for a deposit that a maker sold to a taker with another layout. Checking a nonce takes 256 hashes on average, once for each transfer and start.
That time was not measured.

## A wrong guess

The first rule had every carrier hold exactly the dust. The random markets refuted it at once, because a maker's token change also takes coin that is too little for an output of its own.

## What was left

The layout is evidence, and no proof. Software that has the words, builds just what Kestrel would, and does not run the token rules is believed, unless the ledger belies it as above.
Only a replay tells its transfers from those of an earlier release, and doubting those would blank the history of every trader who restores.

## Claims apart from facts

Both ways out had seemed bad because one field had to carry the amount. With a second field, `claimed_tokens`, a history need neither guess nor go blank. The test of the layout is deleted, and so are the rules by which a revocation gave some amounts back.

An output's amount is proved in these cases:

- A replay or the ledger has it.
- It can't have been more than zero. A remainder is at most what the inputs can have held, less what the transfer names.
- Its transfer was valid, since one of its outputs has an entry, or a valid child would have been void without it. That holds if the child's other inputs can't have held what the child gave out.

Each direction follows up to 100 transfers. The claim is the payload's amount, with zero for the remainder on the change of a transfer that the wallet took part in.

| Option | Verdict |
|---|---|
| Keep the layout's test, and give only what passes it as a claim | It keeps 70 lines and 256 hashes a transfer to withhold a figure that is already called a claim |
| Prove a remainder backwards, from a valid spender whose other inputs are proved | It would prove more, but takes a pass over the whole history for each item. Untried |

**Cost.** A swap has a stranger's inputs, so nothing bounds its remainder, which is the taker's change. Once that change has paid for a transfer, the tokens that the transfer spent are claims, and so is all before them.
A restored wallet that has only been paid and paid others keeps its proofs while it holds any of those tokens. An active trader's past is mostly claims.

**A wrong answer on the way.** Without the layout, tokens that were detached, recovered and then sent would have read as zero, since the recovery was no longer known to be valid. Whether an output was recovered now has a third answer, unknown.
