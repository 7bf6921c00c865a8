"""Lists of payees as spreadsheets and other wallets save them must give the same preview as the plain list."""

# Usage: SCRIPT PATH_TO_KESTREL. Exit 0: right; 1: wrong; 2: the set-up broke. CONTROL=1: only the plain list.
from rig_public import *


def case(r):
    payer = r.launch()
    a, b = [r.rpc("getnewaddress", "", "bech32") for _ in range(2)]
    forms = {"plain": f"address,amount\n{a},0.015\n{b},0.00005\n"}
    if not CONTROL:
        forms |= {
            "a column of names": f"address,amount,name\n{a},0.015,Ann\n{b},0.00005,Bob\n",
            "a small amount as a spreadsheet saves it": f"address,amount\n{a},0.015\n{b},5.00E-05\n",
            "quoted cells with an empty last one": f'"address","amount","note"\n"{a}","0.015",""\n"{b}","0.00005",""\n',
            "an accented heading in Windows-1252": f"Empfänger;Betrag\r\n{a};0,015\r\n{b};0,00005\r\n".encode("cp1252"),
        }
    wrong = []
    for name, text in forms.items():
        rc, said, out = r.cli(
            "send-many", write(r, "payees.csv", text), "--dry-run", "--json", "--data-dir", payer.name
        )
        say(name, said)
        if rc and name == "plain":
            raise RuntimeError(said)
        if rc or json.loads(out)["coin"] != "-1505000":
            wrong.append(name + (" is refused" if rc else " is misread"))
    return not wrong, "; ".join(wrong) or "every list gives the right preview"


run(case)
