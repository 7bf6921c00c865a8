# three-rules-for-a-current-provider: a provider that has just fallen far behind still counts for a refusal, and as contact before signing

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/main.rs::a_provider_that_has_just_fallen_behind_keeps_its_standing_but_its_word_does_not_count`
- **Found by:** a model that read the code

Three places decided whether a provider's word counts, each in its own way:

| Place | What it got wrong |
|---|---|
| The wait before signing | It took a provider that was far behind, for the 15 s in which that keeps its standing |
| The tally of refusals | It did the same, so that provider's refusal of a good transaction counted. It also counted nobody once only late providers were left |
| The market's check of coins | It compared heights alone, whatever the fork. Once only late providers were left, a synced node could make no market order |

The roster now decides once, in `ProviderReport::is_current`: the provider keeps pace with the others, and is within 2 blocks of the best chain or has a dissent that counts. The wait before signing also needs the header of the block that the provider names.
