# K25: the manual disagrees with itself, and promises less than the five promises

- **State:** open
- **Test:** none, since it is a fault of the text
- **Found by:** a model that read the code

A reading found twenty disagreements, and seventeen places where the manual promised less than the five promises.

Settled: what a liar or a roster can do to a balance, the cases in which an invalid block is shown, what a restore counts, where to build a release, what ends an offer, which tables a start removes, a provider's replay after a kill, and the age of a quiet chain.
Promise 5 has its own wording again.

Left: `docs/promises.md` does not yet give promises 1 to 4 in their own words with only the remaining limits under each, and nobody has read the manual through since the fixes.
