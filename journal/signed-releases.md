# Providers sign a release before it ships

**The problem.** The ledger hash chains each block's changes, so it [says nothing of the entries](ledger-hash.md) that a release brings. Nodes therefore compared a digest of their whole ledger with the providers', and took a vote.
That took 33 fixes and still had three faults. A majority that shared a false release [won](bugs/outvoted-provider-misses-false-release.md), a tie [forced a replay](bugs/tied-digests-force-a-replay.md),
and one honest newcomer could get a false release [confirmed against four archives](bugs/false-release-own-hash.md). At run time a node can't wait for every provider, and with fewer it can't tell the honest from the misled.
Before a release ships, the maintainer can wait for them all.

## The options

| Option | Providers that must be honest | Cost | Outcome |
|---|---|---|---|
| Mend the vote, by counting blamed providers as against | Most of those that answer | A pass over the ledger and 14 calls at each first start, and 30 to 45 s if half are silent | Leaves two of the three faults |
| A hash of the set of entries | No number is enough, since it binds the hash to the entries and not the entries to the chain | 1.7 µs a transaction, against 45 ns | Makes every false release one with its own hash |
| Most providers sign | Most | One command from most volunteers | Breaks the promise that one honest provider is enough |
| **Every provider signs** | One | One command from each volunteer for each release. One that is silent holds the release back until it is dropped | Built |

The other three were judged on paper. The time that a first start saves, and the time of `attest` at full size, have not been measured.

## Rebuild, and never match

A ledger from an unsigned or revoked release could go on once it had matched a signed one. The old code had that comparison: it replayed the logged blocks on the release, and compared digests.
Starting from the signed release costs about the same replay and no digest. A match also holds only above the block that was compared, which [bred](bugs/fork-revives-unvouched-entries.md) [bugs](bugs/forked-match-discards-ledger.md).
So a start removes such ledgers before it opens the store. Nothing at run time then needs to hold a view back, and the board's holds went with the vote.

The first idea was to pass over untrusted tables when the store resumes, and keep them in case their pin is signed later. That is unsafe. A table names only the block and ledger hash that it starts from,
so tables that were made on a false release with the true hash fit on a true ledger, and carry over its spends. The rule is therefore about the folder: any trace of an untrusted release removes all tables that do not
descend from the genesis. That should also cover a lead in which a release replaced a snapshot that rested on run proofs, though nobody has reproduced that lead.

A folder remembers each signed pin in a file. Listing earlier pins in the network file lost, because a new provider could not vouch for them. Revocations are remembered too, or an old archive's network file would undo them.
A pin that goes back to the same or a lower block no longer counts as a correction by itself, and a node no longer waits for a missing snapshot in case it is one. The maintainer now says so by revoking.

## A trader who upgrades only the program

At first such a trader lost the ledger and the release, and replayed from the genesis. That was taken for a rare price, and it is [the usual upgrade](bugs/upgrade-of-program-alone-loses-ledger.md):
a node needs `--network` only once, and the old program can't read the signed file in advance.

| Option | Outcome |
|---|---|
| Refuse to start without the new file | Every trader must act, and has no wallet until then |
| Look for the file beside the program | Misses whoever installs the program alone |
| Ask for the signatures before the store opens | A laptop that is offline would serve nothing, or lose its ledger at a deadline |
| Ask for them later, and delete the ledger meanwhile | Every node downloads the release again, and replays the blocks since |
| **Quarantine the ledger, and ask in the background** | Built. On loopback, folders of a42652a4 were back at their own tip within 0.4 s of the start |

The others were judged on paper. Quarantine renames the files, so no store can lay them on a true ledger, which is what made passing over them unsafe. They come back only under the very pin that they rest on.
The rule is unchanged: the signers are the roster of the node's own network file, whoever carries their signatures. The cost is a second ledger on the disk of a node whose release is never signed, until another is pinned.

A node that began with an earlier unsigned release still starts again from the signed one. Matching would spare it nothing, since it would need the same blocks to bring the two ledgers to one height.

## What a volunteer can build

The plan assumed that any provider can build the snapshot. A reading of the code showed that one with no archive often can't. The pin covers undo steps 10,000 blocks deep, a provider's own snapshots thin out after 300 blocks, and one that started from the last release has nothing below it.

| Option | Outcome |
|---|---|
| Sign the snapshot without its undo steps | False steps would pass, and give wrong balances after a deep fork |
| Sign each depth that the provider reaches, and ship the deepest that all have signed | One newcomer would strip the release of its undo data |
| **Take the missing blocks from the provider's full node** | Built. At worst it replays the whole history. A pruned provider names the depth that it can sign, and `--undo-blocks` builds that |

This also gives an older network its first signed release. `attest` leaves a ledger from an unsigned release aside and replays from the genesis, beside the old provider. The present pin gets signed, and no node has to rebuild.
The first plan, to restart each provider from the genesis in turn, was dropped.

A provider signs what it has built, even if that differs, so that `gather` can tell a difference from silence. The signature also covers the ledger hash, so that a provider with no older blocks can show it in a dispute.
Signatures do not cover the roster, so dropping a provider voids none. Adding one to the network file leaves the release unsigned until the newcomer has built it.
A newcomer that started from that release adds nothing by signing it, or what descends from it. Making it replay from the genesis would shut out every pruned volunteer, so the promise is about the providers of each release's own time.

The text is hexadecimal with a tag and a fixed length, and the reader skips all but letters and digits. That takes care of wrapping, quoting and UTF-16 with no decoder. The signature is its own checksum.
A mail that is saved as base64 or as HTML with tags inside the word gets a warning, and its text has to be pasted.

## Checks

Folders were made with a42652a4 on `litecoind`, from a true unsigned release and from a false one. The new `attest` ran beside the old provider, signed the true pin, and differed from the false one although that provider had started from it.
All four upgraded wallets had the true totals and history: one kept its ledger, one started from the signed release, and two replayed from the genesis.

| Check | What changed, and why |
|---|---|
| The tests of the vote, and of matching | Deleted with those. Their bugs now name tests of signatures, which forge releases with the true ledger hash and with their own |
| A node's check of a release's indexes | Gone. `build`, `attest` and `verify` make it, and another index gives another pin |
| A damaged spare release | The vote used to read the damaged page. A second, deeper fork now does |
| An archive beside an undone release | It loses its log after its start, since a start now goes back for lost blocks. It still fails without the guard that it tests |
| The script for false-release-outlives-its-fix | Its false release is unsigned, so no node used it and its set-up failed. In the copy, the only provider signs that pin blindly |
| The script for old-verdict-blocks-upgraded-node | Release 5b2e521 can't read a signed network file. The copy writes that release's verdict itself, and also requires that the node uses the release |
