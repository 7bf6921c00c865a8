# A restart pauses quotes

## The problem

A withdrawal or a new price leaves no trace on the chain. A disk image that is put back therefore looks like a node that was only stopped, and it sold quotes that their owner had withdrawn.
Two mechanisms tried to notice an old folder: first a count of changes in the sheets, and then signed *stamps* of that count, which each provider kept on disk.
Models found at least seven bugs in them, and [one case](bugs/put-back-folder-forgets-a-silent-withdrawal.md) could not be fixed. Whoever had a wallet's descriptors could also end its quotes.

## The options

| Option | An old folder | Cost |
|---|---|---|
| Stamps | Trades until it hears a provider that the withdrawal reached | 440 lines, a file at each provider, and 14 calls from every maker at each block |
| A quote ends with its process | Never trades | Each restart loses the quotes' items, their fee budgets and their counts of fills. A bot that posts again may sell its amount twice |
| **A restart pauses quotes** | Trades only if its owner resumes it | One command, click or call after each start |

The set of active quotes is kept in memory only, so there is nothing that a folder could bring back.

- A failed save also reopens the wallet from its file. That is no restart, so the set is carried over, as it was at the last good save.
- A change resumes its quote, since the owner has just named it and its price. Older bots that renew their quotes therefore keep working. A new quote, or a repeat with a key, resumes no other.
- Resuming all leaves out a quote that is filled. Its owner can't see it, and a failed fill could bring it back.
- An owner who resumes an old image's quotes without looking still lists a withdrawn one.

Eighteen tests of stamps went with them. The tests that replace them require that an old folder lists nothing, with no help from any provider.
Two older end-to-end scripts expected a quote to trade after a restart: the one for a maker's long absence, and the one for a folder that is put back after a fill. They now resume after every start, also after the put-back, and check the same outcomes.

## Two clocks

The wall clock can be set back, and the elapsed time misses the pause of a virtual machine. Seen from inside, that pause and a step forward are the same.
So a quote, a share and a timed unlocking each end by whichever clock says so first. A step forward then cuts them short, which costs no money.

One clock that never runs slow was considered for the whole wallet. After a correction of an hour it would have shown every expiry an hour wrong, and saved it so.
The wallet instead rewrites a quote's expiry when it sees a step back, so the correction also outlasts a restart.
A step back while the node is off can't be seen. The quote is then paused, and shows its expiry to the owner who resumes it.
