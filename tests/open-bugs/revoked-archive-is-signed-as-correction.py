"""An archive that holds a revoked snapshot must not verify as a package of the release that corrects it."""

# Usage: SCRIPT PATH_TO_KESTREL. Needs litecoind. CONTROL=1: the correction is packed into an empty folder.
import zipfile
from rig_tools import *


def case(r):
    issuer = launch(r)
    grow(r, 720, issuer)
    revoked = release(r)["pin"]
    version = issuer.status()["version"]

    def pack(folder, target):
        """An archive with the name and the layout that scripts/release.sh gives it, less the program and the manual."""
        os.makedirs(f"{r.dir}/{folder}", exist_ok=True)
        name = f"kestrel-{version}-{target}"
        sh(r, f"rm -rf {name}; mkdir {name}; cp launch/network.toml launch/release.snapshot {name}")
        return shutil.make_archive(f"{r.dir}/{folder}/{name}", "zip" if "windows" in target else "gztar", r.dir, name)

    pack("dist", "x86_64-unknown-linux-gnu")
    windows = pack("dist", "x86_64-pc-windows-gnu")
    code, text, _ = r.cli("release", "sign", "dist")
    if code:
        return "is not named" in text, "archives now need other names: " + text

    # The correction is packed for Linux alone, as `release.sh --binary` does, in the same folder.
    r.js("snapshot", "revoke", "--network", "launch/network.toml")
    release(r, "--height", 500)
    if CONTROL:
        sh(r, "mv dist earlier")
        windows = windows.replace("/dist/", "/earlier/")
    pack("dist", "x86_64-unknown-linux-gnu")
    code, text, _ = r.cli("release", "sign", "dist")
    if code:
        return True, text
    r.js("release", "publish", "dist", "--data-dir", "issuer")
    code, text = issuer.cli("release", "verify", windows)
    archive = zipfile.ZipFile(windows)
    pinned = tomllib.loads(archive.read(next(it for it in archive.namelist() if it.endswith(".toml"))).decode())
    if pinned["release"]["hash"] != revoked:
        raise RuntimeError("the archive does not pin the revoked snapshot")
    return (
        code == 1,
        f"of the archive that pins the revoked snapshot, `release verify` says: {text.replace(r.dir + '/', '')}",
    )


run(case)
