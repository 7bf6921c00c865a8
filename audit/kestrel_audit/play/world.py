"""What a run starts from: its history, network file, release snapshot and keys."""

import json
import random
import re
import shutil
import time
from collections.abc import Sequence
from dataclasses import dataclass, field
from pathlib import Path

from blake3 import blake3
from nacl.signing import SigningKey

from ..record import Json, Recorder
from .http import LOOPBACK
from .process import spawn
from .setting import Setting

_RELEASE_AGE = 100
_PARAMS = {
    "pow": "sha256d",
    "limit_bits": 0x207FFFFF,
    "retarget": "bitcoin",
    # Longer than any run, so that work is height.
    "period_blocks": 20_160,
    "version_floors": [],
}


@dataclass
class World:
    setting: Setting
    # What the next start or command runs.
    binary: Path
    seed: int
    work: Path
    logs: Path
    recorder: Recorder
    next_port: int
    # The history's busiest token addresses.
    busy_addresses: list[str] = field(default_factory=list)

    @property
    def history_file(self) -> Path:
        return self.work / "history.json"

    @property
    def network_file(self) -> Path:
        return self.work / "network.toml"

    @property
    def release_file(self) -> Path:
        return self.work / "release.snapshot"

    @property
    def maintainer_key_file(self) -> Path:
        return self.work / "maintainer.key"

    def take_port(self) -> int:
        self.next_port += 1
        return self.next_port - 1

    def dice(self, purpose: str) -> random.Random:
        return random.Random(f"{self.seed} {purpose}")

    async def prepare(self, provider_ports: list[int]) -> None:
        history = {
            "seed": self.seed,
            "mark": 0x4B,
            "live_outputs": 20_000,
            "end_time": int(time.time()) - self.setting.tip_age_s,
            "params": _PARAMS | {"spacing_s": self.setting.spacing_s},
            "phases": [{"blocks": 160, "load": {"transfers": 40, "others": 40}}],
        }
        self.history_file.write_text(json.dumps(history))
        recipe = {"history": history, "release_age": _RELEASE_AGE, "ages": []}
        maker = await spawn(self.binary, ["lab", "prepare"], self.logs / "world.log", capture=True)
        facts, _ = await maker.communicate(json.dumps([recipe, str(self.work)]).encode() + b"\n")
        self.busy_addresses = json.loads(facts)["watched"][:12]
        self._write_roster(provider_ports)
        await self.sign_release(self.network_file)

    def provider_key(self, index: int) -> SigningKey:
        """The key that `kestrel lab provider` derives, so that plain providers can use it too."""
        material = f"{self.seed} {index}".encode()
        return SigningKey(blake3(material, derive_key_context="kestrel lab provider key").digest())

    def copy_release(self, name: str) -> Path:
        """Gives a new folder with the network file and the snapshot as they are now."""
        folder = self.work / name
        folder.mkdir()
        for file in (self.network_file, self.release_file):
            shutil.copy(file, folder)
        return folder

    async def sign_release(self, network_file: Path, attested: Sequence[str] = ()) -> None:
        """Signs for each provider that has not attested. Some have yet to run, and others lie."""
        if not (tally := await self._snapshot("gather", network_file, [])):
            # The build is from before there were signatures.
            return
        height, block = tally["block"]["height"], tally["block"]["hash"]
        snapshot = str(network_file.with_name(self.release_file.name))
        facts = await self._snapshot("verify", network_file, [snapshot])
        claim = facts["pin"] + facts["ledger_hash"]
        message = b"kestrel release 1\0" + bytes.fromhex(tally["network_id"])
        message += height.to_bytes(4, "little") + bytes.fromhex(block)[::-1] + bytes.fromhex(claim)
        signatures = []
        for key in map(self.provider_key, range(len(tally["providers"]))):
            signer = f"kestrelsig1{bytes(key.verify_key).hex()}"
            made = f"{signer}{height:08x}{block}{claim}{key.sign(message).signature.hex()}"
            signatures.append(next((own for own in attested if own.startswith(signer)), made))
        if not (await self._snapshot("gather", network_file, signatures))["signed"]:
            raise RuntimeError("the providers' signatures of the release were refused")

    async def _snapshot(self, verb: str, network_file: Path, rest: list[str]) -> Json:
        args = ["snapshot", verb, "--json", f"--network={network_file}", *rest]
        process = await spawn(self.binary, args, self.logs / "world.log", capture=True)
        output, _ = await process.communicate(b"")
        return json.loads(output or "null")

    def _write_roster(self, ports: list[int]) -> None:
        maintainer = SigningKey(self.dice("maintainer").randbytes(32))
        write_key(self.maintainer_key_file, maintainer)
        roster = "".join(
            f'[[roster.providers]]\nname = "p{index}"\n'
            f'key = "{bytes(self.provider_key(index).verify_key).hex()}"\n'
            f'addresses = ["{LOOPBACK}:{port}"]\n\n'
            for index, port in enumerate(ports)
        )
        text = re.sub(r"\[\[roster\.providers]]\n(.+\n)+", roster, self.network_file.read_text())
        self.network_file.write_text(f'maintainer = "{bytes(maintainer.verify_key).hex()}"\n{text}')


def write_key(path: Path, key: SigningKey) -> None:
    public, secret = bytes(key.verify_key).hex(), bytes(key).hex()
    path.touch(mode=0o600)
    path.write_text(f'version = 1\npublic = "{public}"\nsecret = "{secret}"\n')
