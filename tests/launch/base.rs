//! The two kinds of full node, behind the same few actions.

use std::net::SocketAddr;
use std::process::{Command, Stdio};
use std::sync::Mutex;
use std::time::SystemTime;

use bitcoin::bech32::{Hrp, segwit};
use bitcoin::{BlockHash, Script, Txid};
use kestrel_basechain::{Client, Config, Credentials, Order, Process};
use kestrel_chain::Params;
use kestrel_provider::{BaseNode, Login, Rpc};
use kestrel_traffic::{History, Load, Payment};
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

use crate::programs::{Running, eventually, free_address};

/// Regtest enforces relative locks from this height, and by then has coins to spend.
const FIRST_BLOCKS: u32 = 432;
const NO_MWEB: &str = "-vbparams=mweb:-2:0";

enum Kind {
    Simulated { _process: Process },
    Litecoin { process: Running, folder: tempfile::TempDir },
}

pub struct Base {
    pub chain: &'static str,
    pub params: Params,
    pub client: Client,
    address: SocketAddr,
    kind: Kind,
}

impl Base {
    pub fn simulated() -> Self {
        let history =
            History::new(1, 50, SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() as u32);
        let params = history.params.clone();
        let process = Process::start(Config::new(history)).unwrap();
        let (client, address) = (process.client(), process.address());
        let base = Self {
            chain: "simulated",
            params,
            client,
            address,
            kind: Kind::Simulated { _process: process },
        };
        base.mine(FIRST_BLOCKS - base.client.tip().unwrap().height);
        base
    }

    pub fn litecoind() -> Self {
        let base = Self::start_litecoind(tempfile::tempdir().unwrap(), &[NO_MWEB]);
        base.mine(FIRST_BLOCKS);
        base
    }

    /// Like Litecoin's main chain, where every block ends in a transaction for the MWEB extension.
    pub fn litecoind_with_mweb() -> Self {
        let base = Self::start_litecoind(tempfile::tempdir().unwrap(), &[]);
        base.mine(FIRST_BLOCKS - 1);
        // The first block with the extension needs a payment into it.
        let address: String = base.call("getnewaddress", json!(["", "mweb"]));
        base.call::<Txid>("sendtoaddress", json!([address, 1]));
        base.mine(1);
        assert!(base.call::<Value>("getblock", json!([base.tip()]))["mweb"].is_object());
        base
    }

    /// Restarts a `litecoind` without MWEB. `options` override the settings of the provider's guide.
    pub fn restarted_with(self, options: &[&str]) -> Self {
        self.call::<Value>("stop", json!([]));
        let Self { kind: Kind::Litecoin { mut process, folder }, client, .. } = self else {
            panic!("only litecoind takes options");
        };
        // It waits for idle connections to close.
        drop(client);
        process.0.wait().unwrap();
        Self::start_litecoind(folder, &[&[NO_MWEB], options].concat())
    }

    fn start_litecoind(folder: tempfile::TempDir, options: &[&str]) -> Self {
        let address = free_address();
        let process = Command::new("litecoind")
            .args(["-regtest", "-listen=0", "-connect=0", "-dnsseed=0", "-upnp=0"])
            .args([
                "-rpcbind=127.0.0.1",
                "-rpcallowip=127.0.0.1",
                "-rpcuser=lab",
                "-rpcpassword=lab",
            ])
            .args([
                "-fallbackfee=0.0001",
                "-mempoolreplacement=1",
                "-datacarriersize=100000",
                "-keypool=10",
                "-rpcthreads=16",
            ])
            .args(options)
            .arg(format!("-datadir={}", folder.path().display()))
            .arg(format!("-rpcport={}", address.port()))
            // Debian's wrapper makes ~/.litecoin, and exits if another start has just done so.
            .env("HOME", folder.path())
            .stdout(Stdio::null())
            .spawn()
            .expect("these tests need litecoind, which ./test.sh installs");
        let client = Client::new(address, &Credentials::default());
        let kind = Kind::Litecoin { process: Running(process), folder };
        let base = Self {
            chain: "litecoin-regtest",
            params: Params::litecoin_regtest(),
            client,
            address,
            kind,
        };
        let open = |method| base.client.call::<Value>(method, json!(["miner"]));
        eventually(|| open("loadwallet").or_else(|_| open("createwallet")));
        base
    }

    /// The options with which `kestrel` reaches it.
    pub fn login(&self) -> String {
        format!("--rpc-url {} --rpc-user lab --rpc-password lab", self.address)
    }

    /// The full node as a provider sees it.
    pub fn node(&self) -> BaseNode {
        let login = Login::Password { user: "lab".into(), password: "lab".into() };
        BaseNode::new(Rpc::new(&self.address.to_string(), login).unwrap())
    }

    #[track_caller]
    pub fn call<T: DeserializeOwned>(&self, method: &str, params: Value) -> T {
        self.client.call(method, params).unwrap()
    }

    pub fn tip(&self) -> BlockHash {
        // A test's threads would overflow litecoind's queue of 16 calls.
        static TURN: Mutex<()> = Mutex::new(());
        let _turn = TURN.lock();
        self.call("getbestblockhash", json!([]))
    }

    pub fn mine(&self, blocks: u32) {
        if let Kind::Litecoin { .. } = self.kind {
            let address: String = self.call("getnewaddress", json!([]));
            self.call::<Value>("generatetoaddress", json!([blocks, address]));
        } else {
            self.client.mine(&Order::extend(blocks, Load::EMPTY)).unwrap();
        }
    }

    /// Replaces the top `depth` blocks with one more, and leaves `txid` in the mempool.
    pub fn reorganise_without(&self, depth: u32, txid: &Value) {
        if let Kind::Litecoin { .. } = self.kind {
            let height = self.call::<u32>("getblockcount", json!([])) + 1 - depth;
            let first: BlockHash = self.call("getblockhash", json!([height]));
            let weigh =
                |sats: i64| self.call::<bool>("prioritisetransaction", json!([txid, 0, sats]));
            self.call::<()>("invalidateblock", json!([first]));
            weigh(-1_000_000);
            self.mine(depth + 1);
            weigh(1_000_000);
            self.call::<()>("reconsiderblock", json!([first]));
        } else {
            let order = Order { mempool: false, ..Order::reorganise(depth, Load::EMPTY, 0) };
            self.client.mine(&order).unwrap();
        }
    }

    /// Mines a transaction, once a provider has passed it on.
    pub fn confirm(&self, txid: &Value) {
        eventually(|| self.client.call::<String>("getrawtransaction", json!([txid])));
        self.mine(1);
    }

    /// Puts a payment to a taproot script in the mempool.
    pub fn pay(&self, script: &Script, sats: u64) -> Txid {
        if let Kind::Litecoin { .. } = self.kind {
            let address =
                segwit::encode_v1(Hrp::parse("rltc").unwrap(), &script.as_bytes()[2..]).unwrap();
            self.call("sendtoaddress", json!([address, bitcoin::Amount::from_sat(sats).to_btc()]))
        } else {
            self.client.faucet(&[Payment { script: script.into(), sats, tokens: 0 }]).unwrap()
        }
    }
}
