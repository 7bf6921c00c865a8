# max-peers-omits-providers: a provider's `--max-peers` does not count the other providers

- **State:** not a bug
- **Test:** none
- **Found by:** a model that tested Kestrel, as a lead

That is so, by the code, and is meant. Other providers have places of their own, twice as many as the roster has keys (`Members::of_provider`). If they competed for the 16 places of `--max-peers`, 13 of them would leave three for the whole fleet, or relays would shut them out.

The manual and the option's help did not say so, and now do.

That [any caller can claim such a place](callers-claim-providers-places.md) is a bug.
