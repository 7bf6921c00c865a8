# hidden-deposit-total-has-no-caveat: `kestrel balance` gives a liar's total with no warning

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/figures/totals.rs::no_total_is_wrong_while_the_only_honest_provider_is_unheard`
- **Found by:** a model that followed leads

One provider hid a deposit while the other two were down. After 45 s, `kestrel balance` gave 0 in the words of a sure total.

**Cause.** Only the JSON had `unheard_providers`.

**Fix.** [No lapse makes a block sure](../last-sure-block.md). The rest of this entry is the argument that held that fix back.

**At first** the command and the page only called such a total unsure. It could still be wrong, which was the first limit of promise 1.

**The argument against a fix.** Take two worlds. In one, a provider is dead, the others are honest, and a block pays the wallet nothing. In the other, the honest provider is cut off, and the others leave a payment out of that block's filter.
Only the whole block tells them apart. The manual promises a total after 45 s in the first world, so the node gives it in the second too, unless it reads every block while any provider is away.

| Cure | Why not |
|---|---|
| No total while any provider is unheard | One dead volunteer ends every wallet's total |
| Whole blocks while any is unheard | One dead volunteer makes every wallet download the chain. Providers can serve a twentieth of the fleet |
| No total while most are unheard | It passes this bug's test, and leaves the bug whenever the liars are most. It takes the total from a node that hears only the one honest provider, which the promise calls enough |
| Ask the monitors | An honest provider that is truly down leaves the liars just as free |

## Second reading

The argument holds while a total is promised after 45 s. Tried: sampling whole blocks, which misses one hidden payment, and checking filters against headers, which commit to none.
Excusing a provider that is heard and signs no index was not justified, and [is gone](rebuilding-provider-lets-liars-hide.md).

## What failed

Another reader upheld the argument only for long searches and metered lines, since a short search could read whole blocks while most providers are unheard.
[That was built](../attempts/whole-blocks-in-an-outage.patch), and passed this bug's test. It was then run once in the model, with 2,000 nodes, 11 of 14 providers stopped and no liar. The patch has the scenario.

| The wait for both totals after a block | Without it | With it |
|---|---|---|
| Median | 0.55 s | 86 s |
| Waits that had not ended with the run, of 6,000 | 0 | 1,746 |

Better pacing would not save it. At 4 MB/s each, three providers can give a block of 0.3 MB to about 2,500 wallets before the next, and the fleet has 200,000.
So an ordinary outage would hold nearly every base-coin total for as long as it lasted, where the manual promises 45 s. Giving the total when no block comes would let a liar simply withhold it. The cure was not kept.

**Left to try.** Relays could pass whole blocks on during such an outage, as they do filters. That is a new service of the swarm, and still leaves the bug whenever the liars are most.

**Since the search goes by tables,** relays do pass blocks on, and a wallet reads them [in an outage's first 45 s](../search-by-tables.md#short-gaps). It still reads none once the provider has lapsed.

## Why what remains is the promise's assumption

What was reported, a liar's total in the words of a sure one, is fixed. The expected failure asks for more, and its world has one liar and two providers that are down.

1. Promise 1 says that base coin rests on one honest provider, and its first limit says that the others can hide a payment from a node that has heard none for 45 s. Release 0.6.0 has the same words. The test's node hears none for 60 s.
2. Swap the roles, so that the provider that is heard is honest and the block pays the wallet nothing. Promise 1 calls that one provider enough, so the node owes a total.
3. The node gets the same kinds of bytes in both worlds, unless it has the whole block. The liar is the only host that has it, and need not give it. So any rule that withholds the total in the first world withholds it in the second, whenever the honest provider is too busy to serve every wallet every block.

[The monitors' root](../monitors-root.md) could narrow it, but not close it. Monitors with full nodes would compute a root that the liar has not signed, and a node could then withhold its total.
Every wallet would have to ask them at each block for as long as any provider is down, and two lying monitors could stop every total. Without a full node they too get their blocks from the liar. That was not built.

## Third reading

The argument holds: this is promise 1's first limit, in the words of 0.6.0, and the total is called unsure. Without monitors the two worlds differ only in a block that the liar may keep back.
Monitors could narrow the limit for nodes that ask them, since a block that a liar gives them is checked against its hash. But a liar that gives none leaves a monitor with no full node without a root, which looks like a monitor that is down.

## Since the last sure block

The argument above assumed that a total is owed after 45 s. The newer figure now has [a name of its own](../last-sure-block.md), so it is not. At first a lapse still counted if most of the roster had vouched.
The second step took that away too. **No lapse counts now,** and the monitors' root stands in for a provider that is away. So the first limit of promise 1 is gone, and no total is called unsure.
