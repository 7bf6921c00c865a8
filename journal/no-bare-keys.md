# No bare keys, and no survey of mempools

## The problem

A bare key names no coin, so only the wallet's own file knows that it has been used. Nothing tells a disk image that it is a copy.
Release 0.6.0 therefore asked every provider for the tags in its mempool before each preview and each new bare key. That *survey* took 690 lines in four files, five timers and a file on each provider's disk.

It still paid twice whenever no provider showed the lost order, and [no choice of coins cures that](bugs/disk-image-pays-bare-key-twice.md).
It also sent every provider a fingerprint of the wallet's keys with each preview. One provider that had just hung made a preview take 1.0 s in place of 0.02 s.
The survey's second job was to keep one copy's order from replacing another's, and it missed every order that came after the preview.

## Bare keys

| Option | Verdict |
|---|---|
| Keep the survey, and mend each case | Three rounds did so. Each fix added a rule, and the double payment stayed |
| Refuse all bare keys | Safe, but a program that can't save a preview's key would drop the header, which is worse |
| Refuse them unless the owner declares the only copy | Taken. The refusal carries the order's preview, so the safe key is at hand |
| Let a declaration of 0.6.0 count | It said only that other copies were gone, and nothing of disk images. The owner declares anew |

One layer of the HTTP server adds the preview, by posting the refused order again as a dry run. So no kind of order can lack it.

A declared wallet still looks for a new key's tag in the transactions that other copies have had mined, since that costs nothing and covers a restore.
The rules that knew a short piece of a preview's key are gone, because such a piece is a bare key.

## What a submission may replace

A provider sees the mempool at the moment of relaying, which no wallet does. So the wallet says what it means to replace, and the provider refuses any other conflict.

| The submission names | Result |
|---|---|
| The coins on which the wallet knows of a rival | The first plan, and wrong. A refused payment is such a rival, so bumping or cancelling it would evict the very payment that it was refused for |
| The same, except rivals that providers have refused | Lying providers could then keep a cancellation from the honest one, and a quick cancellation would come before the verdict |
| The wallet's own rivals by txid, and whole coins only where another party can spend them | Taken. It rests on no verdict |

A wallet can't name a version of its order that another copy has signed. Litecoin Core has no call that gives a coin's spender, and reading the whole mempool was the survey's cost.
So a provider remembers in memory which transaction it last relayed with each tag. When it has forgotten, it refuses the replacement, and the earlier version pays.

An order on free coins costs the provider one more batch of `gettxout`. A repeat or a replacement costs about five more batches, and a refusal twice that. That load has not been measured on a fleet.

The full node answers each call at another moment. The first check took that too lightly, and refused a transaction whose parent, or which itself, had entered the mempool between two calls. A refusal now takes two rounds that agree.

The refusal has a cause of its own, `Taken`. With `Conflict`, a market order would call its swap lost and sign a replacement on the same coins, which would be refused in turn.

**What it costs.** The survey let the later order choose another coin. Now that order is refused, and reads `conflicted` only once its rival is mined. It can't be signed anew on other coins meanwhile,
because a liar could refuse it and mine it later.

## The fee to beat

Full nodes name the fees of all that a replacement would evict, but only in text, after a txid, where the wallet cut it off. The provider now reads the number, and the wallet takes the median of the providers' numbers.
Bitcoin Core 31's `replacement-failed` names no fee. Its usual detail happens to contain "insufficient fee", so it was already read as a conflict, and it is now listed by name.
