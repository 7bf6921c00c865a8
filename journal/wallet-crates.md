# Three crates for the wallet, and one trait for signing

## The problem

Providers and relays depended on the whole wallet for its queries, filters and proofs. The searcher read the wallet's keys and graph directly, so neither could be rebuilt without the other.
Four files took private keys from the signer.

## The split

`messages` has what goes between wallets, relays and providers. `search` has the lanes and their saved progress. `wallet` depends on both.

| Option for the search | Verdict |
|---|---|
| The search depends on the wallet | The wallet saves the search's progress and reads its coverage everywhere, so those would have stayed behind, and some 20 private methods would have become public |
| The search gives events, and the wallet takes them in later | A proof can add keys and coins that the same page must still be asked about, so each poll would need several exchanges |
| **The wallet implements the search's trait `Subject`** | Chosen. It has 16 required methods, and the lanes' logic did not change |

Only the last was built. The questions about ancestors and mempools are the wallet's own business, and would have added ten methods. They stayed in the wallet, in a small loop beside the search.
One behaviour changed by that: a setback in a provider's search no longer drops its open question about ancestors.

## Signing

`Sign` has two methods. One takes a whole transaction with the outputs that it spends, and the other a voucher's digest. A single method for digests would have been smaller, but an outside signer must see what it signs, and may refuse bare digests.
`Custody` gives out only that trait, so a wallet with no private keys is one whose custody has no signer. An order still plans, signs and records in one call, and a wallet's first record still holds a seed.
A signer that takes minutes needs the first of those changed, and a watch-only wallet the second.
