//! Customers. All that the bank knows of one follows from their cookie or token, so it keeps no table, and a load
//! generator on another host can log in without asking it.

use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD};
use sha2::{Digest, Sha256};

const FIRST_NAMES: [&str; 8] = ["Amara", "Bennett", "Carmen", "Dmitri", "Elena", "Farid", "Greta", "Hiro"];
const LAST_NAMES: [&str; 8] =
    ["Okafor", "Lindqvist", "Moreno", "Petrov", "Whitlock", "Haddad", "Brandt", "Sato"];
pub(crate) const PAYEES: [&str; 8] = [
    "Pier Street Grocery",
    "Northside Pharmacy",
    "City Water",
    "Lighthouse Coffee",
    "Ferry Pass",
    "Anchor Hardware",
    "Tidewater Books",
    "Seawall Insurance",
];

/// The customers who log in by name: user, name, and the cents in checking and in savings.
const REGULARS: [(&str, &str, i64, i64); 6] = [
    ("ann", "Ann Archer", 1_234_567, 80_000),
    ("bob", "Bob Barnes", 31_240, 9_000_000),
    ("carla", "Carla Núñez", 125_000_000, 500_000),
    ("dev", "Dev Desai", -725_000, 0),
    ("eve", "Eve Evans", 900_000, 10_000),
    ("mallory", "<img src=x onerror=alert(1)> Mallory", 600_000, 10_000),
];

/// Eight bytes that name the customer, then eight that differ at each login.
pub(crate) type LoginId = [u8; 16];

/// A logged-in customer, and what their pages will say.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Login {
    /// The value of a `Cookie` header for the plain pages: `session=...`.
    pub cookie: String,
    /// The API's bearer token, without the scheme.
    pub token: String,
    /// The id by which the API knows the customer, at every login.
    pub customer: String,
    /// `/name` and `#name`.
    pub name: String,
    /// `/accounts/0/balance` and `#balance`, as spelled on both pages.
    pub balance: String,
    /// `/accounts/1/balance` and `#savings`.
    pub savings: String,
    /// `/accounts/0/number`: a secret that a proof of the balance should hide.
    pub number: String,
    pub(crate) id: LoginId,
    accounts: Vec<Account>,
    seed: u64,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Account {
    pub kind: &'static str,
    pub currency: &'static str,
    pub cents: i64,
    /// What ends its number, if the customer has another of its kind and currency.
    pub suffix: &'static str,
}

pub(crate) struct Transaction {
    pub date: String,
    pub payee: &'static str,
    pub amount: String,
}

impl Account {
    /// As the API and `/summary` spell it: `-$1,234.56`.
    pub fn spelled(&self) -> String {
        let mut text = money(self.cents.abs());
        for comma in (1..text.len() - 3).rev().skip(2).step_by(3) {
            text.insert(comma, ',');
        }
        let sign = if self.cents < 0 { "-" } else { "" };
        let symbol = if self.currency == "EUR" { '€' } else { '$' };
        format!("{sign}{symbol}{text}")
    }
}

impl Login {
    /// A new customer, whom every Harbor Savings knows, with 10,000 to 90,000 in checking.
    pub fn fresh() -> Self {
        Self::from_id(&rand::random())
    }

    /// A new login of one of the [regular customers](crate#customers). Any other name opens a new account.
    pub fn of(user: &str) -> Self {
        let mut id: LoginId = rand::random();
        if let Some((user, ..)) = REGULARS.iter().find(|(known, ..)| known.eq_ignore_ascii_case(user.trim()))
        {
            id[..8].copy_from_slice(&key_of(user));
        }
        Self::from_id(&id)
    }

    /// The customer whose session is among the cookies of a `Cookie` header.
    pub fn from_cookies(header: &str) -> Option<Self> {
        header.split(';').map(str::trim).find_map(|cookie| {
            let token = hex::decode(cookie.strip_prefix("session=")?).ok()?;
            Some(Self::from_id(token.first_chunk()?)).filter(|login| login.cookie == cookie)
        })
    }

    /// The customer whose token is in an `Authorization` header.
    pub fn from_authorization(header: &str) -> Option<Self> {
        let token = header.strip_prefix("Bearer ")?;
        let id = BASE64_URL_SAFE_NO_PAD.decode(token.split('.').nth(1)?).ok()?;
        Some(Self::from_id(id.first_chunk()?)).filter(|login| login.token == token)
    }

    fn from_id(id: &LoginId) -> Self {
        let check = Sha256::digest(id);
        let hash = Sha256::digest(&id[..8]);
        let [customer, a, b, seed] = std::array::from_fn(|i| u64::from_be_bytes(hash.as_chunks().0[i]));
        let regular = REGULARS.iter().find(|(user, ..)| key_of(user) == id[..8]);
        let (name, checking, savings) = match regular {
            Some(&(_, name, checking, savings)) => (name.into(), checking, savings),
            None => (
                format!("{} {}", FIRST_NAMES[(a >> 61) as usize], LAST_NAMES[(b >> 61) as usize]),
                1_000_000 + (a % 8_000_000) as i64,
                100_000 + (b % 900_000) as i64,
            ),
        };
        let mut accounts = vec![
            Account { kind: "CHECKING", currency: "USD", cents: checking, suffix: "" },
            Account { kind: "SAVINGS", currency: "USD", cents: savings, suffix: "" },
            Account { kind: "CHECKING", currency: "EUR", cents: 4_000_000, suffix: "" },
        ];
        if matches!(regular, Some(("eve", ..))) {
            accounts.push(Account { kind: "CHECKING", currency: "USD", cents: 1_500, suffix: "2" });
        }
        let encode = |bytes: &[u8]| BASE64_URL_SAFE_NO_PAD.encode(bytes);
        Self {
            cookie: format!("session={}{}", hex::encode(id), hex::encode(&check[..8])),
            token: [encode(br#"{"alg":"HS256"}"#), encode(id), encode(&check)].join("."),
            customer: format!("c-{:010}", customer % 10_000_000_000),
            name,
            balance: money(checking),
            savings: money(savings),
            number: format!("HS-{:012}", seed % 1_000_000_000_000),
            id: *id,
            accounts,
            seed,
        }
    }

    pub(crate) fn second_checking(&self) -> Option<&Account> {
        self.accounts.iter().find(|account| !account.suffix.is_empty())
    }

    pub(crate) fn shuffled_accounts(&self) -> Vec<Account> {
        let mut accounts = self.accounts.clone();
        accounts.sort_by_cached_key(|_| rand::random::<u64>());
        accounts
    }

    /// An endless statement, newest first.
    pub(crate) fn transactions(&self) -> impl Iterator<Item = Transaction> {
        let step =
            |state: &u64| Some(state.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407));
        std::iter::successors(Some(self.seed), step).zip(0u64..).map(|(state, i)| Transaction {
            date: format!("{}-{:02}-{:02}", 2026 - i / 336 % 1000, 12 - i / 28 % 12, 28 - i % 28),
            payee: PAYEES[(state >> 61) as usize],
            amount: format!("-{}", money(100 + (state >> 32) as i64 % 20_000)),
        })
    }
}

fn key_of(user: &str) -> [u8; 8] {
    std::array::from_fn(|i| user.as_bytes().get(i).copied().unwrap_or_default())
}

pub(crate) fn money(cents: i64) -> String {
    format!("{}{}.{:02}", if cents < 0 { "-" } else { "" }, cents.abs() / 100, cents.abs() % 100)
}
