"""One of three providers was down when a release was withdrawn. It is back, and the other two hang. `release verify` must refuse or warn.
CONTROL=1 lets the other two answer."""

from rig_record import *


def case(c):
    c.launch(3)
    trader = c.node("trader")
    trader.synced()
    *informed, stale = c.providers

    def announce(version):
        os.mkdir(f"{c.dir}/{version}")
        open(f"{c.dir}/{version}/kestrel-{version}-x86_64.tar.gz", "w").write(version)
        c.js("release", "sign", version, "--program", version)
        c.js("release", "publish", version, "--data-dir", "prov0")
        time.sleep(2)

    announce("9.0.0")
    trader.kill(signal.SIGTERM)
    stale.kill(signal.SIGTERM)
    announce("0.6.0")
    c.issuer.kill()
    for provider in [] if CONTROL else informed:
        provider.pause()
    stale.start()
    must(lambda: stale.get("status"), "the provider")
    trader.start()
    must(lambda: trader.get("status"), "the node")
    code, text, _ = trader.cli("release", "verify", "9.0.0/kestrel-9.0.0-x86_64.tar.gz")
    return (
        code != 0 or "warning" in text,
        f"the node is {trader.get('status')['state']}, and the check exits {code}: {text}",
    )


run(case)
