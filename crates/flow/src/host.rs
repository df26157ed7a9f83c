//! What a host and a flow say to each other. The comments also document the npm package's types.

use serde::{Deserialize, Serialize};

use crate::{Choice, Counts, Screen, SeenRequest};

/// What kind of program hosts a flow.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "typescript", derive(ts_rs::TS))]
#[serde(rename_all = "snake_case")]
pub enum HostKind {
    /// A browser's extension. The bank's page is a tab, and the browser must grant access to it.
    Extension,
    /// A marketplace's app. The bank's page is a WebView, so the app can read the login, and the borrower is told so.
    App,
    /// An app that has the native library. It is like `app`, but dials the bank itself, with no relay.
    NativeApp,
}

/// What a marketplace's build fixes. No ask can change it.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[cfg_attr(feature = "typescript", derive(ts_rs::TS))]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
pub struct HostSettings {
    /// The marketplace's name, as borrowers know it.
    pub name: String,
    /// The text of each fleet's trust.json. The first fleet's issuers sign the asks.
    pub trust: Vec<String>,
    /// The offline keys that sign templates.
    pub template_keys: Vec<String>,
    /// The registered domains and IP addresses at which notaries and relays may be dialled.
    pub fleet_sites: Vec<String>,
    /// The sites whose cookies the host may read even without an ask. Nothing is dialled there.
    pub readable_sites: Vec<String>,
    /// PEM certificates to trust in place of the public authorities.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[cfg_attr(feature = "typescript", ts(optional))]
    pub test_authority: Option<String>,
}

/// All that a flow begins with.
#[derive(Clone, Serialize, Deserialize)]
#[cfg_attr(feature = "typescript", derive(ts_rs::TS))]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
pub struct Start {
    /// What kind of program this is.
    pub host: HostKind,
    /// What it was built with.
    pub settings: HostSettings,
    /// The ask. A host that has lost it, as an extension's tab does in a reload, gives none, and the borrower is told.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[cfg_attr(feature = "typescript", ts(optional))]
    pub asked: Option<Asked>,
    /// What the last `store_counts` gave, in any flow.
    pub counts: Counts,
    /// What the last `store_parcels` gave, in any flow.
    pub parcels: Vec<Parcel>,
}

/// An ask, and who makes it.
#[derive(Clone, Serialize, Deserialize)]
#[cfg_attr(feature = "typescript", derive(ts_rs::TS))]
#[serde(deny_unknown_fields)]
pub struct Asked {
    /// The ask, as it came. The flow checks it.
    #[cfg_attr(feature = "typescript", ts(as = "crate::SignedAsk"))]
    #[serde(default)]
    pub signed: serde_json::Value,
    /// The origin that asks, by the browser's or the app's own word, and never the page's.
    pub origin: String,
}

/// A proof that the borrower has shared, and that the marketplace has yet to get.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "typescript", derive(ts_rs::TS))]
#[serde(rename_all = "camelCase")]
pub struct Parcel {
    /// A hash of the origin, the reference and the template that it answers.
    pub ask: String,
    /// The proof, in Base64.
    pub proof: String,
    /// When it becomes too old to deliver, in milliseconds since 1970.
    pub expires_ms: u64,
}

/// How a request came to be made.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "typescript", derive(ts_rs::TS))]
#[serde(rename_all = "snake_case")]
pub enum RequestKind {
    /// A window went to another page.
    Page,
    /// A frame did.
    Frame,
    /// A script called `fetch` or `XMLHttpRequest`.
    Script,
}

/// A request to one of the bank's sites, from one of the windows that the flow has opened or from a service worker.
#[derive(Clone, Serialize, Deserialize)]
#[cfg_attr(feature = "typescript", derive(ts_rs::TS))]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
pub struct BankRequest {
    /// The same in every event about one request, across its redirects.
    pub id: String,
    /// The tab or WebView that made it. A service worker has none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[cfg_attr(feature = "typescript", ts(optional))]
    pub window: Option<u32>,
    /// How it came to be made.
    pub kind: RequestKind,
    /// Its method.
    pub method: String,
    /// Its whole address.
    pub url: String,
    /// The address or origin of the page that made it, by the browser's word and never a script's. There is none if the
    /// host or the borrower gave the address.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[cfg_attr(feature = "typescript", ts(optional))]
    pub initiator: Option<String>,
    /// Whether the browser names the host itself as the maker.
    #[serde(default)]
    #[cfg_attr(feature = "typescript", ts(as = "Option<bool>", optional))]
    pub by_host: bool,
}

/// The bank's answer to a `fetch`.
#[derive(Clone, Serialize, Deserialize)]
#[cfg_attr(feature = "typescript", derive(ts_rs::TS))]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
pub struct BankResponse {
    /// Its status, or 0 for a redirect that a browser hides.
    pub status: u16,
    /// The name and the value of each header.
    pub headers: Vec<(String, String)>,
    /// Its body, in Base64.
    pub body: String,
}

/// What a host tells a flow. An event that doesn't fit the moment is ignored.
#[derive(Clone, Serialize, Deserialize)]
#[cfg_attr(feature = "typescript", derive(ts_rs::TS))]
#[serde(tag = "type", rename_all = "snake_case", rename_all_fields = "camelCase")]
#[expect(missing_docs, reason = "each variant's comment describes its fields")]
pub enum Event {
    /// The borrower pressed a button of the screen with this id. `checked` is the state of its check box, if it has one.
    Pressed { screen: u32, choice: Choice, checked: bool },
    /// The answer to `check_access`, or the browser's after a button with `asksFor`.
    Access { granted: bool },
    /// The answer to `open_bank`: the login page has begun to load.
    BankOpened,
    /// The last of the bank's windows has closed.
    BankClosed,
    /// One of the bank's windows is setting out for this address.
    Navigating { window: u32, url: String },
    /// A request has begun, or been redirected here. It has a `body` only if one of `open_bank`'s filters matches it.
    RequestBegun {
        request: BankRequest,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        #[cfg_attr(feature = "typescript", ts(optional))]
        body: Option<String>,
    },
    /// A request has left with these headers, Cookie among them.
    RequestSent { request: BankRequest, headers: Vec<(String, String)> },
    /// The bank has redirected a request to this address.
    Redirected { request: BankRequest, to: String },
    /// The bank has answered a request.
    Answered { request: BankRequest, status: u16 },
    /// The answer to `read_cookies`: for each of its queries, the value of the Cookie header.
    Cookies { id: u32, headers: Vec<String> },
    /// The answer to `fetch`. It has no `response` if that failed.
    Fetched {
        id: u32,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        #[cfg_attr(feature = "typescript", ts(optional))]
        response: Option<BankResponse>,
    },
    /// The `store_counts` with this id is on disk.
    CountsStored { id: u32 },
    /// The answer to `deliver`: whether the marketplace has it.
    Delivered { arrived: bool },
    /// The device has lost its network, found one, or changed to another.
    Network { online: bool },
    /// The app has gone to the background, and may be suspended.
    Background,
    /// The app is in front again.
    Foreground,
    /// The marketplace's page has closed or moved on.
    AskerGone,
    /// The marketplace no longer needs an answer. The flow closes.
    Withdrawn,
    /// The host couldn't carry out an action. The flow stops.
    Failed { message: String },
}

/// The requests whose bodies a flow needs. Any other may hold the password, and stays with the host.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "typescript", derive(ts_rs::TS))]
pub struct BodyFilter {
    /// Their method.
    pub method: String,
    /// A regular expression for their whole address.
    pub pattern: String,
}

/// Asks for the cookies that the bank's page would send to one address.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "typescript", derive(ts_rs::TS))]
#[serde(rename_all = "camelCase")]
pub struct CookieQuery {
    /// The address.
    pub url: String,
    /// The registered domain of the page, under which a browser may keep cookies apart.
    pub top_site: String,
    /// Whether the address is of another site than that.
    pub is_cross_site: bool,
}

/// The kinds of failure that a borrower can choose to report. None depends on whether a bound was met.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "typescript", derive(ts_rs::TS))]
#[serde(rename_all = "snake_case")]
pub enum Reported {
    /// The bank's pages didn't send what the template needs.
    LoginNotSeen,
    /// The bank's answer doesn't have the template's fields, or can't be read.
    PageChanged,
    /// The bank refused the request, though it accepts the login from this device.
    TurnedAway,
    /// The bank has done so twice running, as it would if it tied each login to its IP address.
    TiedToAddress,
    /// The bank has only HTTP/2 or a cipher that no session has, or lets only browsers in.
    UnsupportedBank,
    /// The bank is down or busy.
    BankUnavailable,
    /// The notaries or the relays are down, busy or not set up for this bank.
    ServiceUnavailable,
}

/// What a borrower chose to tell the marketplace about a failure. It is their word, and proves nothing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "typescript", derive(ts_rs::TS))]
pub struct FailureReport {
    /// The template's hash.
    pub template: String,
    /// What kind of failure it was.
    pub failure: Reported,
    /// Where the page departs from the template's shape, if that is the failure.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[cfg_attr(feature = "typescript", ts(optional))]
    pub mismatch: Option<Departure>,
    /// The id of the try that failed, for `blindnotary trace`.
    pub attempt: String,
}

/// Where and how a page departs from its template's shape. It has no text of the page.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "typescript", derive(ts_rs::TS))]
pub struct Departure {
    /// A JSON pointer into the template.
    pub place: String,
    /// The kind of fault, such as `missing` or `type`.
    pub kind: String,
}

/// What the borrower has chosen to give the marketplace.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "typescript", derive(ts_rs::TS))]
#[serde(rename_all = "snake_case")]
pub enum Delivery {
    /// A proof, in Base64.
    Proof(String),
    /// A report of a failure.
    Report(FailureReport),
}

/// What a flow has its host do, in order.
#[derive(Clone, Serialize, Deserialize)]
#[cfg_attr(feature = "typescript", derive(ts_rs::TS))]
#[serde(tag = "type", rename_all = "snake_case", rename_all_fields = "camelCase")]
#[expect(missing_docs, reason = "each variant's comment describes its fields")]
pub enum Action {
    /// Draw this screen. If it has the id of the last, only its `details` and `waiting` differ.
    Show { screen: Box<Screen> },
    /// Bring the flow's screen in front of the bank's page.
    Raise,
    /// Say with `access` whether an extension may read these sites.
    CheckAccess { sites: Vec<String> },
    /// Load `url` in the bank's window, in front, and say `bank_opened`. From then on, report its requests to `sites`.
    OpenBank { url: String, sites: Vec<String>, bodies: Vec<BodyFilter> },
    /// Bring the bank's window to the front, as it is.
    ShowBank,
    /// Answer with `cookies`.
    ReadCookies { id: u32, queries: Vec<CookieQuery> },
    /// Make this request once from this device, with the bank's cookies and no cache, and answer with `fetched`.
    /// Follow no redirect. The answer is of no use after `timeoutMs`.
    Fetch { id: u32, request: SeenRequest, timeout_ms: u32 },
    /// Store these in place of the earlier counts, and then say `counts_stored`. No session goes on until then.
    StoreCounts { id: u32, counts: Counts },
    /// Store these in place of the earlier parcels. Only an app is asked to.
    StoreParcels { parcels: Vec<Parcel> },
    /// Give this to the marketplace, and answer with `delivered`.
    Deliver { delivery: Delivery },
    /// Stop reporting the bank's requests. An app also closes the bank's window, and deletes its cookies and storage.
    Wipe,
    /// The flow is over: go back to the marketplace, which learns nothing more. With `lookForUpdate`, do that first.
    Close { look_for_update: bool },
}
