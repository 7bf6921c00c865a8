# dropped-provider-costs-upgrade-its-ledger: If a provider has ever left, replacing only the program of 0.4.0 replays the whole history

- **State:** no fix possible
- **Test:** `tests/open-bugs/dropped-provider-costs-upgrade-its-ledger.py`
- **Found by:** a model that tested the operators' tools

Under 0.4.0 a roster is published without one of three providers. Both others then sign the release, and a trader replaces only the program. The node quarantines its ledger and replays from the genesis, since its old network file still names the third provider. That breaks O30 and B6. A trader who installs the new package, with its network file, is not affected.

The warning named all three providers, though two had signed. It now names only those whose signatures no node has (`tests/operator/releases.rs::the_warning_names_only_the_providers_whose_signatures_no_node_has`).

The rest conflicts with O28, by which a later roster changes nothing about who must sign.

| Option | Why not |
|---|---|
| Go by the newest published roster | Whoever holds the maintainer's key could then drop the one honest provider and have running nodes take a false ledger, with no step by any trader |
| Let relays pass on the new network file | The same |
| Build the network file into the program | The program would be one token's. That is what the package already is |
| Keep the ledger while the replay checks it | Its balances would rest on a release that nobody in the trader's file may have checked |

## Second reading

The argument holds. The provider that left may be the only honest one in the trader's file, so nothing that the maintainer and the others sign can stand in for it.
Tried: a roster that the remaining providers countersign, their present ledger hashes, and the node's own earlier use of the release. None brings that provider's word on the pin.
Only its signature, a replay or the trader's own choice of a new network file will do.
