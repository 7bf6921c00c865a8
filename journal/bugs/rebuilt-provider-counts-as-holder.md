# rebuilt-provider-counts-as-holder: a provider that had lost an ending still counted as its holder

- **State:** fixed
- **Test:** `tests/market/providers.rs::a_provider_that_has_lost_its_files_is_given_the_endings_again`
- **Found by:** a model that tested the operators' tools

A provider lost its disk and was set up again from its key. The running seller never gave it the ending again, and still counted it as a holder. The offer sold 17 blocks after its end.

**Cause.** A seller remembered for its whole run that a provider had taken an ending.

**Fix.** What a provider has taken counts only for the boot that its statements named then. At a new boot the seller hands everything over again.

| Option | Cost |
|---|---|
| **Go by the boot** | Chosen. Each seller that is online repeats its endings once for each restart of a provider |
| Repeat all endings at each block | Every seller makes every provider check every signature at each block |
| Keep all 32 bits of each boot in the status | The machine's `Output` grew to 440 bytes. With 16 bits, one restart in 65,535 goes unseen |
