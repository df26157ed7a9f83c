//! Taking the values of a template's holes from a request that the borrower made.

use blindnotary_decisions::Error;
use blindnotary_proof::{
    Template, Values,
    template::{self, Observed},
};
use blindnotary_tls::site_of;

use super::{Request, address::Address};

impl Request {
    /// Takes values for a template's holes from this request, which is never sent: all that it has for the
    /// template's request with the same host, method and path, and cookies and headers for others to its host and port.
    pub fn give_values(&self, template: &Template, values: &mut Values) -> Result<(), Error> {
        let host = self.host();
        let is_own_server =
            |request: &template::Request| request.host() == host && request.port() == self.port();
        if !template.requests().iter().any(is_own_server) {
            // The URL isn't quoted, since the value of a header that lacks its quotes would stand in its place.
            let first = template.requests()[0].url();
            return Err(Error::usage(format!(
                "the template has no request to the URL's host and port. Its first is to {first}. If you gave no URL, \
                 put each header in quotes"
            )));
        }
        for request in template.requests() {
            let address = Address::parse(&request.url(), false)?;
            let headers =
                if is_own_server(request) { self.headers_for(&address) } else { self.jar_for(&address) };
            let url = address.url();
            let login = Observed { method: "", url: &url, headers: &headers, body: &[] };
            template.take_login(&login, values);
            if site_of(request.host()) == site_of(&host) {
                values.saw(&login);
            }
        }
        let headers = self.headers_for(self.address());
        let url = self.address().url();
        let observed =
            Observed { method: self.method_name(), url: &url, headers: &headers, body: self.body_bytes() };
        for index in 0..template.requests().len() {
            template.take(index, &observed, values);
        }
        values.saw(&observed);
        Ok(())
    }

    /// Like [`give_values`](Self::give_values), but ignores the URL and the body, and offers this request's
    /// cookies and headers to every request of the template.
    pub fn give_login(&self, template: &Template, values: &mut Values) -> Result<(), Error> {
        for request in template.requests() {
            let address = Address::parse(&request.url(), false)?;
            let headers = self.headers_for(&address);
            template.take_login(
                &Observed { method: "GET", url: &address.url(), headers: &headers, body: &[] },
                values,
            );
            // A cookie that names its domain goes only where a browser would send it.
            let own = self.jar_for(&address);
            if own.iter().any(|(_, cookies)| !cookies.is_empty()) {
                values.saw(&Observed { method: "", url: &address.url(), headers: &own, body: &[] });
            }
        }
        Ok(())
    }
}
