//! A template that takes one account, and then that account's transactions.

use super::*;

const NEXT: &str = "Try my next account";

impl Scene {
    /// Applies at a bank whose `accounts` each have enough money, and transactions in this currency.
    async fn apply_with_accounts(&self, accounts: &'static [(&str, &str)]) -> Host {
        self.site.serve(move |visit| match visit.line.strip_prefix("GET /rows?of=") {
            None => {
                let rows = Vec::from_iter(accounts.iter().map(|it| json!({ "id": it.0, "sum": 8123 })));
                ok(json!({ "name": "Ann", "accounts": rows }))
            }
            Some(id) => {
                let currency = accounts.iter().find(|it| it.0 == id)?.1;
                ok(json!({ "account": id, "currency": currency, "rows": [{ "on": "2025-02-01", "sum": 1, "text": "Pay" }] }))
            }
        });
        let skeleton = json!({ "name": "{name}", "accounts": [{ "id": "{deed}", "sum": "{balance}" }] });
        let me = self.me(json!({ "json": skeleton, "lists": { "/accounts": { "take": "one" } } }));
        let row = json!({ "on": "{date}", "sum": "{amount}", "text": "{memo}" });
        let table = json!({ "json": { "account": "{account}", "currency": "USD", "rows": [row] }, "account": "{{deed}}",
            "partial": true, "dates": { "like": "2026-12-31" }, "amounts": { "like": "1234" } });
        let mut list = self
            .me(json!({ "url": self.site.url("/rows?of={{deed}}"), "document": "Payments", "table": table }));
        list.as_object_mut().unwrap().remove("json");
        let keys = json!({ "link_by_login": true, "holes": { "deed": "public" } });
        self.apply(&with(self.of_requests(json!([me, list])), keys)).await
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn another_account_is_offered_when_the_first_ones_table_fails() {
    let scene = Scene::new();
    for accounts in [&[("a1", "MXN"), ("a2", "USD")], &[("a2", "MXN"), ("a1", "USD")]] {
        let mut host = scene.apply_with_accounts(accounts).await;
        host.settle(Review).await;
        assert!(!host.text().contains("at least"), "the money is blamed in {}", host.text());
        host.press(NEXT).reach(Review).await.share(&scene.stage).await;
        assert_eq!(scene.inspect()["tables"][0]["account"], accounts[1].0);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_borrower_with_no_other_account_is_back_at_the_trouble() {
    let scene = Scene::new();
    let mut host = scene.apply_with_accounts(&[("a1", "MXN")]).await;
    let trouble = host.settle(Review).await;
    assert!(!host.press(NEXT).reach(trouble).await.text().contains(NEXT));
}
