# What earlier releases stored

Today's program reads all of these. [Storage](../docs/spec/storage.md) has the present formats.

| Release | Stored | Today |
|---|---|---|
| 0.2.0 | Tables of version 1, with no trail | They are read, and a trail reaches back only to the upgrade |
| Up to 0.3.0 | Tables that name no origin | Those of version 1, and those that 0.3.0 merged with a release, are kept only if neither the folder nor the network file shows any release |
| Up to 0.3.0 | Journal batches of version 1, whose body has only the list | They are read. A copy of such a folder gets new event numbers and checks idempotency keys as any copy does, but keeps its quotes. So does the original, if each of the wallet's files was written within a quarter of a second |
| Up to 0.4.0 | Wallet records of version 1 | They are converted as they are read, so one file may have both versions. Those releases refuse a file that has version 2 |
| 0.4.0 | Markers with no `ID` | They are read |
| Up to 0.7.0 | Markers with no `FOLDER` | They are read, and gain one at the next write. Of a folder and its clone of hard links from before that, the one that writes first is the original |
| Up to 0.5.0 | No `NAME-newest` | Two journals in one folder may not show which was put back |
| Up to 0.5.0 | Token amounts that name no release | The wallet drops them at any revocation |
| Up to 0.6.0 | Backups of version 1 only | They are read. Those releases refuse version 2 |
| Up to 0.7.0 | No certified block in the wallet | Its final items stay final. Keys, sweeps and the feed of deposits wait for the node's first certificate. Those releases refuse a wallet that has saved one |
| Up to 0.7.0 | Limit orders without their token's daily fees | They work unbounded for what is left of their hour. Those releases refuse a wallet that has saved such fees |
| Up to 0.6.0 | `index-*.segment` and `index-*.trie` | A start removes them |

## The first signed release of an older network

A release from before there were signatures counts as unsigned, so upgraded nodes that started from it replay from the genesis. To spare traders that, sign it before they upgrade:

1. Each provider runs the new program's `kestrel provider attest` on the present network file, beside its old provider. That may replay the whole history, so its full node must not be pruned.
2. You gather the signatures, and ship that network file with the new program.
3. Each provider starts the new program with that file. A trader who replaces only the program gets the signatures from them.

A node that began with an earlier release, or whose ledger [names no origin](../docs/spec/storage.md#signatures), starts again from the signed one. Wallets are always kept.
