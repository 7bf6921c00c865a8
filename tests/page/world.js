// Real processes for the page to talk to: the demo's network, and lite nodes that join it.

import { execFile, spawn } from "node:child_process";
import { randomUUID } from "node:crypto";
import { once } from "node:events";
import { mkdtemp, readFile, rm } from "node:fs/promises";
import { createServer } from "node:net";
import { tmpdir } from "node:os";
import { dirname, join } from "node:path";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";
import { isExplained, noteCall, upset } from "./lapses.js";

export const BINARY =
  process.env.KESTREL ?? join(process.env.CARGO_TARGET_DIR ?? "target", "debug/kestrel");

/** How long anything may take, on however slow a machine. */
export const PATIENCE_MS = 120_000;

/** The refusals that a new block or a busy machine can bring about, and after which nothing is signed. */
export const PASSING =
  /"code":"(unsynced|rescanning|busy)"|"no_match".*(maker can't be reached|no provider said whether)/;

/**
 * Gives the first result that is neither a failure nor false.
 * @template T
 * @param {() => Promise<T>} attempt
 * @returns {Promise<NonNullable<T>>}
 */
export async function eventually(attempt) {
  const end = Date.now() + PATIENCE_MS;
  for (let cause; ; await sleep(200)) {
    const result = await attempt().catch((error) => void (cause = error));
    if (result) return result;
    if (Date.now() > end) throw new Error(`never true: ${attempt}`, { cause });
  }
}

/**
 * Something to wait for, and the function that ends the wait.
 * @returns {[Promise<void>, () => void]}
 */
export function gate() {
  let open = () => {};
  return [new Promise((resolve) => (open = resolve)), () => open()];
}

/** @param {string[]} args */
export async function kestrel(...args) {
  return (await promisify(execFile)(BINARY, args)).stdout;
}

/**
 * @param {import("node:child_process").ChildProcess | undefined} child
 * @param {NodeJS.Signals} signal
 */
export async function end(child, signal) {
  if (child?.kill(signal)) await once(child, "exit");
}

/** This range is neither the system's own nor that of the Rust tests. `fetch` refuses some lower ports. */
let nextPort = 7_500;

/**
 * @param {number} port
 * @returns {Promise<import("node:net").Server | undefined>}
 */
function listen(port) {
  return new Promise((resolve) => {
    const server = createServer().on("error", () => resolve(undefined));
    server.unref().listen(port, "127.0.0.1", () => resolve(server));
  });
}

/** No other test takes it, even while it is unused, since this process holds the port above it. */
export async function freePort() {
  for (;;) {
    const port = (nextPort += 2);
    const probe = (await listen(port + 1)) && (await listen(port));
    if (!probe) continue;
    await once(probe.close(), "close");
    return port;
  }
}

export class World {
  folder = "";
  /** All that the demo has printed. */
  story = "";
  /** @type {import("node:child_process").ChildProcess | undefined} */
  #demo;
  /** @type {LiteNode[]} */
  #nodes = [];

  /** Returns once the tour is over, so that only the tests disturb the chain. */
  async start() {
    this.folder = await mkdtemp(join(tmpdir(), "kestrel-page-"));
    const env = { ...process.env, TMPDIR: this.folder };
    const demo = spawn(BINARY, ["demo"], { env, stdio: ["ignore", "pipe", "inherit"] });
    this.#demo = demo;
    await new Promise((resolve, reject) => {
      demo
        .on("error", reject)
        .on("exit", () => reject(new Error(`the demo ended:\n${this.story}`)));
      createInterface(demo.stdout).on("line", (line) => {
        this.story += `${line}\n`;
        if (line.startsWith("The tour is over")) resolve(undefined);
      });
    });
  }

  async stop() {
    await Promise.all(this.#nodes.map((node) => node.kill()));
    await end(this.#demo, "SIGINT");
    await rm(this.folder, { recursive: true, force: true });
    this.#nodes.forEach((node) => node.assertNoLapse());
  }

  /**
   * What the demo printed in the pattern's group.
   * @param {RegExp} pattern
   */
  told(pattern) {
    const found = pattern.exec(this.story)?.[1];
    if (!found) throw new Error(`no ${pattern} in:\n${this.story}`);
    return found;
  }

  /** A new link each time, since the one that the demo prints works once. */
  get alicesLink() {
    const folder = dirname(this.told(/KESTREL_DATA_DIR='(.*)'/));
    return new LiteNode(join(folder, "node-0"), join(folder, "network.toml")).link;
  }

  /** Starts a node with an empty folder, as a new trader does. */
  async join() {
    const network = join(dirname(this.told(/KESTREL_DATA_DIR='(.*)'/)), "network.toml");
    const node = new LiteNode(join(this.folder, `trader-${this.#nodes.length}`), network);
    this.#nodes.push(node);
    await node.start();
    return node;
  }

  /**
   * Starts a node whose wallet holds several outputs of tokens and of base coin.
   * @param {string} passphrase
   */
  async trader(passphrase, outputs = 6) {
    const node = await this.join();
    await eventually(async () => (await node.call("/v1/status")).state === "synced");
    await node.call("/v1/wallet", { passphrase });
    await node.call("/v1/wallet/words/backed-up", {});
    const { token_address, coin_address } = await node.call("/v1/wallet/receive", {});
    await this.faucet(...Array(outputs).fill([token_address, coin_address]).flat());
    await eventually(async () => {
      const { tokens, coin } = await node.call("/v1/wallet/balance");
      return tokens.spendable !== "0" && coin.spendable !== "0";
    });
    return node;
  }

  /**
   * The height that a full node gives a block.
   * @param {string | null} hash
   */
  async heightOf(hash) {
    const reply = await fetch(`http://${this.told(/--rpc (\S+)/)}`, {
      method: "POST",
      headers: { Authorization: `Basic ${btoa("lab:lab")}` },
      body: JSON.stringify({ id: 1, method: "getblockheader", params: [hash] }),
    });
    return (await reply.json()).result.height;
  }

  /** @param {string[]} addresses */
  faucet(...addresses) {
    return kestrel("lab", "faucet", "--rpc", this.told(/--rpc (\S+)/), ...addresses);
  }
}

export class LiteNode {
  /** Where its API and its page are. */
  origin = "";
  /** @type {import("node:child_process").ChildProcess | undefined} */
  process;
  /** The first refusal that nothing explains. @type {string | undefined} */
  #lapse;

  /**
   * @param {string} folder
   * @param {string} network
   */
  constructor(folder, network) {
    this.folder = folder;
    this.network = network;
  }

  /** What `kestrel page` prints, which is another link each time. */
  get link() {
    return kestrel("page", "--data-dir", this.folder).then((link) => link.trim());
  }

  /** It comes back on the port that it had. */
  async start() {
    const api = this.origin ? new URL(this.origin).host : `127.0.0.1:${await freePort()}`;
    const args = ["node", "--data-dir", this.folder, "--network", this.network, "--api", api];
    this.process = spawn(BINARY, args, { stdio: "ignore" });
    this.origin = new URL(await eventually(() => this.link)).origin;
    upset(this.origin, "a start");
  }

  kill() {
    upset(this.origin, "a kill");
    return end(this.process, "SIGKILL");
  }

  assertNoLapse() {
    if (this.#lapse) throw new Error(`nothing explains ${this.#lapse}`);
  }

  /**
   * Places an order once, however often a busy machine has it refused.
   * @param {string} path
   * @param {object} body
   */
  async place(path, body) {
    // The chain does not enforce this key, so no other order can take its coin.
    const key = randomUUID();
    await eventually(() => this.call("/v1/wallet/only-copy", {}));
    return eventually(() => this.call(path, body, key));
  }

  /** Waits until blocks hold all of its transactions, since such a block can outdate a preview. */
  settled() {
    return eventually(async () => {
      /** @type {Outputs} */
      const { outputs } = await this.call("/v1/wallet/outputs");
      return outputs.every(({ confirmed }) => confirmed);
    });
  }

  /** @returns {Promise<Activity>} */
  async newest() {
    return (await this.call("/v1/wallet/history")).items[0];
  }

  /** @param {number} count Of other traders' asks. */
  seesAsks(count) {
    return eventually(async () => {
      /** @type {Book} */
      const { asks } = await this.call("/v1/market/book");
      return asks.filter(({ own }) => !own).length === count;
    });
  }

  /**
   * Asks the API directly, to check what the page shows. It waits while the node says to try again.
   * @param {string} path
   * @param {object} [body]
   * @param {string} [key]
   * @returns {Promise<any>}
   */
  async call(path, body, key) {
    const token = (await readFile(join(this.folder, "api.token"), "utf8")).trim();
    const headers = {
      Authorization: `Bearer ${token}`,
      Connection: "close",
      ...(key && { "Idempotency-Key": key }),
    };
    const options = { method: body ? "POST" : "GET", headers, body: JSON.stringify(body) };
    noteCall(options.method, this.origin + path);
    for (const end = Date.now() + PATIENCE_MS; ; await sleep(200)) {
      const reply = await fetch(this.origin + path, options);
      if (reply.ok) return reply.json();
      const refusal = await reply.text();
      if (!PASSING.test(refusal) || Date.now() > end) throw new Error(`${path}: ${refusal}`);
      // Callers that repeat a failed call must not hide this.
      if (!isExplained(this.origin + path, refusal)) this.#lapse ??= `${path}: ${refusal}`;
    }
  }
}
