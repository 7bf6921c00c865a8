// A new token on a real full node, `litecoind` in regtest. It mines only when a test says so.

import { spawn } from "node:child_process";
import { mkdtemp, readFile, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { upset } from "./lapses.js";
import { BINARY, end, eventually, freePort, kestrel, LiteNode } from "./world.js";

/** Regtest enforces relative locks from this height, and by then has coins to spend. */
const FIRST_BLOCKS = 432;
/** The least that `litecoind` allows, so that a test can fill it. */
const MEMPOOL_MB = 5;
const FILLER_BYTES = 99_000;

export class Litecoin {
  folder = "";
  #url = "";
  #miner = "";
  /** @type {import("node:child_process").ChildProcess[]} */
  #servers = [];
  /** The first holds the supply. @type {LiteNode[]} */
  #nodes = [];

  get network() {
    return join(this.folder, "launch", "network.toml");
  }

  async start() {
    this.folder = await mkdtemp(join(tmpdir(), "kestrel-page-"));
    await this.#startFullNode();
    await this.#launch();
    const words = await readFile(join(this.folder, "launch", "issuer.words"), "utf8");
    const issuer = await this.join();
    await issuer.call("/v1/wallet/restore", { words, passphrase: "" });
    await this.pay((await issuer.call("/v1/wallet/receive", {})).coin_address, 1);
    await this.mine();
  }

  async stop() {
    await Promise.all(this.#nodes.map((node) => node.kill()));
    await Promise.all(this.#servers.map((server) => end(server, "SIGKILL")));
    await rm(this.folder, { recursive: true, force: true });
    this.#nodes.forEach((node) => node.assertNoLapse());
  }

  async #startFullNode() {
    const port = await freePort();
    const settings = `regtest listen=0 connect=0 dnsseed=0 upnp=0 vbparams=mweb:-2:0 keypool=10
      rpcbind=127.0.0.1 rpcallowip=127.0.0.1 rpcport=${port} rpcuser=lab rpcpassword=lab rpcthreads=16
      fallbackfee=0.0001 mempoolreplacement=1 datacarriersize=100000 maxmempool=${MEMPOOL_MB}`;
    const args = [...settings.split(/\s+/), `datadir=${this.folder}`].map((it) => `-${it}`);
    // Debian's wrapper makes ~/.litecoin.
    const env = { ...process.env, HOME: this.folder };
    this.#servers.push(spawn("litecoind", args, { env, stdio: "ignore" }));
    this.#url = `http://127.0.0.1:${port}`;
    await eventually(() => this.rpc("createwallet", "miner"));
    this.#miner = await this.rpc("getnewaddress");
    await this.mine(FIRST_BLOCKS);
  }

  async #launch() {
    const login = ["--rpc-url", this.#url, "--rpc-user", "lab", "--rpc-password", "lab"];
    const run = async (/** @type {string[]} */ ...args) =>
      JSON.parse(await kestrel(...args, ...login, "--json"));
    const folder = ["--folder", join(this.folder, "launch")];
    const issue = ["token", "issue", ...folder, "--chain", "litecoin-regtest"];
    await this.pay((await run(...issue, "--supply", "1000000")).address, 0.01);
    await this.mine();
    await run(...issue);
    await this.mine(101);
    const providers = [];
    for (const name of ["one", "two"]) {
      const dir = ["--data-dir", join(this.folder, name)];
      const [{ key }, port] = [await run("provider", "init", ...dir), await freePort()];
      providers.push({ dir, address: `127.0.0.1:${port}`, name, key });
    }
    const roster = providers.flatMap((it) => ["--provider", `${it.name},${it.key},${it.address}`]);
    await run("network", "new", ...folder, "--name", "Test", "--private-addresses", ...roster);
    for (const { dir, address } of providers) {
      const places = ["--network", this.network, "--listen", address, "--api", "127.0.0.1:0"];
      const args = ["provider", "run", ...dir, ...places, ...login];
      this.#servers.push(spawn(BINARY, args, { stdio: "ignore" }));
    }
  }

  /**
   * @param {string} method
   * @param {unknown[]} params
   */
  async rpc(method, ...params) {
    if (/^generate|^invalidate/.test(method))
      this.#nodes.forEach(({ origin }) => upset(origin, "new blocks"));
    const reply = await fetch(this.#url, {
      method: "POST",
      headers: { Authorization: `Basic ${btoa("lab:lab")}`, Connection: "close" },
      body: JSON.stringify({ id: 1, method, params }),
    });
    const { result, error } = await reply.json();
    if (error) throw new Error(`${method}: ${error.message}`);
    return result;
  }

  /**
   * @param {string} address
   * @param {number} coins
   */
  pay(address, coins) {
    return this.rpc("sendtoaddress", address, coins);
  }

  /** Starts a node with an empty folder. */
  async join() {
    const node = new LiteNode(join(this.folder, `trader-${this.#nodes.length}`), this.network);
    this.#nodes.push(node);
    await node.start();
    await eventually(async () => (await node.call("/v1/status")).state === "synced");
    return node;
  }

  /** Starts a node whose wallet has no passphrase, and holds one output of each asset. */
  async trader(tokens = 1_000, coins = 1) {
    const node = await this.join();
    await node.call("/v1/wallet", { passphrase: "" });
    await node.call("/v1/wallet/words/backed-up", {});
    await this.fund(node, tokens, coins);
    return node;
  }

  /**
   * @param {LiteNode} node
   * @param {number} tokens
   * @param {number} coins
   */
  async fund(node, tokens, coins) {
    const to = await eventually(() => node.call("/v1/wallet/receive", {}));
    await this.pay(to.coin_address, coins);
    const payment = { to: to.token_address, amount: String(tokens) };
    await this.holds(
      (await eventually(() => this.#nodes[0].call("/v1/wallet/send", payment))).txid,
    );
    await this.mine();
  }

  /** An address of each kind that is no trader's. @returns {Promise<Addresses>} */
  elsewhere() {
    return this.#nodes[0].call("/v1/wallet/receive", { fresh: true, resume_from: 0 });
  }

  /**
   * Waits for a transaction to be in the mempool, and gives it in hex.
   * @param {string | null} txid
   * @returns {Promise<string>}
   */
  holds(txid) {
    return eventually(() => this.rpc("getrawtransaction", txid));
  }

  /**
   * Mines the mempool once it holds so many transactions.
   * @param {number} count
   */
  async mineAll(count) {
    await eventually(async () => (await this.rpc("getrawmempool")).length === count);
    await this.mine();
  }

  async mine(blocks = 1) {
    await this.rpc("generatetoaddress", blocks, this.#miner);
    await this.#awaitWallets();
  }

  /** @param {string[]} transactions In hex. The block holds no others. */
  async mineOnly(transactions) {
    await this.rpc("generateblock", this.#miner, transactions);
    await this.#awaitWallets();
  }

  /**
   * Replaces the top blocks with a longer branch that has none of their transactions.
   * @param {number} depth
   */
  async fork(depth) {
    const first = await this.rpc("getblockhash", (await this.rpc("getblockcount")) + 1 - depth);
    const miner = await this.rpc("getnewaddress");
    await this.rpc("invalidateblock", first);
    for (let mined = 0; mined <= depth; mined++) await this.rpc("generateblock", miner, []);
    await this.rpc("reconsiderblock", first);
    await this.#awaitWallets();
  }

  /**
   * Fills the mempool until it drops, and refuses, whatever pays less.
   * @param {number} rate Base units for a virtual byte.
   */
  async spike(rate) {
    const coins = await this.rpc("listunspent", 101);
    const isFull = async () => (await this.rpc("getmempoolinfo")).mempoolminfee * 1e5 >= rate;
    while (!(await isFull())) {
      const { txid, vout, amount } = coins.pop();
      const change = (amount - ((FILLER_BYTES + 200) * rate) / 1e8).toFixed(8);
      const outputs = [{ [this.#miner]: change }, { data: "00".repeat(FILLER_BYTES) }];
      const raw = await this.rpc("createrawtransaction", [{ txid, vout }], outputs);
      const { hex } = await this.rpc("signrawtransactionwithwallet", raw);
      await this.rpc("sendrawtransaction", hex, 0).catch(async (refusal) => {
        if (!(await isFull())) throw refusal;
      });
    }
  }

  /** Waits until every wallet that is running has both of its balances at the tip. */
  async #awaitWallets() {
    const tip = await this.rpc("getbestblockhash");
    const isAtTip = async (/** @type {LiteNode} */ node) => {
      /** @type {Balance} */
      const { block, coin } = await node.call("/v1/wallet/balance");
      return block.hash === tip && coin.block.hash === tip && coin.total !== null;
    };
    const running = this.#nodes.filter((node) => !node.process?.killed);
    await Promise.all(running.map((node) => eventually(() => isAtTip(node))));
  }
}
