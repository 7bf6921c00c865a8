# Layers inside the wallet

## The problem

`Wallet` had 752 methods, and each could reach all of its state. In 0.6.0, 63 of its modules imported each other in one circle. Nothing showed whether a function changed the wallet, or which part of it the function read.

A script listed the fields that each method reaches, through all of its calls. Only 198 methods changed anything. Of the rest, 104 were public, and nearly all others fell into a few nested sets of fields. Those sets became the layers.

## Options

| Option | Verdict |
|---|---|
| A crate for each layer | Not built. Some hundred private types and fields would have become public, and a test of 80 lines forbids the circle too |
| Group the fields into owned structs, as `facts.graph` | Not built. About 900 places name such a field, and all would have grown |
| The same, with `Wallet` dereferencing to them | Not built. Every method would still have been one of `Wallet`'s |
| **Small types that borrow one layer** | Chosen. `Wallet` asks for one by name, as in `self.reader()`, and none of them can change anything or sign |

Each borrowing type dereferences to the one before it, as the compiler's own contexts do. So a planner calls `own_key` as before, and a reader of facts can't call a planner.
An inherent `impl` in a later layer could bring the circle back with no import, so the test forbids that for these types.

## What it gave

| | 0.6.0 | Before | After |
|---|---|---|---|
| `Wallet`'s methods | 783 | 752 | 356 |
| Imports against the layers | Not counted | Not counted | 0 |
| Lines in `src` | 25,908 | 26,716 | 26,720 |

**The crate did not get smaller, as it was meant to.** The guess was that imports would shrink once each layer had one path. But a feature's state, its readers and its commands now lie in up to three files, each with its own imports, and the split added about 470 lines.
One way to sign, one plan for quotes, one reader of payloads and the end of the checkpoint won back only part of that. Glob imports, or moving the unit tests out, would reach the number and delete no logic, and were left alone.

Three real circles turned up. Limit orders and the fee policy read an item's whole reply for two of its figures, which `legs_of` now gives. A verdict made its own record, and the permit was made by the wallet that it guards.

## What is left

A market order's rehearsal funds swaps beside `Overlay`, which is the largest repetition that remains.

The desk, the news and the other features then took the crate to about 28,800 lines, of which 715 are unit tests. A search for code to delete found almost none:

- Every function has a caller. Three serve only tests and the lab.
- The runs of six or more lines that it repeats are fields of requests, and lists of parameters.
- `Merged` is still written, and not for a guess. A list's later part can be found before the part that it continues, or before its key is given, and must have an item meanwhile. Without the record, that item would stay beside the true one.
- `Unlisted` takes back the one guess that is left. Behind a gap in the search, a transaction that looks like an offer's opening is listed, since an offer that is not listed can't be cancelled. No tag can decide that without the key.

Both would go with a history that is derived and not saved, which needs a new file format.
