# Searching a stuck provider

A provider whose full node has frozen may be the only honest one. The wallet searches it up to the last block that both share.

## Finding that block

| Option | Outcome |
|---|---|
| The fork height in the table of providers | Used where there is one. The table has only the headers in memory |
| Fetch the provider's headers and compare them with those on disk | Not built. A liar could name a tip of any depth, and each node would fetch the whole branch |
| Step back by a fixed margin | Not built. A deposit within the margin stays hidden |
| Let lookups find it | Used. Each listing names the provider's block at its end, so lookups step back by doubling and then bisect. A dead tip costs one more lookup, and the wire stays as it is |

## Waiting for it

A provider lapses 45 s after the node finds it stuck. It was still searched then, but nothing waited, so a later restore could give the liars' total first.

| Option | Outcome |
|---|---|
| Wait for as long as it is heard | Not built. Nobody can open its old commitment, so one hung provider would send every restore for whole blocks |
| Wait while it makes progress | Used, with 45 s for each answer and four minutes in all, since a liar can give 12 blocks at a time |
| Wait 45 s from when the wallet needs its blocks, and as long again after each 65,536 blocks | Replaced. One lookup with its proofs can take a slow provider longer |

The wait holds only blocks that are not yet whole. A provider that has run out gets no more until it has shown all that it has. It is still searched, but the total may come first.

Providers that are caught hiding a payment vouch for no later block. So if the stuck provider exposes all the others, a restore stays unknown.
