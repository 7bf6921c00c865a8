//! Sellers who have tokens and no base coin.

use kestrel_market::Trade;

use super::*;

/// A bid of 100 for each token, and a taker with one output of 1,000 tokens and these coins.
fn floor_with(coins: &[u64]) -> Floor {
    let bid = Terms { side: Side::Buy, tokens: Tokens(1_000), price: 100_000 };
    let mut floor = Floor::with(1, Posting::new(bid, Tokens(1), 3_600));
    let mut seller = Trader::new(&mut floor.world, 9);
    let to = seller.wallet.receive(false);
    floor.world.pay(&to.token_script, floor.world.network.dust, 1_000);
    coins.iter().for_each(|&sats| _ = floor.world.pay(&to.coin_script, sats, 0));
    floor.nodes[TAKER].trader = seller;
    floor.mine();
    floor
}

fn sale(tokens: u64) -> Order {
    Order { tokens: tokens.into(), limit: Some((100 * tokens).into()), ..Order::default() }
}

impl Floor {
    fn sell(&mut self, order: Order, key: Option<String>) -> Result<Box<Traded>, OrderError> {
        self.nodes[TAKER].trading.order(Side::Sell, order, key);
        self.run(seconds(30.0));
        self.results.pop().unwrap()
    }

    fn sellers_coin(&mut self) -> i128 {
        self.nodes[TAKER].trader.balance(&self.world).coin.total.unwrap().0
    }
}

#[test]
fn a_seller_with_too_little_coin_pays_the_fee_out_of_the_proceeds() {
    for (coins, tokens) in [(&[][..], 100), (&[], 1_000), (&[600], 100)] {
        let mut floor = floor_with(coins);
        let before = floor.sellers_coin();
        let preview = floor.sell(Order { dry_run: true, ..sale(tokens) }, None).unwrap();
        let key = preview.key.map(|key| key.issued([1; 8], [2; 8]).to_string());
        let agreed = Order { agreed: preview.agreed, max_fee: preview.max_fee, ..sale(tokens) };
        let [sold, _repeat] = [(); 2].map(|()| floor.sell(agreed.clone(), key.clone()).unwrap());
        assert!(sold.price == agreed.limit && (preview.fee..=agreed.max_fee).contains(&sold.fee));
        assert_eq!(floor.tokens()[1], 1_000 - i128::from(tokens));
        assert_eq!(floor.sellers_coin() - before, sold.price.unwrap().0 - sold.fee.unwrap().0);
        // Its first output would give the chart a false price.
        assert_eq!(Trade::all_in(&floor.world.shown().at.bundle, floor.world.network.dust), []);
        floor.nodes[TAKER].trader.audit(&mut floor.world);
    }
}

#[test]
fn a_sale_that_could_not_pay_its_fee_is_refused() {
    let refusal = floor_with(&[]).sell(sale(8), None).unwrap_err().to_string();
    assert!(refusal.contains("a larger sale"), "{refusal}");
}

#[test]
fn a_stalled_sale_that_no_coin_can_cancel_leaves_its_tokens_free_and_ends_with_their_next_spend() {
    for sells_again in [true, false] {
        let mut floor = floor_with(&[]);
        floor.nodes[TAKER].delay = seconds(0.5);
        floor.nodes[TAKER].trading.order(Side::Sell, sale(100), None);
        while floor.nodes[TAKER].trader.items()[0].state != State::Signed {
            assert!(floor.results.is_empty(), "{:?}", floor.results);
            floor.run(seconds(0.1));
        }
        floor.hosts.iter_mut().for_each(|host| host.1 = Habit::Silent);
        floor.run(seconds(30.0));
        floor.hosts.iter_mut().for_each(|host| host.1 = Habit::Honest);
        floor.nodes[TAKER].trader.restart(&floor.world);
        // The maker is hidden for 8 blocks.
        (0..9).for_each(|_| floor.mine());
        let stalled = floor.nodes[TAKER].trader.items().remove(0);
        assert!(stalled.paused.as_ref().unwrap().contains("no coin to cancel"));
        if sells_again {
            floor.sell(sale(200), None).unwrap();
        } else {
            let to = floor.nodes[TAKER].trader.wallet.receive(false).coin_script;
            floor.world.pay(&to, 10_000, 0);
            floor.mine();
            floor.run(STALLED_TIME);
        }
        assert_eq!(floor.tokens()[1], if sells_again { 800 } else { 1_000 });
        assert_eq!(floor.nodes[TAKER].trader.state(stalled.id), State::Cancelled);
    }
}
