# Keys that the chain enforces

## The problem

A key was kept unique by looking for its first use: in the file, in blocks, and in providers' mempools. About forty fixed bugs were gaps in that search, and six more were open or filed as unfixable.
No search can close them, because an order that no provider shows looks like an order that was never signed.

## The model

`crates/wallet/tests/key_rules.rs` searches every world of two deposits and four signed transactions. Signers have no memory, and see any set of transactions that don't conflict, even one that lacks parents.
Miners end on any such set that has its parents, which covers forks that bring a deposit back. Besides repeats there are other orders with up to two outputs, swaps whose last output is the other party's, cancellations,
bumps by a copy that lacks the key, bumps by other software that drop the tag, and orders of two swaps. It tests rules, and `trading/preview_keys.rs` tests the code.

| Rule | Result |
|---|---|
| Sign unless the tag is in view | Pays twice |
| Choose coins deterministically | Pays twice: a deposit changes the choice |
| Sweep all coins first | Pays twice: the two sweeps saw different deposits |
| Spend the named coin, or any coin once another order has taken it | Pays twice: two copies choose different ones |
| The key passes to any output of its coin's spender | Pays twice |
| Only an order's first swap spends the coin | Buys too much: one copy's second swap survives beside the other's first |
| The key names a coin for each swap | Buys too much, since copies divide the order differently |
| The key passes to its spender's last output, unless that spender has the tag | Safe in 671,205 worlds, until other software bumps the order |
| Spend the named coin or nothing | Safe in 601,456 worlds |
| **The key passes to its spender's last output, unless that spender has the tag or pays the payee** | **Safe in 681,957 worlds**, and once in 58,138,459 with five signed transactions |

## Why the key passes on

The plan was that every version of an order spends the named coin itself. That fails a common case: most wallets have one coin, so two previews name the same one. The second order would be refused, and
could not safely take a new key until the first was final, six blocks later. Holding a coin for each preview needs a timer, and does not help a wallet with one coin.

Take any two attempts at one order, and follow each back to the named coin. A transaction has at most one heir, so either the two paths part at some coin, which is a conflict, or one attempt is on the other's path.
The later signer then walked through the earlier attempt, saw its tag, and refused. A signer that lacks a link of the path can't walk past it, and answers `key_undecided`.

The same rule chains a market order's swaps, so they need no rule of their own. A purchase that loses its race frees the key's coin, and a swap with the next row may spend it.

The heir is the *last output*, and not the wallet's last output. Two copies that disagreed on which outputs are theirs could otherwise choose two heirs. So a line ends at a maker's fill or a payment with no change.

## Other choices

- **A copy answers a mined order with its item.** A 30-bit tag was too short for that among all of a wallet's transactions. On one line of coins there are few candidates. A cancellation keeps the tag, and is told apart by its form.
- **The key holds a hash of what is ordered,** so that a copy can refuse it with another request. The fee rate and the limit are left out, since a preview may name neither.
- **The key has a checksum.** A truncated key would otherwise count as a bare key, and pay again.
- **A wallet that has been a copy stays one until its owner says otherwise.** Before, one clean survey ended that.
- **What is left of the survey** is one round of 5 s, which saves nothing. It is still renewed after 10 s, since an image can run beside its original. Providers no longer list ancestors.
  An order that was listed and is evicted binds its bare key to its coin until the node stops, which replaces withheld coins.

## Wrong guesses

- The first draft let a key pass any spender that lacked its tag. Other software that bumps a payment can drop the tag, and the repeat would then have paid from the bump's change. The model confirmed it.
- The first draft still answered `key_used_elsewhere` for a bare key whose order was only in a mempool. With no coins withheld, the next payment could replace an order that the client counted as placed. It is `key_undecided` now.
- Passing the key on was expected to serve all previews that share a coin. But a payment may not spend an unconfirmed purchase's change, so `kestrel send` beside `kestrel buy` was refused with eleven coins free.
  A command whose key nobody else has seen now goes on without it, and the page shows a new preview. Other clients get `key_undecided`.
- The page orders only the tokens that its preview found. That is another request, so it asks for a second key when the book is short.

## The cost

- A market order's later swaps fail with an earlier one, as they always did in a wallet with one coin.
- An order whose key has passed on may need one more input, 58 virtual bytes, and then gets `changed`.
- A restored wallet no longer waits for providers' lists before it picks coins, so it [replaces a lost unmined order](bugs/unwaiting-order-replaces-lost-one.md) more readily than before.
- After a declaration, a restored wallet's bare keys have only a disk image's 5 s, where they had 45 s.
