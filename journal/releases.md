# Numbered, signed releases

## The problem

Four releases called themselves 0.1.0, so the manual named them by commit. Each later one raised the wire's version, which stops every node that lacks it, and that stop was the only way for a trader to learn of a release.
A package had a bare hash beside it, which whoever could replace the package could replace too. [Releases](../docs/operate/releases.md) says how it works now.

## Additions to the wire

| Option | Cost | Verdict |
|---|---|---|
| A tagged encoding, such as protobuf | A byte or more for each field, new signed bytes, and every message rewritten | Not built. Only it allows new fields inside lists |
| A list of extensions at the end of each message | A byte for each message, and a field in 50 variants | Not built |
| Agreeing on a version in the greeting | Every release keeps the code of the earlier ones | Not built |
| Skip unknown numbers and trailing bytes | No byte, since a frame has a length already | Chosen |

An unknown message reaches the machine as `Message::Unknown`. Dropping it in the transport is shorter, but the machine keeps the rate, so such messages would have been free.
Connections to and from monitors have no rate, and ended at any unexpected message. Their callers now skip 16. The services' bodies already ignored trailing bytes, except the roster's, which took them for monitors.

The price is that a message with a damaged number is skipped and not refused. TLS rules out damage on the way, and a hostile peer could always send a `Tell` of the same size.

A model tried a patched build that added three bytes to every message, and sent unknown messages, calls and notes. It ran on a private Litecoin chain, first as a lite node and then as the only provider.
Unpatched nodes and a monitor followed new blocks with it, and none expelled a peer.

## The signature

| Format | The outside tool | Verdict |
|---|---|---|
| Kestrel's own, as for rosters | None | A first download would have to check itself |
| OpenPGP | GnuPG, which Windows and macOS lack | A large library, and a tool that must itself be downloaded |
| Minisign | No system has it at first | The simplest format, with the same second download |
| OpenSSH's `SSHSIG` over a `SHA256SUMS` | `ssh-keygen`, which current Windows, macOS and Linux have | Chosen. Only OpenSSH 9.2 on Linux was run |

The maintainer's key is Ed25519 and is in every network file already, so existing traders can check a release with no new file. The cost is that one key now signs both rosters and programs, and `roster drop` uses it beside a running node.
A separate key for releases would be safer, and needs a new network file and a way to replace keys. Neither is built.

The release, the network and the serial are comments in the list, which `sha256sum` and `shasum` skip. So one signature serves both tools.

## The notice

It rides in the roster's notices. A service of its own would have cost a second call on each connection; this way the same 32-byte hash covers both.

| Order of notices | Verdict |
|---|---|
| By version | One mistyped version would outrank every true one for ever, and no text could be corrected |
| By a counter | The maintainer must keep it, on a machine that may be offline |
| By the time of signing, with `--serial` for a wrong clock | Chosen. No node compares it with its own clock |

A node shows a notice only if it names a later release than its own. A withdrawal is therefore just a newer notice of an older release, and no notice can suggest a downgrade.
Notices don't expire. A node that only ever meets liars can be kept from hearing one, but an expiry would make the maintainer sign on a schedule with a key that should stay offline.

A signature stays good for a withdrawn release. So the list has the notice's serial, and `release verify` reads the node's stored notice.

## A wrong guess

The first numbering was the program's version and the snapshot's height, as the Debian package had it. A correction may pin a lower block than the false release, so the most urgent notice would have been hidden,
and its download refused as older. The count of revoked pins now comes before the height. The Debian package had [the same fault](bugs/correction-is-a-downgrade.md).
