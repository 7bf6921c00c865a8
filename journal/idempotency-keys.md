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
| The key passes to its spender's last output, unless that spender has the tag or pays the payee | One key pays once in 681,957 worlds, but an order that had ended is carried out |
| **Spend the named coin or nothing** | **One key pays once in 601,456 worlds, and no ended order is carried out once its coin is spent** |

## Why the key stays with its coin

The first version passed a key on to the change of whatever spent its coin. Most wallets have one coin, so two previews name the same one, and passing the key on let both go through. The model showed that one key never paid twice.

That was the wrong property. An owner who is told that an order has ended orders it anew, *with a new key*. A model that tested restored wallets on real nodes paid twice in two ways within minutes:
[a stopped order's key](bugs/stopped-orders-key-pays-in-a-copy.md) passed to the cancellation's change, and [a conflicted order](bugs/conflicted-key-is-still-mined.md) lived on in another copy's version.
A key that passes on never ends, so every purchase that had ever lost a race stayed valid for a restored wallet. The model now also asks whether later blocks can carry out an order whose version some copy saw die.

| Option | Verdict |
|---|---|
| Don't pass through a cancellation | It mends the first case alone |
| Sign again when a conflicted order's key is repeated | A client that asks what became of an order would place it, perhaps after ordering anew |
| Answer `key_undecided` until the key ends | A key that passes on never does |
| The key names all of the order's inputs | It can't fit in 200 bytes, and a higher fee or another maker changes the inputs |
| Spend the coin as soon as its order fails | Each lost race would cost a fee, and a locked wallet can't |
| **The key stays with its coin** | An order's fate is that of one output, which every copy reads alike |

A wallet with one coin can still order back to back, since each preview names the change of the last order. It loses only the right to preview two orders before placing either, and gets a refusal that costs nothing.
A market order's later swaps spend the change of its own earlier ones, so they end with the first. That change is the *last output*, on which no two copies can disagree.

An order can still die by another input while its coin is free, and the model finds that under this rule too. Three choices narrow it, and [the rest is a limit](bugs/failed-orders-key-outlives-it.md):

- The next preview names that coin, so the new order conflicts with every version of the old one.
- A key names an unconfirmed input before a confirmed one, so it ends with a cancelled parent.
- A cancellation that must leave out the key's coin has the key's tag on another input.

Previews take turns among the confirmed coins that give the same fee. The wallet remembers the last 32 in memory and holds none, so there is no timer. An order with no preview's key chooses its coins as before.

## Other choices

The survey that some of these mention [has since gone](no-bare-keys.md).

- **A copy answers a mined order with its item.** A 30-bit tag was too short for that among all of a wallet's transactions. Among the spenders of one coin there are few candidates. A cancellation keeps the tag, and is told apart by its form.
- **The key holds a hash of what is ordered,** so that a copy can refuse it with another request. The fee rate and the limit are left out, since a preview may name neither.
- **The key has a checksum.** A truncated key would otherwise count as a bare key, and pay again.
- **A wallet that has been a copy stays one until its owner says otherwise.** Before, one clean survey ended that.
- **What is left of the survey** is one round of 5 s, which saves nothing. It is still renewed after 10 s, since an image can run beside its original. Providers no longer list ancestors.
  An order that was listed and is evicted binds its bare key to its coin until the node stops, which replaces withheld coins.

## Wrong guesses

- The first draft let a key pass any spender that lacked its tag. Other software that bumps a payment can drop the tag, and the repeat would then have paid from the bump's change. The model confirmed it.
- The first draft still answered `key_used_elsewhere` for a bare key whose order was only in a mempool. With no coins withheld, the next payment could replace an order that the client counted as placed. It is `key_undecided` now.
- Passing the key on was expected to serve all previews that share a coin. But a payment may not spend an unconfirmed purchase's change, so `kestrel send` beside `kestrel buy` was refused with eleven coins free.
  A command whose key nobody else has seen now goes on without it, and the page shows a new preview. Previews now name different coins.
- The page orders only the tokens that its preview found. That is another request, so it asks for a second key when the book is short.

## The cost

- A market order's later swaps fail with an earlier one, as they always did in a wallet with one coin.
- The order after a failed one may need one more input, 58 virtual bytes.
- Of two previews that had to name one coin, the second must be made again.
- A restored wallet no longer waits for providers' lists before it picks coins. It asks when its search ends, so an order in the next round trip can [replace a lost unmined one](bugs/unwaiting-order-replaces-lost-one.md).
- After a declaration, a restored wallet's bare keys have only a disk image's 5 s, where they had 45 s.
