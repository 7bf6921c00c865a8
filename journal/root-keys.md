# Root keys

## The problem

One unencrypted file signed rosters and packages, and `roster drop` needed it beside a running node. A model published roster 4294967295 with a copy of it. All 12 processes that it checked were unsynced within 5 s, and no higher number existed. A notice with the highest serial shut the channel for a warning too.

## Options

| Option | Verdict |
|---|---|
| Bound each roster's leap | A node that was away has missed rosters, so no bound on one leap holds. The thief also keeps the key |
| Two of three roots sign every roster | Dropping a dead provider is the maintainer's one urgent job, and would need two offline keys |
| A new delegation resets the roster's number | Greetings, datagrams and monitors' reports compare rosters by that number. A node on the thief's number would take every provider for stale |
| **The roster key signs only 100 numbers above its delegation** | Chosen. One number still orders all rosters, and the next delegation starts above whatever a thief has signed |
| The delegation holds the roster | The network file would list its roster twice, and people edit that by hand. It holds a hash for each host |
| Roots replace roots by a notice | A node that was away needs the whole chain of changes. Roots change with the network file, which a release carries anyway |
| The old single key appoints the roots by a notice | So could its thief, for good. Existing networks get roots with a file |

The roster key can't change an address, since a wrong one drops a provider as surely as removing it. It can't add a monitor, since two monitors can excuse an honest provider.

A delegation counts only beside a roster that it allows. Otherwise a relay could strip the roster, and the node would fall back to its network file's.

A node's state is the highest delegation, and the highest roster and notice under it, so the order in which it hears them does not matter. A test plays all 24 orders of a theft and its cure.

## Wrong guesses

- The first draft compared an offered delegation's number even in a network with no roots. Anyone could then have replayed an old roster by attaching a made-up one. It was found by reading, and has a test.
- The first upgrade made a new release key at once. Traders would then have checked the release that ships the new key against the old one, and refused it.
- `keys replace` wrote over the old keys before any root had approved the new ones. If the approval never came, or traders still had the file from before the roots, nobody could sign for them again. It now keeps the old files.
- It also took up a new key that a failed try had left on the disk, which a thief may have copied since.
- A maintainer who forgot to raise the roster's number, and signed again, got a file with no delegation, which every node refused. Two delegations could also share a number.
- A second reader removed eight checks in turn, and six went unnoticed. One of those let a relay bring a stolen key back by replaying an earlier delegation. Each now fails a test.

## What remains

- The thief of the roster key can drop 6 of 14 providers until the roots answer. If those were the only honest ones, base-coin totals can be wrong meanwhile.
- The commands make a delegation whenever two root keys lie beside the roster key, so that 0.6.0's commands keep working. A maintainer who leaves them there has gained nothing.
- A provider that only the roster key has dropped stays approved, so that key's thief can bring it back.
- Key files are not encrypted.
