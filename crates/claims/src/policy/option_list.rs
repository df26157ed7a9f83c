//! The one list of a lender's options, from which the command's flags and each package's record are made.

/// Calls the macro `$then` with each of `verify`'s options but `trust`, which every interface takes in its own way.
///
/// An entry is its help, then `name: Type = default, (flag);`. The default is in UniFFI's syntax, and the flag in
/// clap's. The caller defines the types `File` and `ListFile`: a path for the command, and the file's text everywhere else.
///
/// Add an option at the end, since Kotlin's callers may give them by position.
#[doc(hidden)]
#[macro_export]
macro_rules! with_verify_options {
    ($then:ident) => {
        $then! {
            /// Require all that this template asks for. The text that the proof is bound to must be given too.
            template: Option<File> = None, (long, value_name = "FILE");
            /// Require this page. {{name}} stands for a hidden value in the query.
            url: Option<String> = None, (long);
            /// When inspecting, the host that must have answered, without a port.
            server: Option<String> = None, (long, value_name = "HOST");
            /// Show a proof that is only genuine. Given a server, check only the expectations that are given. The
            /// verdict is "genuine", never "valid".
            inspect: bool = false, (long);
            /// Require the proof to be bound to this text. Without it, a bound proof is refused.
            bind: Option<String> as String = "<unbound>", (long, value_name = "TEXT");
            /// Refuse a page older than this, such as 15m or 30d, or accept any. By default 24h, or the template's.
            max_age: Option<String> = None, (long, value_name = "DURATION|any");
            /// Report the part that this selector names, and fail unless the proof establishes it.
            get: Vec<String> = [], (long, value_name = "SELECTOR");
            /// Given SELECTOR=AMOUNT, fail unless the proof establishes that this number is at least AMOUNT. For a
            /// verdict of valid, put the bound in a template.
            at_least: Vec<String> = [], (long, value_name = "SELECTOR=AMOUNT");
            /// How the page spells 1234.56, for such a bound: '$1,234.56', '1.234,56 €', or 123456 for cents. By default
            /// a plain decimal.
            amount: Option<String> = None, (long, value_name = "EXAMPLE");
            /// The request's method. By default GET.
            method: Option<String> = None, (long);
            /// The response's status. By default 200.
            status: Option<u16> = None, (long, value_name = "N");
            /// The request's exact body. By default none.
            body: Option<String> = None, (long, value_name = "TEXT");
            /// Accept any request body, even a hidden one, which might have asked for anything.
            allow_hidden_request_body: bool = false, (long);
            /// Accept this request header, with any value, though it may choose another page. Also accept a response
            /// header of this name, though it may be a cache's report.
            allow_headers: Vec<String> = [], (long = "allow-header", value_name = "NAME");
            /// Trust only these certificate authorities, in PEM. By default Mozilla's.
            cacert: Option<File> = None, (long, value_name = "FILE");
            /// Require the server's certificate to have exactly the names given this way.
            certificate_names: Vec<String> = [], (long = "certificate-name", value_name = "NAME");
            /// Require the server's public key to have this SHA-256, or another given this way.
            certificate_keys: Vec<String> = [], (long = "certificate-key", value_name = "SHA256");
            /// Refuse a certificate on this revocation list, in PEM. One list must be of the server's issuer.
            crl: Vec<ListFile> = [], (long, value_name = "FILE");
            /// Accept a server that didn't agree to HTTP/1.1 by ALPN. Only for a bank that never does.
            allow_no_alpn: bool = false, (long);
            /// Given a URL, accept a session of release 0.1.0, which isn't tied to the server's signature.
            allow_v1_sessions: bool = false, (long);
            /// Refuse a TLS 1.2 session that asked for a ticket, as releases before 0.3.0 did, or whose server caches
            /// sessions.
            refuse_tls_tickets: bool = false, (long);
            /// Refuse a session of TLS 1.2.
            require_tls13: bool = false, (long);
            /// Accept a page whose Date can't be read. Only for a bank that always spells it so.
            allow_unreadable_date: bool = false, (long);
            /// Refuse a template that wasn't signed with this public key, or another given this way.
            template_keys: Vec<String> = [], (long = "template-key", value_name = "KEY");
            /// Accept a template of version 1, or given a URL a part of a page or a bound. A true page can then mislead,
            /// so use it only for stored proofs.
            allow_v1_template: bool = false, (long);
            /// Accept a sum, a whole list, an absence, an index or JSON in a script, which a template of version 2 can't
            /// check. The verdict then has a caution.
            allow_v2_template: bool = false, (long);
            /// Accept the changes in this amendment. A proof with any other is refused with the reason "changed". The
            /// command also takes a folder of amendments.
            amendments: Vec<File> = [], (long = "amendment", value_name = "FILE");
            /// Take a disclosed text with accents, such as CSV, for whole by its Content-Length. Only for a bank that
            /// counts bytes there, and not characters.
            length_counts_bytes: bool = false, (long);
            /// Accept a template that leaves part of a page unread, as most before version 4 do.
            /// That part may change what a field means, so the verdict has a caution.
            allow_open_template: bool = false, (long);
            /// Accept amendments that were signed with this public key, besides those of the template's own key.
            amend_keys: Vec<String> = [], (long = "amend-key", value_name = "KEY");
            /// Judge the proof's age as of this time, when you received it, such as 2027-01-31T09:30:00Z. By default now.
            arrived: Option<String> = None, (long, value_name = "TIME");
        }
    };
}
