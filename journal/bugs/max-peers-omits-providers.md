# max-peers-omits-providers: a provider's `--max-peers` does not count the other providers

- **State:** not a bug
- **Test:** none
- **Found by:** a model that tested Kestrel, as a lead

That is so, by the code, and is meant. Other providers have places of their own, twice as many as the roster has keys (`Members::of_provider`). If they competed for the 16 places of `--max-peers`, 13 of them would leave three for the whole fleet, or relays would shut them out.

The manual and the option's help did not say so, and now do.

**What the verdict leaves out.** A caller gets one of those places by naming a provider in its `Hello`, and proves nothing. By a reading of the code, strangers can therefore hold them all, two for each public address.
With 14 providers that is 28 peers over the operator's cap, and the real providers must compete for them. The upload cap still holds, and a lite node has no such places. No test shows this.
